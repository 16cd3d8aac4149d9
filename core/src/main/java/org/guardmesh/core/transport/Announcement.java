package org.guardmesh.core.transport;

import java.nio.charset.StandardCharsets;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A source's flooded statement about a stream. Its copies give every node a gradient to the source.
 *
 * @param version increases with each announcement of the stream
 * @param label the talkgroup or the codec
 * @param rank for voice, the claim's precedence; 0 for video
 * @param isStarting whether the stream is so new that its first chunks are still of use
 */
public record Announcement(
    long stream, int version, State state, String label, int rank, boolean isStarting)
    implements Message {
  public static final int MAX_LABEL_BYTES = 32;
  static final MessageType<Announcement> TYPE = new MessageType<>(55, Announcement::decode);

  /** What the source is doing. */
  public enum State {
    /** Data may follow shortly: a floor claim that is not yet granted. */
    PENDING,
    LIVE,
    /** The camera is on, but its neighborhood has no airtime for it. */
    SUSPENDED,
    ENDED
  }

  /** Refuses a {@code label} that does not fit an announcement, naming it as {@code field}. */
  public static void checkLabel(String field, String label) throws RefusedException {
    int length = label.getBytes(StandardCharsets.UTF_8).length;
    if (length == 0 || length > MAX_LABEL_BYTES) {
      throw new RefusedException(
          "invalid", field + " has " + length + " bytes; it must have 1 to " + MAX_LABEL_BYTES);
    }
  }

  private static Announcement decode(WireReader reader) {
    State[] states = State.values();
    return new Announcement(
        reader.readUnsigned(StreamId.BYTES),
        reader.readVarint(Integer.MAX_VALUE),
        states[reader.readVarint(states.length - 1)],
        reader.readString(MAX_LABEL_BYTES),
        reader.readVarint(127),
        reader.readVarint(1) == 1);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(version);
    writer.writeVarint(state.ordinal());
    writer.writeString(label);
    writer.writeVarint(rank);
    writer.writeVarint(isStarting ? 1 : 0);
  }
}
