package org.guardmesh.core.service.alert.repair;

import java.util.Collection;
import java.util.List;
import org.guardmesh.core.service.alert.record.Digest;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A Bloom filter of the records that a node received last, which asks its neighbors for all others.
 * Each filter has another salt, so a false positive only delays a record until the next one.
 */
final class RecordFilter implements Message {
  static final MessageType<RecordFilter> TYPE = new MessageType<>(26, RecordFilter::decode);

  /** The newest log entries that a filter covers. */
  static final int MAX_ENTRY_COUNT = 512;

  /** The newest entries that a holder compares with the filter of a longer log. */
  static final int MAX_LAG_COUNT = 400;

  /** Gives 8% of false positives, or 15% at {@link #MAX_BYTES}. */
  private static final int BITS_PER_RECORD = 5;

  private static final int MIN_BYTES = 16;
  private static final int MAX_BYTES = 256;
  private static final int PROBE_COUNT = 3;
  private static final int PROBE_BITS = Long.SIZE / PROBE_COUNT;

  private final Digest digest;
  private final int salt;
  private final byte[] bits;

  private RecordFilter(Digest digest, int salt, byte[] bits) {
    this.digest = digest;
    this.salt = salt;
    this.bits = bits;
  }

  /** Creates the filter of {@code ids} for a log with {@code digest}, and a {@code salt} byte. */
  static RecordFilter create(Digest digest, Collection<RecordId> ids, int salt) {
    int byteCount = Math.min(MAX_BYTES, MIN_BYTES + ids.size() * BITS_PER_RECORD / Byte.SIZE);
    RecordFilter filter = new RecordFilter(digest, salt, new byte[byteCount]);
    for (RecordId id : ids) {
      long hash = id.chain().computeSaltedHash(id.sequence(), salt);
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bit = filter.getBitIndex(hash, probe);
        filter.bits[bit / Byte.SIZE] |= (byte) (1 << (bit % Byte.SIZE));
      }
    }
    return filter;
  }

  /** Returns the sender's digest, without recent heads. */
  Digest getDigest() {
    return digest;
  }

  /** Returns an upper bound on the encoded size, with the message's header. */
  int getSize() {
    return bits.length + 16;
  }

  boolean mightContain(RecordId id) {
    long hash = id.chain().computeSaltedHash(id.sequence(), salt);
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bit = getBitIndex(hash, probe);
      if ((bits[bit / Byte.SIZE] & (1 << (bit % Byte.SIZE))) == 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(digest.count());
    writer.writeInt(digest.hash());
    writer.writeU8(salt);
    writer.writeBytes(bits);
  }

  private static RecordFilter decode(WireReader reader) {
    Digest digest = new Digest(reader.readVarint(), reader.readInt(), List.of());
    int salt = reader.readU8();
    int byteCount = reader.getRemaining();
    if (byteCount < MIN_BYTES || byteCount > MAX_BYTES) {
      throw new MalformedException("record filter has " + byteCount + " bytes");
    }
    return new RecordFilter(digest, salt, reader.readBytes(byteCount));
  }

  private int getBitIndex(long hash, int probe) {
    int value = (int) (hash >>> (probe * PROBE_BITS)) & ((1 << PROBE_BITS) - 1);
    return value % (bits.length * Byte.SIZE);
  }
}
