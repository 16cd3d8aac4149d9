package org.guardmesh.node.rtp;

import java.util.List;

/** Rebuilds pictures of one video format from RTP payloads. */
interface Depacketizer {
  /** A whole picture. A keyframe is in layer 0. */
  record Picture(boolean isKeyframe, int layer, byte[] payload) {}

  /**
   * Returns the picture in the consecutive {@code payloads} of one timestamp.
   *
   * @throws MalformedException if they are not one whole picture
   */
  Picture joinPicture(List<byte[]> payloads);

  /** Returns whether a picture can have several slices, each of which some senders mark. */
  default boolean hasSlices() {
    return false;
  }
}
