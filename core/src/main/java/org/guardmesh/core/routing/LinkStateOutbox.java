package org.guardmesh.core.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.guardmesh.core.wire.WireWriter;

/**
 * Chooses the records that a member sends next.
 *
 * <p>A member passes on one origin's changes no more often than an interval that grows with the
 * square of the distance, and a version that is overtaken while it waits is never sent. A ring of
 * the venue holds members in proportion to its distance, so the total rate grows with the logarithm
 * of the venue's size. A record that advertises a device for the first time does not wait, nor does
 * a first record that is major.
 */
final class LinkStateOutbox {
  private static final long INTERVAL_PER_SQUARE_HOP_US = 100_000;
  private static final long MINOR_INTERVAL_PER_SQUARE_HOP_US = 1_000_000;
  private static final long MAX_INTERVAL_US = 60_000_000;
  private static final int RECENT_TICKS = (int) (6_000_000 / LinkStateUpdate.TICK_US);
  private static final int NEVER_SENT = 0;
  private static final double URGENT = 2;

  /**
   * A major change this near to its origin is sent twice: a loss here would bend paths into loops.
   */
  private static final int MAX_REPEAT_DISTANCE = 4;

  private record Due(int originIndex, double urgency) {}

  private final LinkStateDatabase database;
  private final BitSet changedOrigins = new BitSet();
  private final BitSet urgentOrigins = new BitSet();
  private final BitSet majorOrigins = new BitSet();
  private final BitSet repeatOrigins = new BitSet();

  /** One more than the tick of each origin's last transmission. */
  private int[] sentTicks = {};

  private int repairIndex;
  private int encodedBytes;

  LinkStateOutbox(LinkStateDatabase database) {
    this.database = database;
  }

  void markChanged(int origin, boolean isUrgent) {
    int originIndex = database.findOriginIndex(origin);
    if (isUrgent) {
      urgentOrigins.set(originIndex);
    }
    if (majorOrigins.get(originIndex)) {
      database.markMajorAt(originIndex);
    }
    majorOrigins.set(originIndex, !database.isMinorAt(originIndex));
    changedOrigins.set(originIndex);
  }

  /** Frees the state of a node that has left the backbone. */
  void clear() {
    changedOrigins.clear();
    urgentOrigins.clear();
    majorOrigins.clear();
    repeatOrigins.clear();
    sentTicks = new int[0];
  }

  /** Returns the size of the entries that {@link #takeEntries} last returned. */
  int getEncodedBytes() {
    return encodedBytes;
  }

  /**
   * Returns the most overdue changes, repeats of the nearest, then about {@code repairBytes} of
   * other records in rotation, in at most {@code maxBytes}. With {@code isRecentOnly}, the rotation
   * skips old records.
   */
  List<LinkStateUpdate.Entry> takeEntries(
      int maxBytes, int repairBytes, boolean isRecentOnly, SplittableRandom random) {
    int originCount = database.getOriginCount();
    if (sentTicks.length < originCount) {
      sentTicks = Arrays.copyOf(sentTicks, DeviceIndex.getGrownLength(originCount));
      repairIndex = random.nextInt(originCount);
    }
    int nowTicks = database.getNowTicks() + 1;
    List<LinkStateUpdate.Entry> entries = new ArrayList<>();
    WireWriter writer = new WireWriter();
    encodedBytes = 0;
    for (Due due : findDue(nowTicks)) {
      if (!tryAdd(due.originIndex(), entries, writer, maxBytes)) {
        return entries;
      }
      changedOrigins.clear(due.originIndex());

      majorOrigins.clear(due.originIndex());
      repeatOrigins.set(
          due.originIndex(),
          urgentOrigins.get(due.originIndex())
              || database.getDistanceAt(due.originIndex())
                  <= (database.isMinorAt(due.originIndex()) ? 0 : MAX_REPEAT_DISTANCE));
      urgentOrigins.clear(due.originIndex());
      sentTicks[due.originIndex()] = nowTicks;
    }
    for (int originIndex : repeatOrigins.stream().toArray()) {
      if (sentTicks[originIndex] != nowTicks && tryAdd(originIndex, entries, writer, maxBytes)) {
        repeatOrigins.clear(originIndex);
      }
    }
    int repairLimit = Math.min(maxBytes, encodedBytes + repairBytes);
    for (int count = 0; count < originCount && encodedBytes < repairLimit; count++) {
      boolean isEligible =
          !isRecentOnly || nowTicks - database.getOriginationTicksAt(repairIndex) < RECENT_TICKS;
      if (isEligible
          && sentTicks[repairIndex] != nowTicks
          && !tryAdd(repairIndex, entries, writer, maxBytes)) {
        break;
      }
      repairIndex = (repairIndex + 1) % originCount;
    }
    return entries;
  }

  private List<Due> findDue(int nowTicks) {
    List<Due> dues = new ArrayList<>();
    for (int originIndex = changedOrigins.nextSetBit(0);
        originIndex >= 0;
        originIndex = changedOrigins.nextSetBit(originIndex + 1)) {
      long distance = database.getDistanceAt(originIndex);
      long unitUs =
          database.isMinorAt(originIndex)
              ? MINOR_INTERVAL_PER_SQUARE_HOP_US
              : INTERVAL_PER_SQUARE_HOP_US;
      long intervalUs = Math.min(MAX_INTERVAL_US, 1 + distance * distance * unitUs);
      int startTicks =
          sentTicks[originIndex] == NEVER_SENT
              ? database.getOriginationTicksAt(originIndex)
              : sentTicks[originIndex];
      double urgency = (double) (nowTicks - startTicks) * LinkStateUpdate.TICK_US / intervalUs;
      if (urgency >= 1 || urgentOrigins.get(originIndex)) {
        dues.add(new Due(originIndex, urgentOrigins.get(originIndex) ? urgency + URGENT : urgency));
      }
    }
    dues.sort((first, second) -> Double.compare(second.urgency(), first.urgency()));
    return dues;
  }

  /** Adds the record of {@code originIndex}, if there is one. Returns false if it does not fit. */
  private boolean tryAdd(
      int originIndex, List<LinkStateUpdate.Entry> entries, WireWriter writer, int maxBytes) {
    LinkStateUpdate.Entry entry = database.createEntryAt(originIndex);
    if (entry != null) {
      entry.encode(writer);
      if (writer.getSize() > maxBytes) {
        return false;
      }
      encodedBytes = writer.getSize();
      entries.add(entry);
    }
    return true;
  }
}
