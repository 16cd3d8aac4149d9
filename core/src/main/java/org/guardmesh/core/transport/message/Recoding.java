package org.guardmesh.core.transport.message;

import java.util.Arrays;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The header of a keyframe's symbol that its sender has combined from those that it holds.
 *
 * @param rank how many independent symbols of the chunk the sender holds
 * @param isFlooded whether the chunk goes to the whole neighborhood unasked
 * @param corridorCost see {@link RankReport#corridorCost}
 * @param commandHopId the sender's next hop to command, or 0
 * @param candidateRank the least rank with which a closer receiver may offer to replace that hop,
 *     or 0 if the hop works
 * @param receiverIds the other neighbors that the sender must bring to the full rank
 * @param coefficients the factor of each of the chunk's parts
 */
public record Recoding(
    int rank,
    boolean isFlooded,
    int corridorCost,
    int commandHopId,
    int candidateRank,
    int[] receiverIds,
    byte[] coefficients) {
  public static final int MAX_RECEIVER_COUNT = 3;

  static Recoding decode(WireReader reader, int partCount) {
    int bits = reader.readVarint(2 * partCount + 1);
    int corridorCost = reader.readU16();
    int commandHopId = reader.readU16();
    int candidateRank = reader.readVarint(partCount);
    int[] receiverIds = new int[reader.readVarint(MAX_RECEIVER_COUNT)];
    Arrays.setAll(receiverIds, index -> reader.readU16());
    return new Recoding(
        bits >> 1,
        (bits & 1) != 0,
        corridorCost,
        commandHopId,
        candidateRank,
        receiverIds,
        reader.readBytes(partCount));
  }

  void encode(WireWriter writer) {
    writer.writeVarint(rank << 1 | (isFlooded ? 1 : 0));
    writer.writeU16(corridorCost);
    writer.writeU16(commandHopId);
    writer.writeVarint(candidateRank);
    writer.writeVarint(receiverIds.length);
    for (int receiverId : receiverIds) {
      writer.writeU16(receiverId);
    }
    writer.writeBytes(coefficients);
  }

  /** Returns whether the sender waits for the rank of {@code deviceId}. */
  public boolean isAddressedTo(int deviceId) {
    for (int receiverId : receiverIds) {
      if (receiverId == deviceId) {
        return true;
      }
    }
    return commandHopId == deviceId;
  }

  /** Returns whether the sender is taking the chunk to command. */
  public boolean isCommandBound() {
    return commandHopId != 0;
  }
}
