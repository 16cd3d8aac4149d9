package org.guardmesh.lab.client;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.lab.clip.DemoClip;

/** The demo's decodable video and speech. It ignores the keyframe scale. */
public final class ClipMedia implements ScriptedMedia {
  private final DemoClip clip = DemoClip.load();
  private final Set<ByteBuffer> payloads = new HashSet<>();

  public ClipMedia() {
    DemoClip.Camera camera = clip.openCamera();
    Set<DemoClip.Frame> seenFrames = new HashSet<>();
    for (DemoClip.Frame frame = camera.readFrame();
        seenFrames.add(frame);
        frame = camera.readFrame()) {
      payloads.add(ByteBuffer.wrap(frame.payload()));
    }
  }

  @Override
  public String getCodec() {
    return DemoClip.CODEC;
  }

  @Override
  public Encoder openEncoder(int source, long firstNumber) {
    DemoClip.Camera camera = clip.openCamera();
    return (number, isKeyframe, keyframeScale) -> {
      if (isKeyframe) {
        camera.requestKeyframe();
      }
      DemoClip.Frame frame = camera.readFrame();
      long reference =
          frame.isKeyframe() ? VideoFrame.NO_REFERENCE : number - frame.referenceDistance();
      return new Picture(frame.layer(), reference, frame.payload());
    };
  }

  @Override
  public boolean isIntact(int source, VideoFrame frame) {
    return payloads.contains(ByteBuffer.wrap(frame.payload()));
  }

  @Override
  public byte[] createPreview(int source, long number) {
    return clip.getPreview();
  }

  @Override
  public byte[] createSpeech(int source, String talkgroup, long number) {
    return clip.getSpeechFrame(number);
  }
}
