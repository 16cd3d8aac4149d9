package org.guardmesh.core.routing.gradient;

import java.util.Arrays;

/**
 * Computes the expected number of broadcasts that take a datagram to command, if the receiver with
 * the lowest cost forwards each one. Every closer neighbor contributes, so the cost grows smoothly
 * with distance, and one good hop lowers it by about {@link #UNIT} on any radio.
 */
public final class AnypathCost {
  /** The cost of one transmission. */
  public static final int UNIT = 256;

  private static final int DELIVERY_SCALE = 0xffff;

  /** Each neighbor's cost in the high 16 bits, and its delivery ratio in the low 16 bits. */
  private long[] entries = new long[64];

  private int count;
  private double candidateCount;

  void clear() {
    count = 0;
  }

  /** Adds a neighbor of {@code cost} that receives the share {@code delivery} of the broadcasts. */
  void add(int cost, double delivery) {
    if (count == entries.length) {
      entries = Arrays.copyOf(entries, 2 * count);
    }
    entries[count++] = (long) cost << 16 | (int) (delivery * DELIVERY_SCALE);
  }

  /** Returns the cost through the neighbors that were added, or {@link CommandGradient#NO_PATH}. */
  int compute() {
    candidateCount = 0;
    Arrays.sort(entries, 0, count);
    double cost = CommandGradient.NO_PATH;
    double weightedSum = UNIT;
    double missedShare = 1;
    for (int index = 0; index < count && entries[index] >> 16 < cost; index++) {
      double firstShare = missedShare * (entries[index] & DELIVERY_SCALE) / DELIVERY_SCALE;
      weightedSum += firstShare * (double) (entries[index] >> 16);
      missedShare -= firstShare;
      candidateCount += (double) (entries[index] & DELIVERY_SCALE) / DELIVERY_SCALE;
      cost = Math.min(CommandGradient.NO_PATH, weightedSum / (1 - missedShare));
    }
    return (int) cost;
  }

  /** Returns how many closer neighbors receive a broadcast, as of the last {@link #compute}. */
  double getCandidateCount() {
    return candidateCount;
  }
}
