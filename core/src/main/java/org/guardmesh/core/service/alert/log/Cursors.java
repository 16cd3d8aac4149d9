package org.guardmesh.core.service.alert.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.guardmesh.core.service.alert.log.ReadPosition.Location;
import org.guardmesh.core.service.alert.record.RecordId;
import org.jspecify.annotations.Nullable;

/**
 * Issues and checks read cursors. A cursor names an index and the boot that assigned it. A disk
 * that was rolled back reassigns indexes in another boot, so it never accepts a cursor from its
 * lost part.
 *
 * <p>The cursor of an entry that is not durable is followed by a dot and the last durable entry's
 * cursor. If a restart loses the entry, the client continues from there and not from the start. The
 * heads of a {@link ReadPosition} follow, each after a dot.
 */
final class Cursors {
  /** A cursor of an older boot, all of whose entries have expired, reads from the start. */
  private static final int MAX_CHECKPOINT_COUNT = 1024;

  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})");

  private final Map<Long, Long> lastIndexByWriter = new HashMap<>();
  private final Map<Long, Long> readableIndexByWriter = new HashMap<>();

  private Location durableLocation = Location.START;

  /** The last entry before a gap that a later boot may fill, or null if there is no such gap. */
  private @Nullable Location gapLocation;

  /** Stands for the writer of the entries behind {@link #gapLocation}, in this boot only. */
  private long gapWriterId;

  /**
   * Makes a later boot resume at the first gap in {@code entries}, if there is one. Until the
   * exclusion of an unreadable segment is synced, its entries can return to their indexes.
   *
   * @param unusedWriterId an ID that no frame has
   */
  void markFirstGap(List<LogEntry> entries, long lastIndex, long unusedWriterId) {
    Location location = Location.START;
    for (LogEntry entry : entries) {
      if (entry.index != location.index() + 1) {
        break;
      }
      location = new Location(entry.writerId, entry.index);
    }
    if (location.index() < lastIndex) {
      gapLocation = location;
      gapWriterId = unusedWriterId;
      onReadable(unusedWriterId, Long.MAX_VALUE);
    }
  }

  /** Notes that the exclusions are synced, so that no boot fills the gap. */
  void clearGap() {
    gapLocation = null;
  }

  /** Notes that the client at {@code position} reads {@code entry}, and returns its cursor. */
  String advanceCursor(ReadPosition position, LogEntry entry) {
    return gapLocation != null && entry.index > gapLocation.index()
        ? position.advanceCursor(entry, gapWriterId, gapLocation)
        : position.advanceCursor(entry, entry.writerId, durableLocation);
  }

  void onDurable(long writerId, long index) {
    lastIndexByWriter.merge(writerId, index, Math::max);
    if (index > durableLocation.index()) {
      durableLocation = new Location(writerId, index);
    }
  }

  /** Notes that clients can read a writer's entries through {@code index}, durable or not. */
  void onReadable(long writerId, long index) {
    readableIndexByWriter.put(writerId, index);
  }

  /** Returns the position of {@code cursor}, or the start if this disk did not issue it. */
  ReadPosition parseCursor(String cursor, ChainTable chains) {
    List<Location> locations = new ArrayList<>();
    List<RecordId> heads = new ArrayList<>();
    for (String part : cursor.split("\\.", 2 + ReadPosition.MAX_HEAD_COUNT)) {
      Matcher matcher = TEXT.matcher(part);
      RecordId head = RecordId.parse(part);
      if (head != null) {
        heads.add(head);
      } else if (matcher.matches()) {
        long writerId = Long.parseUnsignedLong(matcher.group(1), 16);
        locations.add(new Location(writerId, Long.parseLong(matcher.group(2))));
      } else {
        break;
      }
    }
    locations.removeIf(
        location ->
            location.index() > lastIndexByWriter.getOrDefault(location.writerId(), 0L)
                && location.index() > readableIndexByWriter.getOrDefault(location.writerId(), 0L));
    return locations.isEmpty()
        ? new ReadPosition(chains, 0, Location.START, List.of())
        : new ReadPosition(
            chains, locations.get(0).index(), locations.get(locations.size() - 1), heads);
  }

  /** Returns the frames that keep the most recent boots' cursors valid across a compaction. */
  List<LogFrame.Checkpoint> createCheckpoints(long runClockS) {
    return lastIndexByWriter.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .limit(MAX_CHECKPOINT_COUNT)
        .map(writer -> new LogFrame.Checkpoint(writer.getKey(), writer.getValue(), runClockS))
        .collect(Collectors.toList());
  }
}
