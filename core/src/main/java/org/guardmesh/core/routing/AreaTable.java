package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.guardmesh.core.platform.NodeContext;
import org.jspecify.annotations.Nullable;

/** The newest known record of every area. */
final class AreaTable {
  static final long REFRESH_INTERVAL_US = 60_000_000;

  /** An older record's landmark has failed. It still gives a direction, until it expires. */
  private static final long MAX_CURRENT_AGE_US = 3 * REFRESH_INTERVAL_US / 2;

  private static final long MAX_AGE_US = 4 * REFRESH_INTERVAL_US;

  /** A record is neither sent nor accepted this close to expiry, so that none is revived. */
  private static final long MAX_TRANSFER_AGE_US = MAX_AGE_US * 9 / 10;

  private static final long SECOND_US = 1_000_000;

  /** {@code previous} locates a device that has left the area, until another area has it. */
  private record Entry(AreaRecord record, long originatedUs, @Nullable AreaRecord previous) {}

  private final NodeContext context;
  private final NavigableMap<Integer, Entry> entriesByLandmark = new TreeMap<>();

  AreaTable(NodeContext context) {
    this.context = context;
  }

  boolean isEmpty() {
    return entriesByLandmark.isEmpty();
  }

  @Nullable AreaRecord findRecord(int landmarkId) {
    Entry entry = entriesByLandmark.get(landmarkId);
    return entry == null ? null : entry.record();
  }

  /** Stores {@code record} if it is newer than the stored version, and returns whether it was. */
  boolean store(AreaRecord record) {
    AreaRecord stored = findRecord(record.landmarkId());
    long ageUs = record.ageS() * SECOND_US;
    if (ageUs >= MAX_TRANSFER_AGE_US
        || (stored != null && !LinkStateRecord.isNewer(record.sequence(), stored.sequence()))) {
      return false;
    }
    entriesByLandmark.put(
        record.landmarkId(), new Entry(record, context.getNowUs() - ageUs, stored));
    return true;
  }

  void removeExpired() {
    entriesByLandmark.values().removeIf(entry -> getAgeUs(entry) >= MAX_AGE_US);
  }

  /** Returns all records, withdrawals included, in ascending order of landmark. */
  List<AreaRecord> listRecords() {
    return listYoungerThan(Long.MAX_VALUE);
  }

  /** Returns the same for the landmarks that still refresh their records. */
  List<AreaRecord> listCurrentRecords() {
    return listYoungerThan(MAX_CURRENT_AGE_US);
  }

  /** Returns the same for the records that may be sent. */
  List<AreaRecord> listTransferableRecords() {
    return listYoungerThan(MAX_TRANSFER_AGE_US);
  }

  /** Returns the newest record that has {@code deviceId}, or else one whose last version had it. */
  @Nullable AreaRecord findArea(int deviceId) {
    Entry newest = null;
    Entry former = null;
    for (Entry entry : entriesByLandmark.values()) {
      if (entry.record().hasDevice(deviceId)) {
        newest = newest == null || entry.originatedUs() > newest.originatedUs() ? entry : newest;
      } else if (newest == null
          && entry.previous() != null
          && entry.previous().hasDevice(deviceId)) {
        former = entry;
      }
    }
    Entry found = newest != null ? newest : former;
    return found == null ? null : toPresentAge(found);
  }

  /** Rounds the age up, so that no transfer makes a record younger. */
  private AreaRecord toPresentAge(Entry entry) {
    return entry.record().withAge((int) ((getAgeUs(entry) + SECOND_US - 1) / SECOND_US));
  }

  private List<AreaRecord> listYoungerThan(long maxAgeUs) {
    List<AreaRecord> records = new ArrayList<>();
    for (Entry entry : entriesByLandmark.values()) {
      if (getAgeUs(entry) < maxAgeUs) {
        records.add(toPresentAge(entry));
      }
    }
    return records;
  }

  private long getAgeUs(Entry entry) {
    return context.getNowUs() - entry.originatedUs();
  }
}
