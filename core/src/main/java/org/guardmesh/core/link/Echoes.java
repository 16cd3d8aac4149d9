package org.guardmesh.core.link;

import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * For some of the sender's neighbors, a lower bound on their clock minus the sender's. An echo
 * names one boot and derives from one of its timestamps, so it is also the answer to a challenge.
 */
public final class Echoes implements Message {
  public static final int CODE = 2;
  public static final MessageType<Echoes> TYPE = new MessageType<>(CODE, Echoes::decode);

  private static final int ENTRY_BYTES = 11;
  private static final int OFFSET_BYTES = 5;

  /** 39 bits of offset in units of 512 us span the 48-bit clock; the low bit is the request. */
  private static final int OFFSET_SHIFT = 9;

  /** Echoes must be sent within this time of their creation, for which they allow drift. */
  public static final long MAX_QUEUE_US = 500_000;

  /** The mean by which rounding and the safety margins lower an echo. */
  static final long MEAN_MARGIN_US =
      (1 << OFFSET_SHIFT) / 2
          + 2 * ClockBound.MAX_TIMESTAMP_LEAD_US
          + (MAX_QUEUE_US >> ClockBound.DRIFT_SHIFT);

  /** For each entry: device ID and boot tag, then offset and request flag. */
  private final long[] entries;

  /** Whether the requests among the entries ask for a reply ahead of the next beacon. */
  private final boolean isUrgent;

  private Echoes(long[] entries, boolean isUrgent) {
    this.isUrgent = isUrgent;
    this.entries = entries;
  }

  /** Creates the echoes for {@code targets}, and records that they were sent. */
  static Echoes create(List<Neighbor> targets, boolean isUrgent, long nowUs) {
    long[] entries = new long[2 * targets.size()];
    int size = 0;
    for (Neighbor target : targets) {
      long offsetUs =
          target.clock.getInboundOffsetUs(nowUs + MAX_QUEUE_US)
              - 2 * ClockBound.MAX_TIMESTAMP_LEAD_US;
      boolean isRequest = target.getHandshake().onEchoSent(offsetUs, target.isListed, nowUs);
      entries[size++] = getTarget(target.getId(), target.bootIdHigh);
      entries[size++] = (offsetUs >> OFFSET_SHIFT) << 1 | (isRequest ? 1 : 0);
    }
    return new Echoes(entries, isUrgent);
  }

  private static Echoes decode(WireReader reader) {
    boolean isUrgent = reader.readVarint(1) == 1;
    long[] entries = new long[2 * (reader.getRemaining() / ENTRY_BYTES)];
    for (int index = 0; index < entries.length; index += 2) {
      entries[index] = reader.readUnsigned(ENTRY_BYTES - OFFSET_BYTES);
      entries[index + 1] = reader.readUnsigned(OFFSET_BYTES);
    }
    return new Echoes(entries, isUrgent);
  }

  /** Passes the entry for this boot of {@code deviceId} to {@code sender}, or returns false. */
  boolean applyTo(Neighbor sender, int deviceId, long bootIdHigh, long timestampUs, long nowUs) {
    long target = getTarget(deviceId, bootIdHigh);
    for (int index = 0; index < entries.length; index += 2) {
      if (entries[index] == target) {
        long offsetModuloUs = (entries[index + 1] >> 1) << OFFSET_SHIFT;
        // Sign extension from 48 bits undoes the modulus.
        long ageUs = (nowUs - timestampUs - offsetModuloUs) << 16 >> 16;
        sender.onEcho(timestampUs, ageUs, (entries[index + 1] & 1) != 0, isUrgent, nowUs);
        return true;
      }
    }
    return false;
  }

  private static long getTarget(int deviceId, long bootIdHigh) {
    return (long) deviceId << 32 | bootIdHigh >>> 32;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(isUrgent ? 1 : 0);
    for (int index = 0; index < entries.length; index += 2) {
      writer.writeUnsigned(entries[index], ENTRY_BYTES - OFFSET_BYTES);
      writer.writeUnsigned(entries[index + 1], OFFSET_BYTES);
    }
  }
}
