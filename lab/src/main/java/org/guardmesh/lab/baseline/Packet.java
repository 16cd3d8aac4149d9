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
      return flow >>> 16;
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

  /** The application that a {@link Data} message is for. */
  enum Port {
    ALERT(AccessClass.VO),
    VOICE(AccessClass.VO),
    PING(AccessClass.VI),
    SUBSCRIPTION(AccessClass.VI),
    VIDEO(AccessClass.BE);

    private static final List<Port> VALUES = List.of(values());

    final AccessClass accessClass;

    Port(AccessClass accessClass) {
      this.accessClass = accessClass;
    }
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
