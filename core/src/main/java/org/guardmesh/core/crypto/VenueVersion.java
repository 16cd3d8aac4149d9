package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The number of updates that the sender has. With {@code isRequest}, it asks for the next ones. */
public record VenueVersion(int version, boolean isRequest) implements Message {
  public static final MessageType<VenueVersion> TYPE = new MessageType<>(81, VenueVersion::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(2L * version + (isRequest ? 1 : 0));
  }

  private static VenueVersion decode(WireReader reader) {
    int value = reader.readVarint(Integer.MAX_VALUE);
    return new VenueVersion(value / 2, value % 2 == 1);
  }
}
