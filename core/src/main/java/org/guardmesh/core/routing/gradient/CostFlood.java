package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * One node's copy of the flood that builds the {@link FloodGradient}.
 *
 * @param tick command's counter when the flood started, which orders the floods
 * @param cost the sender's cost to command
 * @param source the device whose overdue data caused the flood
 * @param sequence the number of that data
 */
record CostFlood(int tick, int cost, int source, int sequence) implements Message {
  static final MessageType<CostFlood> TYPE =
      new MessageType<>(
          62,
          reader ->
              new CostFlood(
                  reader.readInt(),
                  reader.readU16(),
                  reader.readU16(),
                  reader.readVarint(Integer.MAX_VALUE)));

  CostFlood withCost(int newCost) {
    return new CostFlood(tick, newCost, source, sequence);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeInt(tick);
    writer.writeU16(cost);
    writer.writeU16(source);
    writer.writeVarint(sequence);
  }
}
