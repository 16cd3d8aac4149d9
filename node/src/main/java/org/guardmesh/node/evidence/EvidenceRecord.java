package org.guardmesh.node.evidence;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.service.footage.Hashes;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One entry of a recording. docs/reference/evidence-format.md specifies what each type puts in the
 * fields.
 *
 * @param wallTimeMs the capture or event time on the recorder's wall clock
 * @param clockUs the same time on its monotonic clock, which times media across wall clock steps
 */
public record EvidenceRecord(
    RecordType type,
    long wallTimeMs,
    long clockUs,
    int device,
    long number,
    long reference,
    List<String> texts,
    byte[] payload) {

  /** The {@code reference} of a live voice frame that its source does not upload. */
  public static final long NOT_UPLOADED = 0;

  /** The {@code number} of a heartbeat of a recorder that gets no uploads. */
  public static final long EXCLUDED_FROM_UPLOADS = 1;

  static final int MAX_BYTES = VideoFrame.MAX_PAYLOAD_BYTES + 4096;

  /** The kinds of record. Their order is the file format's type code, so new ones go last. */
  public enum RecordType {
    START(0),
    STOP(0),
    HEARTBEAT(0),
    DEVICE(1),
    VIDEO(1),
    VOICE(1),
    ALERT(6),
    NO_VIDEO(1),
    FEED_END(0),
    LOSS(1),
    HOLDER(0),
    FRAME(0),
    PHOTO(0),
    CLIP(0),
    BACKLOG(0),
    CONTACT(1),
    PICTURE(0),
    WATCH(0);

    private final int textCount;

    RecordType(int textCount) {
      this.textCount = textCount;
    }
  }

  /** Returns a record without media. */
  public static EvidenceRecord createNote(
      RecordType type, long wallTimeMs, long clockUs, int device, long number, String... texts) {
    return new EvidenceRecord(
        type, wallTimeMs, clockUs, device, number, 0, List.of(texts), new byte[0]);
  }

  /** Returns whether the payload is a frame that a clip's manifest can refer to. */
  public boolean hasFrame() {
    return type == RecordType.VIDEO
        || type == RecordType.VOICE
        || type == RecordType.FRAME
        || type == RecordType.PHOTO;
  }

  public long computeFrameHash() {
    return Hashes.hashFrame(device, number, payload);
  }

  byte[] encode() {
    WireWriter writer = new WireWriter();
    writer.writeU8(type.ordinal());
    writer.writeLong(wallTimeMs);
    writer.writeLong(clockUs);
    writer.writeU16(device);
    writer.writeLong(number);
    writer.writeLong(reference);
    texts.forEach(writer::writeString);
    writer.writeBytes(payload);
    return writer.toByteArray();
  }

  static EvidenceRecord decode(byte[] body) {
    WireReader reader = new WireReader(body);
    int code = reader.readU8();
    if (code >= RecordType.values().length) {
      throw new MalformedException("unknown record type " + code);
    }
    RecordType type = RecordType.values()[code];
    return new EvidenceRecord(
        type,
        reader.readLong(),
        reader.readLong(),
        reader.readU16(),
        reader.readLong(),
        reader.readLong(),
        Stream.generate(() -> reader.readString(MAX_BYTES)).limit(type.textCount).toList(),
        reader.readBytes(reader.getRemaining()));
  }
}
