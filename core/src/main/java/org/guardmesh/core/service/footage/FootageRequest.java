package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * Asks a source for its {@link Backlog}, and to upload a period's clips with priority. The period
 * is empty if {@code startAgeUs} is less than {@code endAgeUs}.
 */
record FootageRequest(long startAgeUs, long endAgeUs) implements Message {
  static final MessageType<FootageRequest> TYPE =
      new MessageType<>(5, reader -> new FootageRequest(reader.readLong(), reader.readLong()));

  /** Returns whether the period overlaps the one between these ages. */
  boolean overlaps(long otherStartAgeUs, long otherEndAgeUs) {
    return startAgeUs >= endAgeUs && otherStartAgeUs >= endAgeUs && otherEndAgeUs <= startAgeUs;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeLong(startAgeUs);
    writer.writeLong(endAgeUs);
  }
}
