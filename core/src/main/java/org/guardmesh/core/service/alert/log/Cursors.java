package org.guardmesh.core.service.alert.log;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Issues and checks read cursors. A cursor names an index and the boot that assigned it. A disk
 * that was rolled back reassigns indexes in another boot, so it never accepts a cursor from its
 * lost part.
 *
 * <p>The cursor of an entry that is not durable is followed by a dot and the last durable entry's
 * cursor. If a restart loses the entry, the client continues from there and not from the start.
 */
final class Cursors {
  /** A cursor of an older boot, all of whose entries have expired, reads from the start. */
  private static final int MAX_CHECKPOINT_COUNT = 1024;

  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})");

  private final Map<Long, Long> lastIndexByWriter = new HashMap<>();
  private final Map<Long, Long> readableIndexByWriter = new HashMap<>();

  private long durableWriterId;
  private long durableIndex;

  String format(LogEntry entry) {
    String cursor = format(entry.writerId, entry.index);
    return entry.index <= durableIndex
        ? cursor
        : cursor + "." + format(durableWriterId, durableIndex);
  }

  private static String format(long writerId, long index) {
    return Long.toHexString(writerId) + "-" + index;
  }

  void onDurable(long writerId, long index) {
    lastIndexByWriter.merge(writerId, index, Math::max);
    if (index > durableIndex) {
      durableWriterId = writerId;
      durableIndex = index;
    }
  }

  /** Notes that clients can read a writer's entries through {@code index}, durable or not. */
  void onReadable(long writerId, long index) {
    readableIndexByWriter.put(writerId, index);
  }

  /** Returns the index that {@code cursor} names, or 0 if this disk did not issue it. */
  long parseIndex(String cursor) {
    for (String part : cursor.split("\\.", 2)) {
      Matcher matcher = TEXT.matcher(part);
      if (!matcher.matches()) {
        break;
      }
      long index = Long.parseLong(matcher.group(2));
      long writerId = Long.parseUnsignedLong(matcher.group(1), 16);
      if (index <= lastIndexByWriter.getOrDefault(writerId, 0L)
          || index <= readableIndexByWriter.getOrDefault(writerId, 0L)) {
        return index;
      }
    }
    return 0;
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
