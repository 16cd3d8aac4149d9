package org.guardmesh.core.transport.tree;

import org.guardmesh.core.transport.cache.Chunk;

/** Receives a stream's complete chunks, in any order. */
public interface ChunkConsumer {
  void onChunk(Chunk chunk);

  /** Returns whether the consumer waits for its first live picture. */
  default boolean isStarting() {
    return false;
  }
}
