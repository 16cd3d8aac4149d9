package org.guardmesh.core.service.footage;

import java.util.EnumMap;
import java.util.Map;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Describes one frame of a clip.
 *
 * @param reference as in {@link VideoFrame}; {@link VideoFrame#NO_REFERENCE} for voice and photos
 * @param captureUs on the source's monotonic clock
 * @param label the codec of video, or the talkgroup of voice
 * @param hash the result of {@link Hashes#hashFrame}
 */
public record ClipFrame(
    Kind kind,
    long number,
    long reference,
    long captureUs,
    String label,
    int byteCount,
    long hash) {
  /** Leaves room for any label that the media services accept. */
  private static final int MAX_LABEL_BYTES = 128;

  /** Returns {@code text} as a label: printable ASCII, and truncated to the longest one. */
  static String toLabel(String text) {
    String label = text.replaceAll("[^ -~]", "?");
    return label.substring(0, Math.min(label.length(), MAX_LABEL_BYTES));
  }

  /** What a frame holds. The ordinal is stored, so new kinds go last. */
  public enum Kind {
    VIDEO,
    /** The first frame after the camera was turned on. */
    FIRST_VIDEO,
    VOICE,
    PHOTO,
    /**
     * Marks a {@link Discard} of video. {@code captureUs} is its end, {@code reference} its length
     * in microseconds and {@code label} its cause.
     */
    DISCARDED_VIDEO,
    /** The same for speech. */
    DISCARDED_VOICE
  }

  /** Encodes or decodes a sequence of frames, without repeating labels and absolute times. */
  static final class Codec {
    private static final int LABEL_FLAG = 0x80;

    private final Map<Kind, String> labels = new EnumMap<>(Kind.class);
    private final long startUs;

    Codec(long startUs) {
      this.startUs = startUs;
    }

    void encode(ClipFrame frame, WireWriter writer) {
      boolean hasLabel = !frame.label.equals(labels.put(frame.kind, frame.label));
      writer.writeU8(frame.kind.ordinal() | (hasLabel ? LABEL_FLAG : 0));
      if (hasLabel) {
        writer.writeString(frame.label);
      }
      writer.writeVarint(frame.number);
      writer.writeVarint(frame.reference + 1);
      writer.writeInt((int) (frame.captureUs - startUs));
      writer.writeVarint(frame.byteCount);
      writer.writeLong(frame.hash);
    }

    ClipFrame decode(WireReader reader) {
      int flags = reader.readU8();
      int code = flags & ~LABEL_FLAG;
      if (code >= Kind.values().length) {
        throw new MalformedException("unknown frame kind " + code);
      }
      Kind kind = Kind.values()[code];
      if (flags != code) {
        labels.put(kind, reader.readString(MAX_LABEL_BYTES));
      }
      return new ClipFrame(
          kind,
          reader.readVarint(),
          reader.readVarint() - 1,
          startUs + reader.readInt(),
          labels.getOrDefault(kind, ""),
          reader.readVarint(VideoFrame.MAX_PAYLOAD_BYTES),
          reader.readLong());
    }
  }
}
