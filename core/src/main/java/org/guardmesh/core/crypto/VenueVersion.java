package org.guardmesh.core.crypto;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** The number of updates that the sender has. */
public record VenueVersion(int version) implements Message {
  public static final MessageType<VenueVersion> TYPE = new MessageType<>(81, VenueVersion::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(version);
  }

  private static VenueVersion decode(WireReader reader) {
    return new VenueVersion(reader.readVarint(Integer.MAX_VALUE));
  }
}
