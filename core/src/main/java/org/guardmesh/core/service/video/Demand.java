package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Command's routed statement to one source, for all screens. It lapses unless it is renewed.
 *
 * @param isPushed whether the source is to send its feed to command
 */
record Demand(boolean isPushed, boolean isPinned) implements Message {
  static final long RENEWAL_INTERVAL_US = 2_000_000;

  /** Outlasts two lost renewals. */
  static final long LIFETIME_US = 7_000_000;

  static final Demand NONE = new Demand(false, false);
  static final MessageType<Demand> TYPE =
      new MessageType<>(
          59, reader -> new Demand(reader.readVarint(1) == 1, reader.readVarint(1) == 1));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(isPushed ? 1 : 0);
    writer.writeVarint(isPinned ? 1 : 0);
  }
}
