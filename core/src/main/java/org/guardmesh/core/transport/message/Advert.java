package org.guardmesh.core.transport.message;

import java.util.function.IntPredicate;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * What a node tells its neighbors about its position in one stream. Every symbol carries one, so
 * all overhearers have a fresh gradient and know who can repair what.
 *
 * @param cost the sender's path cost from a talker, or its depth in a feed's tree
 * @param parent the device that the sender subscribes to, or 0
 * @param isServing whether the sender has a lease that needs no renewal
 * @param isForwarding whether the sender has a lease, even one that needs renewal
 * @param isLive whether the sender is the source or has lately received new chunks
 * @param newestSequence the sender's newest complete base chunk, or -1
 * @param heldMask bit i is set if the sender holds base chunk {@code newestSequence - 1 - i}
 * @param keySequence the first chunk of a keyframe that a new viewer can start from, or -1
 * @param keyLifetimeUs how much longer that keyframe is of use
 */
public record Advert(
    long stream,
    int cost,
    int parent,
    boolean isServing,
    boolean isForwarding,
    boolean isLive,
    int newestSequence,
    int heldMask,
    int keySequence,
    long keyLifetimeUs) {
  /**
   * The exclusive limit of a chunk's sequence, so a message that names an existing chunk is bounded
   * at {@code MAX_SEQUENCE - 1}. {@link Join} and {@link Solicit} can name the successor of the
   * newest chunk, so they are bounded at {@code MAX_SEQUENCE}.
   */
  public static final int MAX_SEQUENCE = 1 << 27;

  private static final int LIFETIME_UNIT_US = 8_000;

  static Advert decode(WireReader reader) {
    long stream = reader.readUnsigned(StreamId.BYTES);
    int cost = reader.readU16();
    int parent = reader.readU16();
    int flags = reader.readVarint(7);
    return new Advert(
        stream,
        cost,
        parent,
        (flags & 4) != 0,
        (flags & 1) != 0,
        (flags & 2) != 0,
        reader.readVarint(MAX_SEQUENCE) - 1,
        reader.readInt(),
        reader.readVarint(MAX_SEQUENCE) - 1,
        (long) reader.readU8() * LIFETIME_UNIT_US);
  }

  void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeU16(cost);
    writer.writeU16(parent);
    writer.writeVarint((isForwarding ? 1 : 0) | (isLive ? 2 : 0) | (isServing ? 4 : 0));
    writer.writeVarint(newestSequence + 1L);
    writer.writeInt(heldMask);
    writer.writeVarint(keySequence + 1L);
    writer.writeU8((int) (keyLifetimeUs / LIFETIME_UNIT_US));
  }

  /**
   * Returns this advert without the chunks that {@code isQueued}, which a neighbor would request
   * just before they are sent anyway.
   */
  public Advert omitChunks(IntPredicate isQueued) {
    long heldBits = newestSequence < 0 ? 0 : Integer.toUnsignedLong(heldMask) << 1 | 1;
    for (int distance = 0; heldBits >>> distance != 0; distance++) {
      if (isQueued.test(newestSequence - distance)) {
        heldBits &= ~(1L << distance);
      }
    }
    int omittedCount = Long.numberOfTrailingZeros(heldBits);
    return new Advert(
        stream,
        cost,
        parent,
        isServing,
        isForwarding,
        isLive,
        heldBits == 0 ? -1 : newestSequence - omittedCount,
        (int) (heldBits >>> (omittedCount + 1)),
        keySequence,
        keyLifetimeUs);
  }

  /** Returns whether the sender holds base chunk {@code sequence}; past the mask, it may. */
  public boolean holds(int sequence) {
    int distance = newestSequence - sequence;
    return distance == 0
        || (distance > Integer.SIZE && keySequence >= 0 && sequence >= keySequence)
        || (distance > 0 && distance <= Integer.SIZE && (heldMask >>> (distance - 1) & 1) != 0);
  }
}
