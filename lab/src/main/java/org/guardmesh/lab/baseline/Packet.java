package org.guardmesh.lab.baseline;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** One datagram. It is immutable once decoded, because all its receivers share it. */
record Packet(int sender, List<Part> parts) {
  private static final int HELLO = 1;
  private static final int TOPOLOGY_CONTROL = 2;
  private static final int ORIGINATOR = 3;
  private static final int DATA = 4;
  private static final int JOIN_QUERY = 5;
  private static final int REPAIR_REQUEST = 6;
  private static final int STREAM_DATA = 7;
  private static final int JOIN_REPLY = 8;
  private static final int KEYFRAME_REQUEST = 9;

  /** A message in a packet. */
  sealed interface Part {
    void encode(WireWriter writer);
  }

  /**
   * A neighbor discovery message. Each set contains the next.
   *
   * @param heard the neighbors whose link to the sender is good enough
   * @param symmetric those that also hear the sender
   * @param relays the sender's multipoint relays
   */
  record Hello(int sequence, BitSet heard, BitSet symmetric, BitSet relays) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(HELLO);
      writer.writeU16(sequence);
      writeIds(writer, relays.stream().toArray());
      writeIds(writer, symmetric.stream().filter(id -> !relays.get(id)).toArray());
      writeIds(writer, heard.stream().filter(id -> !symmetric.get(id)).toArray());
    }

    private static Hello decode(WireReader reader) {
      int sequence = reader.readU16();
      BitSet relays = readUnion(reader, new BitSet());
      BitSet symmetric = readUnion(reader, relays);
      return new Hello(sequence, readUnion(reader, symmetric), symmetric, relays);
    }

    private static BitSet readUnion(WireReader reader, BitSet subset) {
      BitSet union = (BitSet) subset.clone();
      Arrays.stream(readIds(reader)).forEach(union::set);
      return union;
    }
  }

  /** OLSR's advertisement of the neighbors that selected {@code origin} as a relay. */
  record TopologyControl(int origin, int sequence, int[] selectors) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(TOPOLOGY_CONTROL);
      writer.writeU16(origin);
      writer.writeU16(sequence);
      writeIds(writer, selectors);
    }
  }

  /** BATMAN's announcement of {@code origin}, with the sender's path cost to it. */
  record Originator(int origin, int sequence, int cost) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(ORIGINATOR);
      writer.writeU16(origin);
      writer.writeU16(sequence);
      writer.writeU16(cost);
    }
  }

  /**
   * An application message.
   *
   * @param flow the origin's device ID in the high half, and a random number for its boot
   * @param destination a device ID, or {@link #EVERYONE}
   */
  record Data(int flow, int sequence, int destination, int hopCount, Port port, byte[] body)
      implements Part {
    static final int EVERYONE = 0;
    static final int MAX_HOP_COUNT = 255;

    int getOrigin() {
      return Packet.getOrigin(flow);
    }

    Data addHop() {
      return new Data(flow, sequence, destination, hopCount + 1, port, body);
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(DATA);
      writer.writeInt(flow);
      writer.writeVarint(sequence);
      writer.writeU16(destination);
      writer.writeU8(hopCount);
      writer.writeU8(port.ordinal());
      writer.writeVarint(body.length);
      writer.writeBytes(body);
    }
  }

  /**
   * ODMRP's announcement of a stream.
   *
   * @param stream the source's device ID in the high half, and a counter
   * @param cost the cost of the sender's path from the source
   * @param childCount the neighbors that receive the stream from the sender
   */
  record JoinQuery(int stream, int round, int cost, int childCount, String groupName)
      implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(JOIN_QUERY);
      writer.writeInt(stream);
      writer.writeVarint(round);
      writer.writeU16(cost);
      writer.writeU8(childCount);
      writer.writeString(groupName);
    }
  }

  /** Asks a neighbor to repeat the packets that it has of {@code missingSequences}. */
  record RepairRequest(int stream, int[] missingSequences) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(REPAIR_REQUEST);
      writer.writeInt(stream);
      writer.writeU8(missingSequences.length);
      Arrays.stream(missingSequences).forEach(writer::writeVarint);
    }

    private static RepairRequest decode(WireReader reader) {
      int stream = reader.readInt();
      int[] sequences = new int[reader.readU8()];
      Arrays.setAll(sequences, unused -> reader.readVarint(Integer.MAX_VALUE));
      return new RepairRequest(stream, sequences);
    }
  }

  /**
   * Asks an upstream neighbor to forward a stream from {@code nextSequence}, or withdraws that
   * request.
   */
  record JoinReply(int stream, boolean isJoining, int nextSequence) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(JOIN_REPLY);
      writer.writeInt(stream);
      writer.writeU8(isJoining ? 1 : 0);
      writer.writeVarint(nextSequence);
    }
  }

  /**
   * A multicast message.
   *
   * @param followerCount the further messages of its frame
   * @param isAfterLoss whether the sender has stopped repairing the earlier messages
   */
  record StreamData(
      int stream,
      int sequence,
      int followerCount,
      boolean isRepair,
      boolean isAfterLoss,
      Port port,
      byte[] body)
      implements Part {
    StreamData toRepair() {
      return new StreamData(stream, sequence, followerCount, true, isAfterLoss, port, body);
    }

    StreamData toForwarded(boolean isNowAfterLoss) {
      return new StreamData(stream, sequence, followerCount, false, isNowAfterLoss, port, body);
    }

    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(STREAM_DATA);
      writer.writeInt(stream);
      writer.writeVarint(sequence);
      writer.writeU8(followerCount);
      writer.writeU8(isRepair ? 1 : 0);
      writer.writeU8(isAfterLoss ? 1 : 0);
      writer.writeU8(port.ordinal());
      writer.writeVarint(body.length);
      writer.writeBytes(body);
    }
  }

  /** Travels up a stream's forwarders after one of them has given up a repair. */
  record KeyframeRequest(int stream) implements Part {
    @Override
    public void encode(WireWriter writer) {
      writer.writeU8(KEYFRAME_REQUEST);
      writer.writeInt(stream);
    }
  }

  /** The application that a {@link Data} message is for. */
  enum Port {
    ALERT(AccessClass.VO),
    VOICE(AccessClass.VO),
    PING(AccessClass.VI),
    SUBSCRIPTION(AccessClass.VI),
    KEYFRAME_REQUEST(AccessClass.VI),
    VIDEO(AccessClass.BE);

    private static final List<Port> VALUES = List.of(values());

    final AccessClass accessClass;

    Port(AccessClass accessClass) {
      this.accessClass = accessClass;
    }
  }

  /** Returns the device ID in a flow's or a stream's identifier. */
  static int getOrigin(int identifier) {
    return identifier >>> 16;
  }

  static Packet decode(Datagram datagram) {
    if (datagram.getDecoded() instanceof Packet cached) {
      return cached;
    }
    WireReader reader = new WireReader(datagram.getBytes());
    Packet packet = new Packet(reader.readU16(), new ArrayList<>());
    while (reader.getRemaining() > 0) {
      packet.parts.add(decodePart(reader));
    }
    datagram.setDecoded(packet);
    return packet;
  }

  private static Part decodePart(WireReader reader) {
    int type = reader.readU8();
    return switch (type) {
      case HELLO -> Hello.decode(reader);
      case TOPOLOGY_CONTROL ->
          new TopologyControl(reader.readU16(), reader.readU16(), readIds(reader));
      case ORIGINATOR -> new Originator(reader.readU16(), reader.readU16(), reader.readU16());
      case DATA ->
          new Data(
              reader.readInt(),
              reader.readVarint(Integer.MAX_VALUE),
              reader.readU16(),
              reader.readU8(),
              Port.VALUES.get(reader.readU8()),
              reader.readBytes(reader.readVarint(Host.MAX_DATAGRAM_BYTES)));
      case JOIN_QUERY ->
          new JoinQuery(
              reader.readInt(),
              reader.readVarint(Integer.MAX_VALUE),
              reader.readU16(),
              reader.readU8(),
              reader.readString(Host.MAX_DATAGRAM_BYTES));
      case JOIN_REPLY ->
          new JoinReply(
              reader.readInt(), reader.readU8() == 1, reader.readVarint(Integer.MAX_VALUE));
      case KEYFRAME_REQUEST -> new KeyframeRequest(reader.readInt());
      case REPAIR_REQUEST -> RepairRequest.decode(reader);
      case STREAM_DATA ->
          new StreamData(
              reader.readInt(),
              reader.readVarint(Integer.MAX_VALUE),
              reader.readU8(),
              reader.readU8() == 1,
              reader.readU8() == 1,
              Port.VALUES.get(reader.readU8()),
              reader.readBytes(reader.readVarint(Host.MAX_DATAGRAM_BYTES)));
      default -> throw new MalformedException("unknown baseline message type " + type);
    };
  }

  private static void writeIds(WireWriter writer, int[] ids) {
    writer.writeVarint(ids.length);
    for (int id : ids) {
      writer.writeU16(id);
    }
  }

  private static int[] readIds(WireReader reader) {
    int[] ids = new int[reader.readVarint(Host.MAX_DATAGRAM_BYTES)];
    Arrays.setAll(ids, unused -> reader.readU16());
    return ids;
  }
}
