package org.guardmesh.node.rtp;

import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/** Rebuilds pictures of one video format from RTP payloads. */
interface Depacketizer {
  /** The position of a part in its picture, which the bitstream shows. */
  enum Role {
    /** The first coded data of a picture. */
    START,
    /** The first coded data that has arrived of a picture. Lost packets may have held more. */
    UNORDERED_START,
    CONTINUATION,
    /** Headers, which belong to the picture of the next coded data. */
    PREFIX,
    /** Such headers that later pictures need too. */
    PARAMETERS
  }

  /** A piece of a picture, and the packet in which it ended. */
  record Part(Role role, int layer, byte[] bytes, ReceivedPacket source) {}

  /**
   * A whole picture. A keyframe is in layer 0.
   *
   * @param warning why some viewers cannot show it, or null
   */
  record Picture(boolean isKeyframe, int layer, byte[] payload, @Nullable String warning) {}

  VideoFormat getFormat();

  /**
   * Passes the parts that {@code packet} completes to {@code output}.
   *
   * @throws MalformedException if its payload is not in this format
   */
  void addPacket(ReceivedPacket packet, Consumer<Part> output);

  /**
   * Returns false if the bitstream shows that a part of the picture in {@code parts} is missing.
   */
  default boolean mayBeComplete(List<Part> parts) {
    return true;
  }

  /** Returns the picture in {@code parts}, one of which starts it. */
  Picture joinPicture(List<Part> parts);

  /** Returns the size of the part whose last fragment has not arrived, or 0 if there is none. */
  default int getFragmentBytes() {
    return 0;
  }

  /** Takes the fragments so far as a whole part. */
  default void flushFragments(Consumer<Part> output) {}

  /** Discards the fragments so far, and the remaining ones of their part. */
  default void discardFragments() {}

  /** Returns whether the number of parts in a picture is the encoder's choice of slices. */
  default boolean hasSlices() {
    return false;
  }
}
