package org.guardmesh.core.routing;

import java.util.Arrays;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A routed message on one hop.
 *
 * @param hopCount the hops taken before this one
 * @param detourWeight grows each time that a forwarder cannot use its best route
 * @param recentIds the last forwarders, which the packet does not visit again
 */
record Packet(
    MessageType<Packet> type,
    int origin,
    int sequence,
    int destination,
    TrafficClass trafficClass,
    int hopCount,
    int detourWeight,
    int[] recentIds,
    Payload payload)
    implements Message {
  static final int MAX_HOPS = 255;
  static final int MAX_RECENT_IDS = 24;
  static final int MAX_HEADER_BYTES = 13 + 2 * MAX_RECENT_IDS;

  /** Decodes the packets that carry the types in one node's registry. */
  static final class Codec implements MessageType.Decoder<Packet> {
    final MessageType<Packet> type;
    private final PayloadRegistry<?> payloads;

    Codec(int code, PayloadRegistry<?> payloads) {
      this.type = new MessageType<>(code, this);
      this.payloads = payloads;
    }

    @Override
    public Packet decode(WireReader reader) {
      return new Packet(
          type,
          reader.readU16(),
          reader.readInt(),
          reader.readU16(),
          PayloadRegistry.readTrafficClass(reader),
          reader.readU8(),
          reader.readU8(),
          readRecentIds(reader),
          payloads.readPayload(reader, Router.MAX_PAYLOAD_BYTES));
    }

    private static int[] readRecentIds(WireReader reader) {
      int[] ids = new int[reader.readVarint(MAX_RECENT_IDS)];
      for (int index = 0; index < ids.length; index++) {
        ids[index] = reader.readU16();
      }
      return ids;
    }
  }

  long getKey() {
    return DuplicateFilter.toKey(origin, sequence);
  }

  boolean isUpload() {
    return trafficClass.isUpload();
  }

  /**
   * Returns the key under which forwarders merge copies. It changes before {@code recentIds}
   * forgets a forwarder, so that a packet which returns after a long detour is not dropped as a
   * copy.
   */
  long getForwardingKey() {
    return getKey() | (long) (hopCount / MAX_RECENT_IDS) << (Long.SIZE - Byte.SIZE);
  }

  boolean hasVisited(int deviceId) {
    return Arrays.stream(recentIds).anyMatch(id -> id == deviceId);
  }

  /** Returns the packet as the receiver of {@code senderId}'s copy forwards it. */
  Packet advance(int senderId) {
    int from = recentIds.length == MAX_RECENT_IDS ? 1 : 0;
    int[] ids = Arrays.copyOfRange(recentIds, from, recentIds.length + 1);
    ids[ids.length - 1] = senderId;
    return new Packet(
        type,
        origin,
        sequence,
        destination,
        trafficClass,
        hopCount + 1,
        detourWeight,
        ids,
        payload);
  }

  Packet addDetour(int weight) {
    return new Packet(
        type,
        origin,
        sequence,
        destination,
        trafficClass,
        hopCount,
        detourWeight + weight,
        recentIds,
        payload);
  }

  /** Returns a new packet with the same payload and {@code hopCount}. */
  Packet redirect(int newOrigin, int newSequence, int newDestination) {
    return new Packet(
        type,
        newOrigin,
        newSequence,
        newDestination,
        trafficClass,
        hopCount,
        0,
        new int[0],
        payload);
  }

  Packet withType(MessageType<Packet> newType) {
    return new Packet(
        newType,
        origin,
        sequence,
        destination,
        trafficClass,
        hopCount,
        detourWeight,
        recentIds,
        payload);
  }

  /** Returns the packet as the payload of a flood of {@code floodedType}. */
  Packet toFlooded(MessageType<Packet> floodedType) {
    return new Packet(
        floodedType, origin, sequence, destination, trafficClass, hopCount, 0, new int[0], payload);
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
    writer.writeU16(destination);
    writer.writeVarint(trafficClass.ordinal());
    writer.writeU8(hopCount);
    writer.writeU8(detourWeight);
    writer.writeVarint(recentIds.length);
    for (int id : recentIds) {
      writer.writeU16(id);
    }
    payload.encode(writer);
  }
}
