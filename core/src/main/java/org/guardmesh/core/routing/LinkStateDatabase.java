package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The newest known record of every member, and the member that last advertised each other node.
 *
 * <p>State lives in arrays indexed by device ID, which bounds it at 1.2 MB and lets a simulator
 * share the records themselves among nodes.
 */
final class LinkStateDatabase {
  /** The age at which a record expires: four of its origin's refresh intervals. */
  static final int MAX_AGE_TICKS = (int) (240_000_000 / LinkStateUpdate.TICK_US);

  /** A record is neither sent nor accepted this close to expiry, so that none is revived. */
  private static final int MAX_TRANSFER_AGE_TICKS = MAX_AGE_TICKS * 9 / 10;

  private static final int PRESENT = 1 << 16;
  private static final int FROM_DOWNLINK = 1 << 17;
  private static final int DISTANCE_SHIFT = 18;
  private static final int EPOCH_TICKS = 64;
  private static final int CAPACITY_STEP = 256;

  private final NodeContext context;
  private final long bootUs;

  /** Sequence, flags and distance: all that the common case, a duplicate, has to read. */
  private int[] headers = {};

  private @Nullable LinkStateRecord[] records = new LinkStateRecord[0];
  private int[] originationTicks = {};

  /** The member in the low half, and in the high half the epoch in which it listed the device. */
  private int[] locations = {};

  private int deviceCount;

  LinkStateDatabase(NodeContext context) {
    this.context = context;
    this.bootUs = context.getNowUs();
  }

  int getNowTicks() {
    return (int) ((context.getNowUs() - bootUs) / LinkStateUpdate.TICK_US);
  }

  /** Returns a bound that is above every device ID in the database. */
  int getCapacity() {
    return headers.length;
  }

  @Nullable LinkStateRecord findRecord(int origin) {
    return origin < records.length ? records[origin] : null;
  }

  /** Returns the number of devices that have a location. */
  int getDeviceCount() {
    return deviceCount;
  }

  int getDistance(int origin) {
    return headers[origin] >>> DISTANCE_SHIFT;
  }

  int getOriginationTicks(int origin) {
    return originationTicks[origin];
  }

  /**
   * Returns the member that last advertised {@code deviceId} (a member advertises itself), or 0.
   * The answer outlives the advertisement: a distant node can learn that a device left one member
   * long before it learns of the next, and the old member is still the right direction.
   */
  int getLocation(int deviceId) {
    return deviceId < locations.length ? locations[deviceId] & LinkStateRecord.MAX_ID : 0;
  }

  /** Returns whether the current record of the device's location lists it. */
  private boolean isAdvertised(int deviceId) {
    LinkStateRecord record = findRecord(getLocation(deviceId));
    return record != null
        && (record.origin() == deviceId ? !record.isWithdrawal() : record.hasSelector(deviceId));
  }

  /** Returns whether {@code entry} is newer than the stored record, and not about to expire. */
  boolean isNew(LinkStateUpdate.Entry entry) {
    int origin = entry.record().origin();
    int header = origin < headers.length ? headers[origin] : 0;
    return (header == 0 || LinkStateRecord.isNewer(entry.record().sequence(), header))
        && entry.ageTicks() < MAX_TRANSFER_AGE_TICKS;
  }

  /** Stores {@code entry}, and returns whether it advertises a device that had no location. */
  boolean store(LinkStateUpdate.Entry entry) {
    LinkStateRecord record = entry.record();
    int origin = record.origin();
    ensureCapacity(
        Math.max(origin, Math.max(getLast(record.memberIds()), getLast(record.selectorIds()))));
    headers[origin] =
        record.sequence()
            | PRESENT
            | (entry.isFromDownlink() ? FROM_DOWNLINK : 0)
            | entry.distance() << DISTANCE_SHIFT;
    records[origin] = record;
    originationTicks[origin] = getNowTicks() - entry.ageTicks();
    int epoch = getNowTicks() / EPOCH_TICKS;
    boolean hasNewDevice = !record.isWithdrawal() && updateLocation(origin, origin, epoch);
    for (int selectorId : record.selectorIds()) {
      hasNewDevice |= updateLocation(selectorId, origin, epoch);
    }
    return hasNewDevice;
  }

  /** Returns the stored record as this node would send it, or null if it is absent or too old. */
  LinkStateUpdate.@Nullable Entry createEntry(int origin) {
    LinkStateRecord record = findRecord(origin);
    if (record == null || getAgeTicks(origin) >= MAX_TRANSFER_AGE_TICKS) {
      return null;
    }
    boolean isFromDownlink = (headers[origin] & FROM_DOWNLINK) != 0;
    return new LinkStateUpdate.Entry(
        record, getDistance(origin), isFromDownlink, getAgeTicks(origin));
  }

  void removeExpired() {
    int oldestTicks = getNowTicks() - MAX_AGE_TICKS;
    int epoch = getNowTicks() / EPOCH_TICKS;
    for (int deviceId = 0; deviceId < headers.length; deviceId++) {
      if (headers[deviceId] != 0 && originationTicks[deviceId] <= oldestTicks) {
        headers[deviceId] = 0;
        records[deviceId] = null;
      }
      char locationAge = (char) (epoch - (locations[deviceId] >>> Character.SIZE));
      if (locations[deviceId] != 0 && locationAge > MAX_AGE_TICKS / EPOCH_TICKS) {
        locations[deviceId] = 0;
        deviceCount--;
      }
    }
  }

  private int getAgeTicks(int origin) {
    return getNowTicks() - originationTicks[origin];
  }

  private boolean updateLocation(int deviceId, int memberId, int epoch) {
    int oldMemberId = getLocation(deviceId);
    if (oldMemberId == 0
        || oldMemberId == memberId
        || originationTicks[oldMemberId] <= originationTicks[memberId]
        || !isAdvertised(deviceId)) {
      locations[deviceId] = epoch << Character.SIZE | memberId;
    }
    deviceCount += oldMemberId == 0 ? 1 : 0;
    return oldMemberId == 0;
  }

  private static int getLast(int[] ids) {
    return ids.length == 0 ? 0 : ids[ids.length - 1];
  }

  private void ensureCapacity(int deviceId) {
    if (deviceId >= headers.length) {
      int capacity = (deviceId / CAPACITY_STEP + 1) * CAPACITY_STEP;
      headers = Arrays.copyOf(headers, capacity);
      records = Arrays.copyOf(records, capacity);
      originationTicks = Arrays.copyOf(originationTicks, capacity);
      locations = Arrays.copyOf(locations, capacity);
    }
  }
}
