package org.guardmesh.core.transport.keyframe;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.transport.cache.Chunk;

/** Answers the requests for a keyframe's symbols on the radio. */
public interface KeyframeSupplier {
  /**
   * Sends {@code requester} about {@code missingCount} symbols, and more while it reports a
   * deficit.
   */
  void supply(Neighbor requester, Chunk chunk, int missingCount);
}
