package org.guardmesh.core.service.alert.order;

import java.nio.ByteBuffer;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Keyring;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.routing.aggregation.BatchItem;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A guard's confirmation on its way to command. The signed payload is {@code order} and {@code
 * author}.
 *
 * @param expiryUs when forwarders drop this copy, which the guard's next attempt has replaced
 */
record OrderConfirmation(Signed signed, RecordId order, Identity author, long expiryUs)
    implements BatchItem<OrderConfirmation> {
  static final String PURPOSE = "order confirmation";

  private static final long LIFETIME_US = 10_000_000;

  /** Each hop takes at least one unit from the lifetime, which ends a loop of the gradient. */
  private static final long LIFETIME_UNIT_US = 40_000;

  /** The signer, the payload's length and the lifetime. */
  private static final int MAX_HEADER_BYTES = 5;

  static OrderConfirmation sign(Keyring keyring, RecordId order, Identity author, long nowUs) {
    WireWriter payload = new WireWriter();
    order.encode(payload);
    author.encode(payload);
    Signed signed = keyring.sign(PURPOSE, payload.toByteArray());
    return new OrderConfirmation(signed, order, author, nowUs + LIFETIME_US);
  }

  Recipient getRecipient() {
    return Recipient.of(signed.getSigner(), author);
  }

  /** Covers all that is verified, so that a forged copy cannot replace an authentic one. */
  @Override
  public Object getKey() {
    WireWriter writer = new WireWriter();
    signed.encode(writer);
    return ByteBuffer.wrap(writer.toByteArray());
  }

  @Override
  public OrderConfirmation merge(OrderConfirmation other) {
    return other.expiryUs > expiryUs ? other : this;
  }

  @Override
  public OrderConfirmation shiftClock(long offsetUs) {
    return new OrderConfirmation(signed, order, author, expiryUs + offsetUs);
  }

  @Override
  public boolean isExpiredAt(long timeUs) {
    return timeUs >= expiryUs;
  }

  @Override
  public int getMaxEncodedBytes() {
    return MAX_HEADER_BYTES + signed.getPayload().length + Signed.SIGNATURE_BYTES;
  }

  /** Writes a confirmation whose {@code expiryUs} is relative to the transmission. */
  void encode(WireWriter writer) {
    signed.encode(writer);
    writer.writeU8((int) ((expiryUs - 1) / LIFETIME_UNIT_US));
  }

  static OrderConfirmation decode(WireReader reader) {
    Signed signed = Signed.decode(reader);
    WireReader payload = new WireReader(signed.getPayload());
    RecordId order = RecordId.decode(payload);
    Identity author = Identity.decode(payload);
    if (payload.getRemaining() > 0) {
      throw new MalformedException(
          "confirmation has " + payload.getRemaining() + " bytes after its author");
    }
    return new OrderConfirmation(signed, order, author, reader.readU8() * LIFETIME_UNIT_US);
  }
}
