package org.guardmesh.core.routing;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The newest known record of each member in {@link LinkStateScope scope}, and the member that last
 * advertised each other node. Each origin of a record has an <em>origin index</em>, by which other
 * classes keep arrays.
 */
final class LinkStateDatabase {
  /** The age at which a record expires: four of its origin's refresh intervals. */
  static final int MAX_AGE_TICKS = (int) (240_000_000 / LinkStateUpdate.TICK_US);

  /** A record is neither sent nor accepted this close to expiry, so that none is revived. */
  private static final int MAX_TRANSFER_AGE_TICKS = MAX_AGE_TICKS * 9 / 10;

  private static final int MAX_WITHDRAWAL_DISTANCE = 2;
  private static final int PRESENT = 1 << 16;
  private static final int FROM_DOWNLINK = 1 << 17;
  private static final int MINOR = 1 << 18;
  private static final int DISTANCE_SHIFT = 19;
  private static final int EPOCH_TICKS = 64;

  private final NodeContext context;
  private final long bootUs;
  private final DeviceIndex origins = new DeviceIndex();
  private final DeviceIndex devices = new DeviceIndex();

  /** Sequence, flags and distance: all that the common case, a duplicate, has to read. */
  private int[] headers = {};

  private @Nullable LinkStateRecord[] records = new LinkStateRecord[0];
  private int[] originationTicks = {};
  private char[] senderIds = {};

  /** By device index: the member in the low half, and the epoch of its listing in the high half. */
  private int[] locations = {};

  private int deviceCount;
  private int radius = LinkStateScope.MAX_RADIUS;

  LinkStateDatabase(NodeContext context) {
    this.context = context;
    this.bootUs = context.getNowUs();
  }

  int getNowTicks() {
    return (int) ((context.getNowUs() - bootUs) / LinkStateUpdate.TICK_US);
  }

  /** Returns the number of origin indexes, including those whose record has expired. */
  int getOriginCount() {
    return origins.getSize();
  }

  /** Returns the origin index of {@code deviceId}, or {@link DeviceIndex#ABSENT}. */
  int findOriginIndex(int deviceId) {
    return origins.findIndex(deviceId);
  }

  @Nullable LinkStateRecord findRecord(int origin) {
    int originIndex = origins.findIndex(origin);
    return originIndex == DeviceIndex.ABSENT ? null : records[originIndex];
  }

  @Nullable LinkStateRecord findRecordAt(int originIndex) {
    return records[originIndex];
  }

  boolean hasRecordAt(int originIndex) {
    return headers[originIndex] != 0;
  }

  /** Returns the distance from which records are not passed on. */
  int getRadius() {
    return radius;
  }

  void setRadius(int newRadius) {
    radius = newRadius;
  }

  /** Returns the number of devices that have a location. */
  int getDeviceCount() {
    return deviceCount;
  }

  /** Returns the devices that have, or once had, a location. */
  IntStream streamDeviceIds() {
    return IntStream.range(0, devices.getSize()).map(devices::getId);
  }

  int getDistanceAt(int originIndex) {
    return headers[originIndex] >>> DISTANCE_SHIFT;
  }

  /** Returns the neighbor from which the record first arrived. */
  int getSenderIdAt(int originIndex) {
    return senderIds[originIndex];
  }

  boolean isMinorAt(int originIndex) {
    return (headers[originIndex] & MINOR) != 0;
  }

  /** Marks a record as a major change, because it replaces one that was never sent. */
  void markMajorAt(int originIndex) {
    headers[originIndex] &= ~MINOR;
  }

  int getOriginationTicksAt(int originIndex) {
    return originationTicks[originIndex];
  }

  /**
   * Returns the member that last advertised {@code deviceId} (a member advertises itself), or 0.
   * The answer outlives the advertisement: a distant node can learn that a device left one member
   * long before it learns of the next, and the old member is still the right direction.
   */
  int getLocation(int deviceId) {
    int index = devices.findIndex(deviceId);
    return index == DeviceIndex.ABSENT ? 0 : locations[index] & LinkStateRecord.MAX_ID;
  }

  /** Returns whether a record that is under {@code maxAgeUs} old has {@code deviceId}. */
  boolean isListedWithin(int deviceId, long maxAgeUs) {
    int memberId = getLocation(deviceId);
    int oldestTicks = getNowTicks() - (int) (maxAgeUs / LinkStateUpdate.TICK_US);
    return memberId != 0 && isListedSince(memberId, deviceId, oldestTicks);
  }

  /** Returns whether the record of {@code memberId} lists {@code deviceId} or has room for it. */
  boolean canAdvertise(int memberId, int deviceId) {
    LinkStateRecord record = findRecord(memberId);
    return record == null
        || record.selectorIds().length < LinkStateRecord.MAX_SELECTORS
        || record.hasSelector(deviceId);
  }

  /** Returns whether {@code entry} is newer than the stored record, and not about to expire. */
  boolean isNew(LinkStateUpdate.Entry entry) {
    int originIndex = origins.findIndex(entry.record().origin());
    int header = originIndex == DeviceIndex.ABSENT ? 0 : headers[originIndex];
    // Far from its origin, a withdrawal matters only to those that hold the record before it.
    boolean isRelevant =
        !entry.record().isWithdrawal() || entry.distance() <= MAX_WITHDRAWAL_DISTANCE;
    return (header == 0 ? isRelevant : LinkStateRecord.isNewer(entry.record().sequence(), header))
        && entry.ageTicks() < MAX_TRANSFER_AGE_TICKS;
  }

