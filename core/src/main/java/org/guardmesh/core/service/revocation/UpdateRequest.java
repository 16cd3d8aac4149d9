package org.guardmesh.core.service.revocation;

import java.util.Collection;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks a neighbor for the venue updates after {@code version}.
 *
 * @param heldMask bit N is set if the sender already holds the update {@code version + N}
 */
record UpdateRequest(int version, long heldMask) implements Message {
  static final MessageType<UpdateRequest> TYPE =
      new MessageType<>(
          82, reader -> new UpdateRequest(reader.readVarint(Integer.MAX_VALUE), reader.readLong()));

  static UpdateRequest create(int version, Collection<Integer> heldIndexes) {
    long heldMask = 0;
    for (int index : heldIndexes) {
      heldMask |= toBit(index - version);
    }
    return new UpdateRequest(version, heldMask);
  }

  boolean isHeld(VenueUpdate update) {
    return (heldMask & toBit(update.getIndex() - version)) != 0;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(version);
    writer.writeLong(heldMask);
  }

  private static long toBit(int offset) {
    return offset >= 0 && offset < Long.SIZE ? 1L << offset : 0;
  }
}
