package org.guardmesh.lab.clip;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Synthetic, decodable media for the demo: six seconds of 720p VP8 at 30 frames a second with three
 * temporal layers and one sentence of Opus speech, which both loop, and a WebP preview. Instances
 * are immutable.
 */
public final class DemoClip {
  /** The codec label to publish the video with. */
  public static final String CODEC = "vp8";

  private static final int[] LAYER_PATTERN = {0, 2, 1, 2};
  private static final int IVF_HEADER_BYTES = 32;
  private static final int SPEECH_FRAME_BYTES = 80;

  /**
   * An encoded picture.
   *
   * @param referenceDistance how many frames earlier its reference is, or 0 for a keyframe
   */
  public record Frame(int layer, int referenceDistance, byte[] payload) {
    public boolean isKeyframe() {
      return referenceDistance == 0;
    }
  }

  /** One publisher's position in the video. */
  public final class Camera {
    private int index;

    private Camera() {}

    /** Skips to the next keyframe, which is less than two seconds ahead. */
    public void requestKeyframe() {
      while (!frames.get(index).isKeyframe()) {
        index = (index + 1) % frames.size();
      }
    }

    /** Returns the next frame. The first is a keyframe. */
    public Frame readFrame() {
      Frame frame = frames.get(index);
      index = (index + 1) % frames.size();
      return frame;
    }
  }

  private final List<Frame> frames;
  private final byte[] speech;
  private final byte[] preview;

  private DemoClip(List<Frame> frames, byte[] speech, byte[] preview) {
    this.frames = frames;
    this.speech = speech;
    this.preview = preview;
  }

  /** Reads the clip from the class path. */
  public static DemoClip load() {
    return new DemoClip(
        parseIvf(readResource("video.ivf")),
        readResource("speech.bin"),
        readResource("preview.webp"));
  }

  public Camera openCamera() {
    return new Camera();
  }

  /** Returns the 20 ms Opus packet for any non-negative frame {@code number}. */
  public byte[] getSpeechFrame(long number) {
    int offset = (int) (number % (speech.length / SPEECH_FRAME_BYTES)) * SPEECH_FRAME_BYTES;
    return Arrays.copyOfRange(speech, offset, offset + SPEECH_FRAME_BYTES);
  }

  public byte[] getPreview() {
    return preview.clone();
  }

  private static List<Frame> parseIvf(byte[] file) {
    ByteBuffer buffer = ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN);
    buffer.position(IVF_HEADER_BYTES);
    List<Frame> frames = new ArrayList<>();
    while (buffer.hasRemaining()) {
      byte[] payload = new byte[buffer.getInt()];
      buffer.position(buffer.position() + Long.BYTES).get(payload); // Skips the timestamp.
      int phase = frames.size() % LAYER_PATTERN.length;
      int layer = LAYER_PATTERN[phase];
      // The lowest bit of a VP8 frame tag is 0 in a keyframe (RFC 6386, section 9.1).
      boolean isKeyframe = (payload[0] & 1) == 0;
      frames.add(new Frame(layer, isKeyframe ? 0 : LAYER_PATTERN.length >> layer, payload));
    }
    return List.copyOf(frames);
  }

  private static byte[] readResource(String name) {
    try (InputStream input = DemoClip.class.getResourceAsStream(name)) {
      return Objects.requireNonNull(input, name).readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
