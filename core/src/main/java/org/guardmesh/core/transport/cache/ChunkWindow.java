package org.guardmesh.core.transport.cache;

import org.guardmesh.core.airtime.FlowRank;
import org.jspecify.annotations.Nullable;

/** The recent chunks of one stream: a ring for each layer, allocated on first use. */
public final class ChunkWindow {
  /** Holds 1.5 s of a 60 fps stream without layers, with the largest keyframe. */
  public static final int CAPACITY = 128;

  private final @Nullable Chunk[] @Nullable [] rings = new Chunk[FlowRank.MAX_LAYER + 1][];

  /** For each layer, the chunks below this sequence have expired. */
  private final int[] firstSequences = new int[FlowRank.MAX_LAYER + 1];

  private int newestSequence = -1;
  private int heldMask;

  @Nullable Chunk find(int layer, int sequence) {
    @Nullable Chunk[] ring = rings[layer];
    Chunk chunk = ring == null || sequence < 0 ? null : ring[sequence % CAPACITY];
    return chunk != null && chunk.getSequence() == sequence ? chunk : null;
  }

  /**
   * Returns the chunk, adding it if it is new, or null if a later chunk has taken its slot or it is
   * known to have expired.
   */
  @Nullable Chunk findOrAdd(int layer, int sequence, long nowUs, long expiryUs) {
    if (sequence < firstSequences[layer]) {
      return find(layer, sequence);
    }
    @Nullable Chunk[] ring = rings[layer];
    if (ring == null) {
      ring = new Chunk[CAPACITY];
      rings[layer] = ring;
    }
    Chunk chunk = ring[sequence % CAPACITY];
    if (chunk == null || chunk.getSequence() < sequence) {
      chunk = new Chunk(layer, sequence, nowUs, expiryUs);
      ring[sequence % CAPACITY] = chunk;
    }
    return chunk.getSequence() == sequence ? chunk : null;
  }

  /** Returns the newest complete base chunk, or -1. */
  int getNewestSequence() {
    return newestSequence;
  }

  /** Returns the mask that {@link Advert#heldMask} describes. */
  int getHeldMask() {
    return heldMask;
  }

  void markBaseComplete(int sequence) {
    int distance = sequence - newestSequence;
    if (distance > 0) {
      long widened = newestSequence < 0 ? 0 : (long) heldMask << 1 | 1;
      heldMask = distance > Integer.SIZE ? 0 : (int) (widened << (distance - 1));
      newestSequence = sequence;
    } else if (distance < 0 && distance >= -Integer.SIZE) {
      heldMask |= 1 << (-distance - 1);
    }
  }

  void removeExpired(long nowUs) {
    for (@Nullable Chunk[] ring : rings) {
      for (int index = 0; ring != null && index < CAPACITY; index++) {
        Chunk chunk = ring[index];
        if (chunk != null && chunk.getExpiryUs() < nowUs) {
          ring[index] = null;
          if (!chunk.isEmpty()) {
            int layer = chunk.getLayer();
            firstSequences[layer] = Math.max(firstSequences[layer], chunk.getSequence() + 1);
          }
        }
      }
    }
  }
}
