package org.guardmesh.node.api;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.guardmesh.core.service.video.FeedId;
import org.guardmesh.core.service.video.Preview;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.codec.VideoCodec;

/**
 * The API's binary messages, each one video frame, voice frame or preview; see
 * docs/reference/api.md.
 */
public final class MediaFrames {
  private static final byte VIDEO = 1;
  private static final byte VOICE = 2;
  private static final byte PREVIEW = 3;
  private static final byte FIXED_CAMERA_VIDEO = 4;
  private static final int COMMON_HEADER_BYTES = 28;
  private static final int VIDEO_HEADER_BYTES = COMMON_HEADER_BYTES + Long.BYTES;

  public static final int MAX_MESSAGE_BYTES = VIDEO_HEADER_BYTES + VideoCodec.MAX_INPUT_BYTES;

  /** A decoded message. {@code source} is 0 in a message from a client. */
  public sealed interface Message permits Video, Voice, Still {}

  /** A video frame. {@code source} is a {@link FeedId}. */
  public record Video(int source, VideoFrame frame) implements Message {}

  /** A voice frame. */
  public record Voice(int source, String talkgroup, VoiceFrame frame) implements Message {}

  /** A preview. */
  public record Still(int source, Preview preview) implements Message {}

  private MediaFrames() {}

  /** Returns the bytes that precede the payload, so that the payload need not be copied. */
  public static byte[] encodeVideoHeader(int source, VideoFrame frame) {
    boolean isFixedCamera = FeedId.isFixedCamera(source);
    ByteBuffer header =
        ByteBuffer.allocate(VIDEO_HEADER_BYTES + (isFixedCamera ? 1 : 0))
            .put(isFixedCamera ? FIXED_CAMERA_VIDEO : VIDEO)
            .put((byte) frame.layer())
            .putShort((short) source)
            .putLong(frame.number())
            .putLong(frame.captureTimeUs())
            .putLong(FeedId.getDeviceId(source) == 0 ? 0 : frame.getDeadlineUs())
            .putLong(frame.reference());
    return (isFixedCamera ? header.put((byte) FeedId.getCameraNumber(source)) : header).array();
  }

  public static byte[] encodeVideo(int source, VideoFrame frame) {
    byte[] header = encodeVideoHeader(source, frame);
    return ByteBuffer.allocate(header.length + frame.payload().length)
        .put(header)
        .put(frame.payload())
        .array();
  }

  public static byte[] encodeVoice(int source, String talkgroup, VoiceFrame frame) {
    byte[] name = talkgroup.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(COMMON_HEADER_BYTES + name.length + frame.payload().length)
        .put(VOICE)
        .put((byte) name.length)
        .putShort((short) source)
        .putLong(frame.number())
        .putLong(frame.captureTimeUs())
        .putLong(source == 0 ? 0 : frame.getDeadlineUs())
        .put(name)
        .put(frame.payload())
        .array();
  }

  public static byte[] encodePreview(int source, Preview preview) {
    return ByteBuffer.allocate(COMMON_HEADER_BYTES + preview.payload().length)
        .put(PREVIEW)
        .put((byte) 0)
        .putShort((short) source)
        .putLong(preview.number())
        .putLong(preview.captureTimeUs())
        .putLong(source == 0 ? 0 : preview.getDeadlineUs())
        .put(preview.payload())
        .array();
  }

  /**
   * Decodes the remaining bytes of {@code message}.
   *
   * @throws IllegalArgumentException if they are not a frame
   */
  public static Message decode(ByteBuffer message) {
    requireBytes(message, COMMON_HEADER_BYTES, "header");
    byte type = message.get();
    int layerOrNameLength = Byte.toUnsignedInt(message.get());
    int source = Short.toUnsignedInt(message.getShort());
    long number = message.getLong();
    long captureTimeUs = message.getLong();
    message.getLong(); // The deadline follows from the capture time.
    if (type == VIDEO || type == FIXED_CAMERA_VIDEO) {
      requireBytes(message, Long.BYTES, "reference");
      long reference = message.getLong();
      if (type == FIXED_CAMERA_VIDEO) {
        requireBytes(message, 1, "camera number");
        source = FeedId.create(source, Byte.toUnsignedInt(message.get()));
        if (!FeedId.isFixedCamera(source)) {
          throw new IllegalArgumentException("the camera number must be 1 to 255, not 0");
        }
      }
      byte[] payload = readBytes(message, message.remaining());
      return new Video(
          source, new VideoFrame(number, layerOrNameLength, reference, captureTimeUs, payload));
    } else if (type == VOICE) {
      requireBytes(message, layerOrNameLength, "talkgroup");
      String talkgroup = new String(readBytes(message, layerOrNameLength), StandardCharsets.UTF_8);
      byte[] payload = readBytes(message, message.remaining());
      return new Voice(source, talkgroup, new VoiceFrame(number, captureTimeUs, payload));
    } else if (type == PREVIEW) {
      byte[] payload = readBytes(message, message.remaining());
      return new Still(source, new Preview(number, captureTimeUs, payload));
    }
    throw new IllegalArgumentException(
        "the first byte must be 1 (video), 2 (voice), 3 (preview) or 4 (a fixed camera's video), not "
            + type);
  }

  private static void requireBytes(ByteBuffer message, int byteCount, String field) {
    if (message.remaining() < byteCount) {
      throw new IllegalArgumentException(
          "the frame's "
              + field
              + " needs "
              + byteCount
              + " bytes, but "
              + message.remaining()
              + " remain");
    }
  }

  private static byte[] readBytes(ByteBuffer message, int byteCount) {
    byte[] bytes = new byte[byteCount];
    message.get(bytes);
    return bytes;
  }
}
