package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * What one member advertises.
 *
 * @param sequence a 16-bit serial number
 * @param isWithdrawal whether the origin has left the backbone. Its one link then leads to the
 *     member that it selected, so the devices that distant nodes locate at it stay reachable
 * @param memberIds the adjacent members, ascending
 * @param memberCosts the link cost to each of {@code memberIds}
 * @param selectorIds the nodes that selected this member to advertise them, ascending
 */
record LinkStateRecord(
    int origin,
    int sequence,
    boolean isWithdrawal,
    int[] memberIds,
    int[] memberCosts,
    int[] selectorIds) {
  // Together these keep a record within one update.
  static final int MAX_MEMBERS = 32;
  static final int MAX_SELECTORS = 300;

  /** The cost of a link to a former member, which can still forward but may have moved. */
  static final int WITHDRAWAL_COST = 3 * Neighbor.UNIT_COST;

  static final int MAX_ID = 0xffff;
  private static final int[] NONE = {};

  /** Creates a withdrawal; {@code advertiserId} is 0 if the origin has none. */
  static LinkStateRecord createWithdrawal(int origin, int sequence, int advertiserId) {
    return advertiserId == 0
        ? new LinkStateRecord(origin, sequence, true, NONE, NONE, NONE)
        : new LinkStateRecord(
            origin, sequence, true, new int[] {advertiserId}, new int[] {WITHDRAWAL_COST}, NONE);
  }

  /** Compares 16-bit serial numbers, which wrap around. */
  static boolean isNewer(int sequence, int otherSequence) {
    return (short) (sequence - otherSequence) > 0;
  }

  boolean hasMember(int deviceId) {
    return Arrays.binarySearch(memberIds, deviceId) >= 0;
  }

  boolean hasSelector(int deviceId) {
    return Arrays.binarySearch(selectorIds, deviceId) >= 0;
  }

  void encode(WireWriter writer) {
    writer.writeU16(origin);
    writer.writeU16(sequence);
    writer.writeU8(isWithdrawal ? 1 : 0);
    IdList.write(writer, memberIds);
    for (int cost : memberCosts) {
      writer.writeVarint(cost);
    }
    IdList.write(writer, selectorIds);
  }

  static LinkStateRecord decode(WireReader reader) {
    int origin = reader.readU16();
    if (origin == 0) {
      throw new MalformedException("link-state origin is 0");
    }
    int sequence = reader.readU16();
    boolean isWithdrawal = reader.readVarint(1) == 1;
    int[] memberIds = IdList.read(reader, MAX_MEMBERS);
    int[] memberCosts = new int[memberIds.length];
    for (int index = 0; index < memberCosts.length; index++) {
      memberCosts[index] = reader.readVarint(Neighbor.UNUSABLE_COST);
    }
    return new LinkStateRecord(
        origin, sequence, isWithdrawal, memberIds, memberCosts, IdList.read(reader, MAX_SELECTORS));
  }
}
