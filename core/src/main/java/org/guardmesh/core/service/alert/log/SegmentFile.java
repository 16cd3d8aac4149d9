package org.guardmesh.core.service.alert.log;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One of the two files of a log segment. Both hold the same frames at the same offsets. */
record SegmentFile(int segment, boolean isMirror) {
  /** Stands for a file that a previous boot deleted. Segments are numbered from 1. */
  static final SegmentFile DELETED = new SegmentFile(0, false);

  private static final String PREFIX = "alerts-v";
  private static final Pattern NAME = Pattern.compile(PREFIX + "1-([0-9]{8})\\.(log|mirror)");

  /** Returns null unless {@code name} is a log file of this format version. */
  static @Nullable SegmentFile parse(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? new SegmentFile(Integer.parseInt(matcher.group(1)), matcher.group(2).equals("mirror"))
        : null;
  }

  /** Returns whether {@code name} is a log file of any format version. */
  static boolean isLogName(String name) {
    return name.startsWith(PREFIX);
  }

  SegmentFile getOtherCopy() {
    return new SegmentFile(segment, !isMirror);
  }

  String getName() {
    String digits = Integer.toString(segment);
    return PREFIX
        + "1-"
        + "00000000".substring(digits.length())
        + digits
        + (isMirror ? ".mirror" : ".log");
  }
}
