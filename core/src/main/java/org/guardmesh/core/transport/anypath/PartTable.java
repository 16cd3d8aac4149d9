package org.guardmesh.core.transport.anypath;

import java.util.Arrays;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.PartAcknowledgement;
import org.jspecify.annotations.Nullable;

/**
 * What this node knows of the progress of one layer's parts in one generation: for each, the lowest
 * cost at which a node has taken responsibility for it.
 *
 * <p>A node gives a part up only for a strictly lower cost than the one at which it took the part.
 * Two nodes therefore never release a part to each other, however their costs change meanwhile.
 */
final class PartTable {
  private static final int CAPACITY = 64;
  private static final int PART_COUNT = ChunkHeader.MAX_SYMBOL_COUNT;
  static final long ACKNOWLEDGED_US = 250_000;

  private final int streamTag;
  private final int layer;
  private final int generation;
  private final int[] sequences = new int[CAPACITY];
  private final long[] heardUs = new long[CAPACITY];
  private final char[] costs = new char[CAPACITY * PART_COUNT];
  private int newestSequence = -1;
  private long lastHeardUs = Timer.DISTANT_PAST_US;

  PartTable(int streamTag, int layer, int generation) {
    this.streamTag = streamTag;
    this.layer = layer;
    this.generation = generation;
    Arrays.fill(sequences, -1);
  }

  boolean matches(PartAcknowledgement acknowledgement) {
    return acknowledgement.streamTag() == streamTag
        && acknowledgement.layer() == layer
        && acknowledgement.generation() == generation;
  }

  int getGeneration() {
    return generation;
  }

  /** Returns when a part was last sent or received. */
  long getLastHeardUs() {
    return lastHeardUs;
  }

  /** Returns the lowest known cost of a part, or {@link CommandGradient#NO_PATH}. */
  int getCost(int sequence, int part) {
    int slot = sequence % CAPACITY;
    return sequences[slot] == sequence ? costs[slot * PART_COUNT + part] : CommandGradient.NO_PATH;
  }

  /** Records a part that was sent or received, and a node of {@code cost} that is responsible. */
  void onPart(ChunkHeader header, int part, int cost, long nowUs) {
    int sequence = header.sequence();
    lowerCosts(sequence, 1 << part, cost);
    // The parts that a short chunk lacks must not keep it from counting as whole.
    lowerCosts(sequence, -1 << header.getSymbolCount(), 0);
    heardUs[sequence % CAPACITY] = nowUs;
    lastHeardUs = nowUs;
  }

  /** Applies the acknowledgement of a neighbor of {@code cost}. */
  void merge(PartAcknowledgement acknowledgement, int cost) {
    int newest = acknowledgement.newestSequence();
    for (long mask = acknowledgement.wholeMask(); mask != 0; mask &= mask - 1) {
      lowerCosts(newest - Long.numberOfTrailingZeros(mask), PartAcknowledgement.ALL_PARTS, cost);
    }
    for (int partial : acknowledgement.partials()) {
      lowerCosts(newest - (partial >> PART_COUNT), partial, cost);
    }
  }

  /** Returns the recently heard chunks' parts whose cost is at most {@code ownCost}, if any. */
  @Nullable PartAcknowledgement createAcknowledgement(int ownCost, long nowUs) {
    long wholeMask = 0;
    int[] partials = new int[PartAcknowledgement.MAX_PARTIAL_COUNT];
    int partialCount = 0;
    for (int distance = Math.min(newestSequence, PartAcknowledgement.MAX_DISTANCE);
        distance >= 0;
        distance--) {
      int sequence = newestSequence - distance;
      int slot = sequence % CAPACITY;
      if (sequences[slot] != sequence || nowUs - heardUs[slot] > ACKNOWLEDGED_US) {
        continue;
      }
      int parts = 0;
      for (int part = 0; part < PART_COUNT; part++) {
        parts |= costs[slot * PART_COUNT + part] <= ownCost ? 1 << part : 0;
      }
      if (parts == PartAcknowledgement.ALL_PARTS) {
        wholeMask |= 1L << distance;
      } else if (parts != 0 && partialCount < partials.length) {
        partials[partialCount++] = distance << PART_COUNT | parts;
      }
    }
    return wholeMask == 0 && partialCount == 0
        ? null
        : new PartAcknowledgement(
            streamTag,
            layer,
            generation,
            newestSequence,
            wholeMask,
            Arrays.copyOf(partials, partialCount));
  }

  private void lowerCosts(int sequence, int parts, int cost) {
    if (sequence < 0 || sequences[sequence % CAPACITY] > sequence) {
      return;
    }
    int slot = sequence % CAPACITY;
    if (sequences[slot] < sequence) {
      sequences[slot] = sequence;
      heardUs[slot] = lastHeardUs;
      Arrays.fill(
          costs, slot * PART_COUNT, (slot + 1) * PART_COUNT, (char) CommandGradient.NO_PATH);
      newestSequence = Math.max(newestSequence, sequence);
    }
    for (int part = 0; part < PART_COUNT; part++) {
      if ((parts >> part & 1) != 0 && cost < costs[slot * PART_COUNT + part]) {
        costs[slot * PART_COUNT + part] = (char) cost;
      }
    }
  }
}
