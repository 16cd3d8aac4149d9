package org.guardmesh.core.transport.send;

import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.egress.Egress;
import org.jspecify.annotations.Nullable;

/** Decides where a stream's chunks go from this node. The {@link ForwardingEngine} sends them. */
public interface NextHopPolicy {

  /** Returns whether a burst that this policy has submitted is still of use. */
  boolean isPending(Chunk chunk, Egress egress);

  /** Returns the chunk before {@code chunk}, if the burst's symbols are to include it. */
  default @Nullable Chunk findOverlappedChunk(Chunk chunk, Egress egress) {
    return null;
  }

  /** Reports that such a burst was dropped, because the stream's grant does not cover it. */
  void onShed(Chunk chunk, long nowUs);
}
