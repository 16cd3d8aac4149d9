package org.guardmesh.core.link;

/**
 * Rejects duplicates among one sender's datagrams, which access classes and cell jitter reorder.
 * The timestamp gives the order, and the 16-bit sequence number indexes a bitmap of recent ones.
 */
final class ReplayWindow {
  /** Too short for the sequence number to wrap. */
  private static final long MAX_REORDER_US = 2_000_000;

  /** A slow queue lets this many datagrams of higher classes overtake one of video. */
  private static final int WINDOW_SIZE = 4 * Long.SIZE;

  private long newestTimestampUs = -1;
  private int newestSequence;

  // Bit i of word w is set when the datagram 64 w + i before the newest has been accepted. An array
  // would cost a cache miss for each datagram.
  private long word0;
  private long word1;
  private long word2;
  private long word3;

  long getNewestTimestampUs() {
    return Math.max(0, newestTimestampUs);
  }

  /** Returns how many datagrams lie between the newest one and a later one, or else 0. */
  int countSkipped(long timestampUs, int sequence) {
    return newestTimestampUs < 0 || timestampUs <= newestTimestampUs
        ? 0
        : Math.max(0, (short) (sequence - newestSequence - 1));
  }

  /** Returns whether the datagram is new, and records it. */
  boolean accept(long timestampUs, int sequence) {
    if (timestampUs > newestTimestampUs) {
      int advance = (sequence - newestSequence) & 0xffff;
      if (advance > 0 && advance < WINDOW_SIZE) {
        for (; advance > 0; advance -= Long.SIZE - 1) {
          shiftBits(Math.min(advance, Long.SIZE - 1));
        }
        word0 |= 1;
      } else {
        // This may be a restarted counter, with unknown history.
        word0 = word1 = word2 = word3 = -1;
      }
      newestTimestampUs = timestampUs;
      newestSequence = sequence;
      return true;
    }
    int age = (newestSequence - sequence) & 0xffff;
    return age < WINDOW_SIZE && newestTimestampUs - timestampUs <= MAX_REORDER_US && setBit(age);
  }

  /** Ages every bit by {@code count}, which is 1 to 63. */
  private void shiftBits(int count) {
    int carryShift = Long.SIZE - count;
    word3 = (word3 << count) | (word2 >>> carryShift);
    word2 = (word2 << count) | (word1 >>> carryShift);
    word1 = (word1 << count) | (word0 >>> carryShift);
    word0 <<= count;
  }

  /** Sets the bit of {@code age}, and returns whether it was clear. */
  private boolean setBit(int age) {
    long bit = 1L << (age % Long.SIZE);
    int index = age / Long.SIZE;
    long word = index == 0 ? word0 : index == 1 ? word1 : index == 2 ? word2 : word3;
    switch (index) {
      case 0 -> word0 |= bit;
      case 1 -> word1 |= bit;
      case 2 -> word2 |= bit;
      default -> word3 |= bit;
    }
    return (word & bit) == 0;
  }
}
