package org.guardmesh.core.service.alert.record;

import java.util.Arrays;
import java.util.BitSet;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Encodes a record of a {@link Bundle} as its difference from the one before it. A chain's next
 * record then costs no bytes for its ID and hash, or for the fields that it repeats.
 */
final class RecordDelta {
  /** Precedes a difference where a whole record has its sender, which is never 0. */
  static final int MARKER = 0;

  private RecordDelta() {}

  /** Returns the shorter of the whole {@code record} and its difference from {@code previous}. */
  static byte[] encode(AlertRecord record, AlertRecord previous) {
    byte[] payload = record.getSigned().getPayload();
    byte[] predicted = Arrays.copyOf(previous.predictSuccessorPayload(), payload.length);
    BitSet changedIndexes = new BitSet();
    for (int index = 0; index < payload.length; index++) {
      changedIndexes.set(index, payload[index] != predicted[index]);
    }
    WireWriter delta = new WireWriter();
    delta.writeU16(MARKER);
    delta.writeU16(record.getId().getSender());
    delta.writeVarint(payload.length);
    delta.writeBytes(Arrays.copyOf(changedIndexes.toByteArray(), getMaskBytes(payload.length)));
    changedIndexes.stream().forEach(index -> delta.writeU8(payload[index] & 0xff));
    delta.writeBytes(record.getSigned().getSignature());
    WireWriter whole = new WireWriter();
    record.encode(whole);
    return (delta.getSize() < whole.getSize() ? delta : whole).toByteArray();
  }

  /** Reads what follows the {@link #MARKER}. */
  static AlertRecord decode(WireReader reader, AlertRecord previous) {
    int sender = reader.readU16();
    int length = reader.readVarint(AlertRecord.MAX_PAYLOAD_BYTES);
    byte[] payload = Arrays.copyOf(previous.predictSuccessorPayload(), length);
    BitSet changedIndexes = BitSet.valueOf(reader.readBytes(getMaskBytes(length)));
    for (int index = 0; index < length; index++) {
      if (changedIndexes.get(index)) {
        payload[index] = (byte) reader.readU8();
      }
    }
    return new AlertRecord(new Signed(sender, payload, reader.readBytes(Signed.SIGNATURE_BYTES)));
  }

  private static int getMaskBytes(int payloadBytes) {
    return (payloadBytes + Byte.SIZE - 1) / Byte.SIZE;
  }
}
