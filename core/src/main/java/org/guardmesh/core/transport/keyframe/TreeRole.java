package org.guardmesh.core.transport.keyframe;

/** This node's part in a feed's tree, which decides how much of a keyframe it sends unasked. */
public interface TreeRole {
  /** Returns whether the local consumer gets the feed from the tree. */
  boolean isViewer();

  /** Returns the mean number of transmissions from the source, which is huge while unknown. */
  double getHopCount(long nowUs);

  /** Returns the share of each chunk that the neighbors need from this node. */
  double getForwardedShare(long nowUs);
}
