package org.guardmesh.core.service.footage;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * What a recorder announces about itself.
 *
 * @param freeMib the disk space that the recording can still use
 */
public record RecorderStatus(State state, int freeMib) implements Message {
  static final MessageType<RecorderStatus> TYPE =
      new MessageType<>(
          104,
          reader ->
              new RecorderStatus(
                  State.values()[reader.readVarint(State.values().length - 1)],
                  reader.readVarint(Integer.MAX_VALUE)));

  /** Whether a recorder stores what it receives. The ordinal is the wire code. */
  public enum State {
    RECORDING,
    DISK_FULL,
    /** Writes fail for another cause, or are too slow. */
    DISK_ERROR,
    /** The recorder was shut down, or its announcements have stopped. */
    OFFLINE
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(state.ordinal());
    writer.writeVarint(freeMib);
  }
}
