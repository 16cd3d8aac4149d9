package org.guardmesh.core.transport.message;

import java.nio.charset.StandardCharsets;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A source's statement about a stream. Its flooded copies give every node a gradient to the source.
 *
 * @param version increases with each announcement of the stream
 * @param label the talkgroup or the codec
 * @param precedence for voice, the floor claim's; 0 for video
 * @param isStarting whether the stream is so new that its first chunks are still of use
 * @param baseRank see {@link FlowRank}
 * @param refusal where the source withholds the stream for lack of airtime
 * @param isCommandBound whether the source sends the stream to command, or is about to
 * @param isCutOff whether the source has no path to push along, so that screens join the tree
 * @param intervalUs the longest time until the source's next announcement
 */
public record Announcement(
    long stream,
    int version,
    Phase phase,
    String label,
    int precedence,
    boolean isStarting,
    long baseRank,
    long intervalUs,
    Refusal refusal,
    boolean isCommandBound,
    boolean isCutOff)
    implements Message {
  public static final int MAX_LABEL_BYTES = 32;
  public static final int MAX_PRECEDENCE = (1 << 21) - 1;
  public static final long MAX_INTERVAL_US = 120_000_000;
  public static final MessageType<Announcement> TYPE = new MessageType<>(55, Announcement::decode);

  private static final long INTERVAL_UNIT_US = 100_000;

  /** What the source is doing. */
  public enum Phase {
    /** Data may follow shortly: a floor claim that is not yet granted. */
    PENDING,
    LIVE,
    ENDED
  }

  /** The viewers for which a stream has no airtime. */
  public enum Refusal {
    NONE,
    COMMAND,
    ALL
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
    Phase[] phases = Phase.values();
    long stream = reader.readUnsigned(StreamId.BYTES);
    int version = reader.readVarint(Integer.MAX_VALUE);
    int flags = reader.readVarint(3);
    return new Announcement(
        stream,
        version,
        phases[reader.readVarint(phases.length - 1)],
        reader.readString(MAX_LABEL_BYTES),
        reader.readVarint(MAX_PRECEDENCE),
        reader.readVarint(1) == 1,
        reader.readUnsigned(FlowRank.BYTES),
        readDurationUs(reader),
        Refusal.values()[reader.readVarint(Refusal.ALL.ordinal())],
        (flags & 1) != 0,
        (flags & 2) != 0);
  }

  private static long readDurationUs(WireReader reader) {
    return reader.readVarint((int) (MAX_INTERVAL_US / INTERVAL_UNIT_US)) * INTERVAL_UNIT_US;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeUnsigned(stream, StreamId.BYTES);
    writer.writeVarint(version);
    writer.writeVarint((isCommandBound ? 1 : 0) | (isCutOff ? 2 : 0));
    writer.writeVarint(phase.ordinal());
    writer.writeString(label);
    writer.writeVarint(precedence);
    writer.writeVarint(isStarting ? 1 : 0);
    writer.writeUnsigned(baseRank, FlowRank.BYTES);
    writer.writeVarint(intervalUs / INTERVAL_UNIT_US);
    writer.writeVarint(refusal.ordinal());
  }
}
