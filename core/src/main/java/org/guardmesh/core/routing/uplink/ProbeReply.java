package org.guardmesh.core.routing.uplink;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A relay's answer to a {@link Probe}, which says whether the relay hears a screen.
 *
 * @param siteId the lowest screen that the relay hears, or 0 if it hears all or none
 */
record ProbeReply(int sequence, boolean reachesCommand, boolean holdsVideo, int siteId)
    implements Message {
  /**
   * How long both ends send no video after a reply with {@code holdsVideo}, as alerts are overdue.
   */
  static final long VIDEO_HOLD_US = 1_500_000;

  static final MessageType<ProbeReply> TYPE =
      new MessageType<>(
          73,
          reader ->
              new ProbeReply(
                  reader.readU16(),
                  reader.readU8() != 0,
                  reader.readU8() != 0,
                  reader.getRemaining() == 0 ? 0 : reader.readU16()));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(sequence);
    writer.writeU8(reachesCommand ? 1 : 0);
    writer.writeU8(holdsVideo ? 1 : 0);
    if (siteId != 0) {
      writer.writeU16(siteId);
    }
  }
}