  /**
   * Stores {@code entry} from the neighbor {@code senderId}, and returns whether it advertises a
   * device that had no location.
   */
  boolean store(LinkStateUpdate.Entry entry, int senderId) {
    LinkStateRecord record = entry.record();
    int originIndex = origins.findOrAddIndex(record.origin());
    if (originIndex == headers.length) {
      int length = DeviceIndex.getGrownLength(originIndex);
      headers = Arrays.copyOf(headers, length);
      records = Arrays.copyOf(records, length);
      originationTicks = Arrays.copyOf(originationTicks, length);
      senderIds = Arrays.copyOf(senderIds, length);
    }
    senderIds[originIndex] = (char) senderId;
    headers[originIndex] =
        record.sequence()
            | PRESENT
            | (entry.isFromDownlink() ? FROM_DOWNLINK : 0)
            | (entry.isMinor() ? MINOR : 0)
            | entry.distance() << DISTANCE_SHIFT;
    records[originIndex] = record;
    originationTicks[originIndex] = getNowTicks() - entry.ageTicks();
    int epoch = getNowTicks() / EPOCH_TICKS;
    boolean hasNewDevice =
        !record.isWithdrawal() && updateLocation(record.origin(), originIndex, epoch);
    for (int selectorId : record.selectorIds()) {
      hasNewDevice |= updateLocation(selectorId, originIndex, epoch);
    }
    return hasNewDevice;
  }

  /**
   * Lowers the distance of the stored record if {@code entry} is the same version over a shorter
   * path, and returns whether that has brought it inside the radius.
   */
  boolean shortenDistance(LinkStateUpdate.Entry entry, int hopCount) {
    int originIndex = origins.findIndex(entry.record().origin());
    int header = originIndex == DeviceIndex.ABSENT ? 0 : headers[originIndex];
    int distance = entry.distance() + hopCount;
    int excess = (header >>> DISTANCE_SHIFT) - distance;
    if (excess <= 0 || (char) header != entry.record().sequence()) {
      return false;
    }
    headers[originIndex] -= excess << DISTANCE_SHIFT;
    return distance < radius && distance + excess >= radius;
  }

  /** Returns a stored record as this node would send it, or null if absent, too far or too old. */
  LinkStateUpdate.@Nullable Entry createEntryAt(int originIndex) {
    LinkStateRecord record = originIndex == DeviceIndex.ABSENT ? null : records[originIndex];
    if (record == null || getDistanceAt(originIndex) >= radius) {
      return null;
    }
    int ageTicks = getNowTicks() - originationTicks[originIndex];
    boolean isFromDownlink = (headers[originIndex] & FROM_DOWNLINK) != 0;
    return ageTicks < MAX_TRANSFER_AGE_TICKS
        ? new LinkStateUpdate.Entry(
            record, getDistanceAt(originIndex), isFromDownlink, isMinorAt(originIndex), ageTicks)
        : null;
  }

  /** Removes the records from over {@code maxDistance} hops away, and the locations at them. */
  void removeBeyond(int maxDistance) {
    for (int index = 0; index < origins.getSize(); index++) {
      LinkStateRecord record = getDistanceAt(index) > maxDistance ? records[index] : null;
      if (record != null) {
        headers[index] = 0;
        records[index] = null;
        removeLocation(record.origin(), record.origin());
        for (int selectorId : record.selectorIds()) {
          removeLocation(selectorId, record.origin());
        }
      }
    }
  }

  private void removeLocation(int deviceId, int memberId) {
    if (getLocation(deviceId) == memberId) {
      locations[devices.findIndex(deviceId)] = 0;
      deviceCount--;
    }
  }

  void removeExpired() {
    int oldestTicks = getNowTicks() - MAX_AGE_TICKS;
    for (int index = 0; index < origins.getSize(); index++) {
      if (originationTicks[index] <= oldestTicks) {
        headers[index] = 0;
        records[index] = null;
      }
    }
    int epoch = getNowTicks() / EPOCH_TICKS;
    for (int index = 0; index < devices.getSize(); index++) {
      char locationAge = (char) (epoch - (locations[index] >>> Character.SIZE));
      if (locations[index] != 0 && locationAge > MAX_AGE_TICKS / EPOCH_TICKS) {
        locations[index] = 0;
        deviceCount--;
      }
    }
  }

  private boolean updateLocation(int deviceId, int originIndex, int epoch) {
    int index = devices.findOrAddIndex(deviceId);
    if (index == locations.length) {
      locations = Arrays.copyOf(locations, DeviceIndex.getGrownLength(index));
    }
    int memberId = origins.getId(originIndex);
    int oldMemberId = locations[index] & LinkStateRecord.MAX_ID;
    if (oldMemberId == 0
        || oldMemberId == memberId
        || !isListedSince(oldMemberId, deviceId, originationTicks[originIndex])) {
      locations[index] = epoch << Character.SIZE | memberId;
    }
    deviceCount += oldMemberId == 0 ? 1 : 0;
    return oldMemberId == 0;
  }

  /**
   * Returns whether a record of {@code memberId} that is newer than {@code ticks} has the device.
   */
  private boolean isListedSince(int memberId, int deviceId, int ticks) {
    int originIndex = origins.findIndex(memberId);
    LinkStateRecord record = records[originIndex];
    return record != null
        && originationTicks[originIndex] > ticks
        && (memberId == deviceId ? !record.isWithdrawal() : record.hasSelector(deviceId));
  }
}
