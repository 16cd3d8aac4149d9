package org.guardmesh.lab.client;

import org.guardmesh.core.service.video.VideoFrame;

/** What the scripted cameras and microphones send, and how a receiver verifies it. */
public interface ScriptedMedia {
  /** An encoded picture; {@code reference} is as in {@link VideoFrame}. */
  record Picture(int layer, long reference, byte[] payload) {}

  /** One camera's stream, from the time that it is turned on. */
  interface Encoder {
    /** Returns the next picture. Numbers are consecutive, and the first picture is a keyframe. */
    Picture encodePicture(long number, boolean isKeyframe, double keyframeScale);
  }

  String getCodec();

  Encoder openEncoder(int source, long firstNumber);

  /** Returns whether {@code frame} is one that {@code source}'s encoder can have produced. */
  boolean isIntact(int source, VideoFrame frame);

  /** Returns the payload of a preview. */
  byte[] createPreview(int source, long number);

  /** Returns 20 ms of speech. */
  byte[] createSpeech(int source, String talkgroup, long number);
}
