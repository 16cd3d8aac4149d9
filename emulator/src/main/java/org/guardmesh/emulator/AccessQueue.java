package org.guardmesh.emulator;

import java.util.ArrayDeque;
import java.util.SplittableRandom;

/** One access category of one radio: its interface queue, backoff counter and retry state. */
final class AccessQueue<P> {
  /** The queue's capacity, which includes the frame that is being transmitted. */
  static final int CAPACITY = 64;

  private static final int MAX_ATTEMPTS = 7;

  /** A queued datagram. {@code mark} is the category that its sender asked for. */
  record Frame<P>(P payload, int sizeBytes, int destination, AccessCategory mark) {}

  final ArrayDeque<Frame<P>> frames = new ArrayDeque<>(4);

  /** The slots left at the start of the current or next idle period. */
  int backoffSlots;

  /** Whether the addressee has the first frame already, and discards a retry as a duplicate. */
  boolean isHeadDelivered;

  private final int aifsUs;
  private final int minWindow;
  private final int maxWindow;

  /** The frames with each mark in all queues of the radio, which share this array. */
  private final int[] countsByMark;

  private int window;
  private int failedAttempts;

  AccessQueue(AccessMode.Contention contention, int[] countsByMark) {
    this.countsByMark = countsByMark;
    aifsUs = Timing.SIFS_US + contention.aifsSlots() * Timing.SLOT_US;
    minWindow = contention.minWindow();
    maxWindow = contention.maxWindow();
    window = minWindow;
  }

  void addFrame(Frame<P> frame) {
    frames.add(frame);
    countsByMark[frame.mark().ordinal()]++;
  }

  /** Returns the first slot boundary from {@code timeUs} on at which the counter has expired. */
  long getAccessUs(long idleFromUs, long timeUs) {
    long expiryUs = idleFromUs + aifsUs + (long) backoffSlots * Timing.SLOT_US;
    return expiryUs >= timeUs
        ? expiryUs
        : timeUs + Math.floorMod(expiryUs - timeUs, Timing.SLOT_US);
  }

  /** Counts the slot boundaries of an idle period, including the one that ends AIFS. */
  void countDown(long idleUs) {
    if (idleUs >= aifsUs) {
      backoffSlots -= (int) Math.min(backoffSlots, (idleUs - aifsUs) / Timing.SLOT_US + 1);
    }
  }

  void drawBackoff(SplittableRandom random) {
    backoffSlots = random.nextInt() & window;
  }

  /** Removes the first frame, or keeps it for a retry with a doubled contention window. */
  void endAttempt(boolean isSuccess) {
    if (!isSuccess && ++failedAttempts < MAX_ATTEMPTS) {
      window = Math.min(2 * window + 1, maxWindow);
    } else {
      countsByMark[frames.remove().mark().ordinal()]--;
      resetRetries();
    }
  }

  void clear() {
    frames.forEach(frame -> countsByMark[frame.mark().ordinal()]--);
    frames.clear();
    backoffSlots = 0;
    resetRetries();
  }

  private void resetRetries() {
    window = minWindow;
    failedAttempts = 0;
    isHeadDelivered = false;
  }
}
