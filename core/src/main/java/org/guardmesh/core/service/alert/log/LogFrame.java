package org.guardmesh.core.service.alert.log;

import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** One checksummed unit of a log file; docs/reference/log-format.md is the specification. */
public sealed interface LogFrame {
  /** An upper bound on the encoded size. */
  int MAX_BYTES = 1500;

  void encodeBody(WireWriter writer);

  /**
   * A record's position in this device's log.
   *
   * @param index the position in the order that clients read, from 1
   * @param writerId the boot of this device that assigned {@code index}
   * @param storedAtS the run clock: seconds that the device has run with this disk
   * @param receivedAtMs this device's wall clock when it got the record, or 0 if it is not known
   */
  record Entry(
      long index,
      long writerId,
      long storedAtS,
      boolean isLate,
      AlertRecord record,
      long receivedAtMs)
      implements LogFrame {
    private static final int CODE = 1;

    @Override
    public void encodeBody(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeVarint(index);
      writer.writeLong(writerId);
      writer.writeVarint(storedAtS);
      writer.writeU8(isLate ? 1 : 0);
      record.encode(writer);
      if (receivedAtMs > 0) {
        writer.writeVarint(receivedAtMs);
      }
    }
  }

  /** Preserves a boot's last index and the run clock, after the entries that show them expire. */
  record Checkpoint(long writerId, long lastIndex, long runClockS) implements LogFrame {
    private static final int CODE = 2;

    @Override
    public void encodeBody(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeLong(writerId);
      writer.writeVarint(lastIndex);
      writer.writeVarint(runClockS);
    }
  }

  /** How far one of this device's own chains is saved, and how far it is delivered. */
  record Progress(RecordId saved, int deliveredCount) implements LogFrame {
    private static final int CODE = 3;

    @Override
    public void encodeBody(WireWriter writer) {
      writer.writeU8(CODE);
      saved.encode(writer);
      writer.writeVarint(deliveredCount);
    }
  }

  /** This guard's confirmation of an order. Release 0.3.0 stored no {@code author}. */
  record Confirmation(RecordId order, @Nullable Identity author) implements LogFrame {
    private static final int CODE = 4;

    @Override
    public void encodeBody(WireWriter writer) {
      writer.writeU8(CODE);
      order.encode(writer);
      if (author != null) {
        author.encode(writer);
      }
    }
  }

  /**
   * States that a boot could not read {@code segment} from {@code offset}, and so may have assigned
   * the indexes of its entries again.
   */
  record Exclusion(int segment, long offset) implements LogFrame {
    private static final int CODE = 5;

    @Override
    public void encodeBody(WireWriter writer) {
      writer.writeU8(CODE);
      writer.writeVarint(segment);
      writer.writeVarint(offset);
    }
  }

  /** Appends this frame, with its length and checksum, to {@code file}. */
  default void encode(WireWriter file) {
    WireWriter body = new WireWriter();
    encodeBody(body);
    int start = file.getSize();
    file.writeU16(body.getSize());
    file.writeBytes(body.getBuffer(), 0, body.getSize());
    file.writeInt(computeChecksum(file.getBuffer(), start, file.getSize() - start));
  }

  /**
   * Passes each frame before the first damaged one to {@code sink} with its offset, and returns the
   * bytes that they occupy. It never searches past damage, where an alert's text could imitate a
   * frame.
   */
  static int decodeAll(byte[] bytes, ObjIntConsumer<LogFrame> sink) {
    int offset = 0;
    for (LogFrame frame = decodeAt(bytes, 0); frame != null; frame = decodeAt(bytes, offset)) {
      sink.accept(frame, offset);
      offset += Short.BYTES + new WireReader(bytes, offset, Short.BYTES).readU16() + Integer.BYTES;
    }
    return offset;
  }

  /** Returns the frame at {@code offset}, or null if it is incomplete, corrupt or malformed. */
  static @Nullable LogFrame decodeAt(byte[] bytes, int offset) {
    WireReader reader = new WireReader(bytes, offset, bytes.length - offset);
    try {
      WireReader body = reader.readSlice(reader.readU16());
      int checksum = computeChecksum(bytes, offset, Short.BYTES + body.getRemaining());
      return reader.readInt() == checksum ? decodeBody(body) : null;
    } catch (MalformedException tornFrame) {
      return null;
    }
  }

  /**
   * Returns {@code block}, with its first frame corrected if one bit is flipped, or if {@code
   * otherCopy} is intact through the last of the frame's corrupt bytes.
   */
  static byte[] correctFirstFrame(byte[] block, byte[] otherCopy) {
    byte[] spliced = block.clone();
    int commonLength = Math.min(MAX_BYTES, Math.min(block.length, otherCopy.length));
    for (int index = 0; index < commonLength; index++) {
      spliced[index] = otherCopy[index];
      if (block[index] != otherCopy[index] && decodeAt(spliced, 0) != null) {
        return spliced;
      }
    }
    return correctFlippedBit(block);
  }

  /** At a frame's length, CRC-32 distinguishes one flipped bit from any two. */
  private static byte[] correctFlippedBit(byte[] block) {
    byte[] frame = Arrays.copyOf(block, Math.min(block.length, MAX_BYTES));
    if (frame.length < Short.BYTES) {
      return block;
    }
    int length = Short.BYTES + new WireReader(frame).readU16() + Integer.BYTES;
    int bitCount = Byte.SIZE * (length <= frame.length ? length : Short.BYTES);
    for (int bit = 0; bit < bitCount; bit++) {
      byte mask = (byte) (1 << (bit % Byte.SIZE));
      frame[bit / Byte.SIZE] ^= mask;
      if (decodeAt(frame, 0) != null) {
        byte[] corrected = block.clone();
        corrected[bit / Byte.SIZE] ^= mask;
        return corrected;
      }
      frame[bit / Byte.SIZE] ^= mask;
    }
    return block;
  }

  private static LogFrame decodeBody(WireReader reader) {
    int code = reader.readU8();
    return switch (code) {
      case Entry.CODE ->
          new Entry(
              reader.readVarint(),
              reader.readLong(),
              reader.readVarint(),
              reader.readU8() != 0,
              AlertRecord.decode(reader),
              reader.getRemaining() > 0 ? reader.readVarint() : 0);
      case Checkpoint.CODE ->
          new Checkpoint(reader.readLong(), reader.readVarint(), reader.readVarint());
      case Progress.CODE ->
          new Progress(RecordId.decode(reader), reader.readVarint(RecordId.MAX_SEQUENCE));
      case Confirmation.CODE ->
          new Confirmation(
              RecordId.decode(reader), reader.getRemaining() == 0 ? null : Identity.decode(reader));
      case Exclusion.CODE ->
          new Exclusion(reader.readVarint(Integer.MAX_VALUE), reader.readVarint());
      default -> throw new MalformedException("unknown log frame " + code);
    };
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }
}
