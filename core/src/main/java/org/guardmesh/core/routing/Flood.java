package org.guardmesh.core.routing;

import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * One copy of a flooded message.
 *
 * @param remainingHops how many more times the message may be forwarded
 * @param cost the sum of link costs from {@code origin} to the sender of this copy
 * @param isRelayed whether this copy has passed through a relay
 */
record Flood(
    MessageType<Flood> type,
    int origin,
    int sequence,
    TrafficClass trafficClass,
    int remainingHops,
    int cost,
    boolean isRelayed,
    Payload payload)
    implements Message {
  static final int CODE = 17;

  /** The code of a flood that only shares other datagrams; see {@link PiggybackFloods}. */
  static final int PIGGYBACK_CODE = 5;

  static final int HEADER_BYTES = 11;
  static final int MAX_COST = 0x7fff;

  /** The bit of the cost field that holds {@link #isRelayed}. */
  private static final int RELAYED_FLAG = 0x8000;

  /** Decodes the floods that carry the types in one node's registry. */
  static final class Codec implements MessageType.Decoder<Flood> {
    final MessageType<Flood> type;
    private final PayloadRegistry<?> payloads;

    Codec(int code, PayloadRegistry<?> payloads) {
      this.type = new MessageType<>(code, this);
      this.payloads = payloads;
    }

    @Override
    public Flood decode(WireReader reader) {
      int origin = reader.readU16();
      int sequence = reader.readInt();
      TrafficClass trafficClass = PayloadRegistry.readTrafficClass(reader);
      int remainingHops = reader.readU8();
      int costField = reader.readU16();
      return new Flood(
          type,
          origin,
          sequence,
          trafficClass,
          remainingHops,
          costField & MAX_COST,
          (costField & RELAYED_FLAG) != 0,
          payloads.readPayload(reader, Flooder.MAX_PAYLOAD_BYTES));
    }
  }

  boolean isPiggybacked() {
    return type.code() == PIGGYBACK_CODE;
  }

  long getKey() {
    return DuplicateFilter.toKey(origin, sequence);
  }

  /** Returns the copy to forward after receiving this one over a link of {@code linkCost}. */
  Flood advance(int linkCost) {
    int pathCost = Math.min(MAX_COST, cost + linkCost);
    return new Flood(
        type, origin, sequence, trafficClass, remainingHops - 1, pathCost, isRelayed, payload);
  }

  Flood toRelayed() {
    return new Flood(type, origin, sequence, trafficClass, remainingHops, cost, true, payload);
  }

  @Override
  public MessageType<?> getType() {
    return type;
  }

  @Override
  public int getContentCode() {
    return payload.getContentCode();
  }

  @Override
  public String getPurpose() {
    return Message.super.getPurpose() + "/" + payload.getPurpose();
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(origin);
    writer.writeInt(sequence);
    writer.writeVarint(trafficClass.ordinal());
    writer.writeU8(remainingHops);
    writer.writeU16(cost | (isRelayed ? RELAYED_FLAG : 0));
    payload.encode(writer);
  }
}
