package org.guardmesh.core.service.voice;

import java.util.Comparator;
import org.guardmesh.core.transport.message.Announcement;

/**
 * The strength of a floor claim. The greater precedence wins, and then the lower device ID.
 *
 * @param level {@link #NORMAL}, {@link #EMERGENCY}, {@link #COMMAND_EMERGENCY} or {@link #ALL_CALL}
 * @param waitUnitCount for how many {@link #WAIT_UNIT_US} the button had been held when the floor
 *     became free; 0 once granted. It is constant while claims contend, so they cannot overtake
 *     each other in turn.
 */
record Precedence(int level, boolean isGranted, int waitUnitCount)
    implements Comparable<Precedence> {
  static final int NORMAL = 0;
  static final int EMERGENCY = 1;
  static final int COMMAND_EMERGENCY = 2;
  static final int ALL_CALL = 3;
  static final long WAIT_UNIT_US = 100_000;

  private static final int WAIT_SHIFT = 3;
  private static final int LEVEL_MASK = 3;
  private static final Comparator<Precedence> ORDER =
      Comparator.comparingInt(Precedence::level)
          .thenComparing(Precedence::isGranted)
          .thenComparingInt(Precedence::waitUnitCount);

  static Precedence createGranted(int level) {
    return new Precedence(level, true, 0);
  }

  static Precedence createPending(int level, long waitUs) {
    long maxUnitCount = Announcement.MAX_PRECEDENCE >> WAIT_SHIFT;
    return new Precedence(level, false, (int) Math.min(maxUnitCount, waitUs / WAIT_UNIT_US));
  }

  /** Decodes {@link Announcement#precedence}, and lowers its level to {@code maxLevel}. */
  static Precedence decode(int encoded, int maxLevel) {
    int level = Math.min((encoded >> 1) & LEVEL_MASK, maxLevel);
    return (encoded & 1) == 1
        ? createGranted(level)
        : new Precedence(level, false, encoded >> WAIT_SHIFT);
  }

  int encode() {
    return (waitUnitCount << WAIT_SHIFT) | (level << 1) | (isGranted ? 1 : 0);
  }

  @Override
  public int compareTo(Precedence other) {
    return ORDER.compare(this, other);
  }
}
