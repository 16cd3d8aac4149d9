package org.guardmesh.core.service.alert;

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
 */
final class Cursors {
  /** A cursor of an older boot, all of whose entries have expired, reads from the start. */
  private static final int MAX_CHECKPOINT_COUNT = 1024;

  private static final Pattern TEXT = Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})");

  private final Map<Long, Long> lastIndexByWriter = new HashMap<>();

  static String format(LogFrame.Entry entry) {
    return Long.toHexString(entry.writerId()) + "-" + entry.index();
  }

  void onDurable(long writerId, long index) {
    lastIndexByWriter.merge(writerId, index, Math::max);
  }

  /** Returns the index that {@code cursor} names, or 0 if this disk did not issue it. */
  long parseIndex(String cursor) {
    Matcher matcher = TEXT.matcher(cursor);
    if (!matcher.matches()) {
      return 0;
    }
    long index = Long.parseLong(matcher.group(2));
    long writerId = Long.parseUnsignedLong(matcher.group(1), 16);
    return index <= lastIndexByWriter.getOrDefault(writerId, 0L) ? index : 0;
  }

  /** Returns the frames that keep the most recent boots' cursors valid across a rewrite. */
  List<LogFrame.Checkpoint> createCheckpoints(long runClockS) {
    return lastIndexByWriter.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .limit(MAX_CHECKPOINT_COUNT)
        .map(writer -> new LogFrame.Checkpoint(writer.getKey(), writer.getValue(), runClockS))
        .collect(Collectors.toList());
  }
}
