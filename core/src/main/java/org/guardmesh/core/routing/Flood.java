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
 */
record Flood(
    MessageType<Flood> type,
    int origin,
    int sequence,
    TrafficClass trafficClass,
    int remainingHops,
    int cost,
    Payload payload)
    implements Message {
  static final int HEADER_BYTES = 11;
  static final int MAX_COST = 0xffff;

  /** Decodes the floods that carry the types in one node's registry. */
  static final class Codec implements MessageType.Decoder<Flood> {
    final MessageType<Flood> type = new MessageType<>(17, this);
    private final PayloadRegistry<?> payloads;

    Codec(PayloadRegistry<?> payloads) {
      this.payloads = payloads;
    }

    @Override
    public Flood decode(WireReader reader) {
      return new Flood(
          type,
          reader.readU16(),
          reader.readInt(),
          PayloadRegistry.readTrafficClass(reader),
          reader.readU8(),
          reader.readU16(),
          payloads.readPayload(reader, Flooder.MAX_PAYLOAD_BYTES));
    }
  }

  long getKey() {
    return DuplicateFilter.toKey(origin, sequence);
  }

  /** Returns the copy to forward after receiving this one over a link of {@code linkCost}. */
  Flood advance(int linkCost) {
    int pathCost = Math.min(MAX_COST, cost + linkCost);
    return new Flood(type, origin, sequence, trafficClass, remainingHops - 1, pathCost, payload);
  }

  @Override
  public MessageType<?> getType() {
    return type;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(origin);
    writer.writeInt(sequence);
    writer.writeVarint(trafficClass.ordinal());
    writer.writeU8(remainingHops);
    writer.writeU16(cost);
    payload.encode(writer);
  }
}
