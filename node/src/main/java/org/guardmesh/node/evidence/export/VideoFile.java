package org.guardmesh.node.evidence.export;

import java.io.Closeable;
import java.io.IOException;

/** A container file with a video track. */
interface VideoFile extends Closeable {
  /** Appends a frame. {@code timeMs} counts from the start of the file, and increases. */
  void addVideoFrame(long timeMs, boolean isKeyframe, byte[] payload) throws IOException;
}
