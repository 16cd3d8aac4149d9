package org.guardmesh.core.service.footage;

import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;

/**
 * Receives what this device's camera and microphone hand over, whether or not the mesh carries it.
 */
public interface CaptureListener {
  default void onCameraStarted(String codec) {}

  default void onVideoCaptured(VideoFrame frame) {}

  default void onMediaDiscarded(Discard discard) {}

  void onVoiceCaptured(String talkgroup, VoiceFrame frame);

  /** Returns whether the latest frames were stored as footage. */
  default boolean isStoringFootage() {
    return false;
  }
}
