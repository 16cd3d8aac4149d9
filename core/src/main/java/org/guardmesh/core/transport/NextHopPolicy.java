package org.guardmesh.core.transport;

/** Decides where a stream's chunks go from this node. The {@link ForwardingEngine} sends them. */
interface NextHopPolicy {
  /** Submits the bursts that a newly complete chunk needs, if any. */
  void onComplete(Chunk chunk, long nowUs);

  /** Returns whether a burst that this policy has submitted is still of use. */
  boolean isPending(Chunk chunk, Outlet outlet);

  /** Reports that such a burst was dropped, because the stream's grant does not cover it. */
  void onShed(Chunk chunk, long nowUs);
}
