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

  /** The low bit of an offset's bytes is the request. */
  private static final int OFFSET_BITS = Byte.SIZE * OFFSET_BYTES - 1;

  /** The unit and the safety margin of an offset. */
  enum Precision {
    /** Units of 512 us span the 48-bit clock. */
    COARSE(9, 2 * ClockBound.MAX_TIMESTAMP_LEAD_US),

    /** For paths of many hops, whose errors add up. Units of 64 us span 407 days. */
    FINE(6, ClockBound.MAX_TIMESTAMP_LEAD_US);

    private final int shift;
    private final long marginUs;

    Precision(int shift, long marginUs) {
      this.shift = shift;
      this.marginUs = marginUs;
    }

    /** Returns the mean by which rounding and the safety margins lower an echo. */
    long getMeanErrorUs() {
      return (1 << shift) / 2 + marginUs + (MAX_QUEUE_US >> ClockBound.DRIFT_SHIFT);
    }
  }

  /** Echoes must be sent within this time of their creation, for which they allow drift. */
  public static final long MAX_QUEUE_US = 500_000;

  /** For each entry: device ID and boot tag, then offset and request flag. */
  private final long[] entries;

  /** Whether the requests among the entries ask for a reply ahead of the next beacon. */
  private final boolean isUrgent;

  private final Precision precision;

  private Echoes(long[] entries, boolean isUrgent, Precision precision) {
    this.precision = precision;
    this.isUrgent = isUrgent;
    this.entries = entries;
  }

  /** Creates the echoes for {@code targets}, and records that they were sent. */
  static Echoes create(List<Neighbor> targets, boolean isUrgent, Precision precision, long nowUs) {
    long[] entries = new long[2 * targets.size()];
    int size = 0;
    for (Neighbor target : targets) {
      long offsetUs = target.clock.getInboundOffsetUs(nowUs + MAX_QUEUE_US) - precision.marginUs;
      boolean isRequest = target.getHandshake().onEchoSent(offsetUs, target.isListed, nowUs);
      entries[size++] = getTarget(target.getId(), target.bootIdHigh);
      entries[size++] = (offsetUs >> precision.shift) << 1 | (isRequest ? 1 : 0);
    }
    return new Echoes(entries, isUrgent, precision);
  }

  private static Echoes decode(WireReader reader) {
    int flags = reader.readVarint(3);
    long[] entries = new long[2 * (reader.getRemaining() / ENTRY_BYTES)];
    for (int index = 0; index < entries.length; index += 2) {
      entries[index] = reader.readUnsigned(ENTRY_BYTES - OFFSET_BYTES);
      entries[index + 1] = reader.readUnsigned(OFFSET_BYTES);
    }
    return new Echoes(entries, (flags & 1) != 0, Precision.values()[flags >> 1]);
  }

  /** Passes the entry for this boot of {@code deviceId} to {@code sender}, or returns false. */
  boolean applyTo(Neighbor sender, int deviceId, long bootIdHigh, long timestampUs, long nowUs) {
    long target = getTarget(deviceId, bootIdHigh);
    for (int index = 0; index < entries.length; index += 2) {
      if (entries[index] == target) {
        long offsetModuloUs = (entries[index + 1] >> 1) << precision.shift;
        int unusedBits = Long.SIZE - OFFSET_BITS - precision.shift;
        // Sign extension undoes the modulus.
        long ageUs = (nowUs - timestampUs - offsetModuloUs) << unusedBits >> unusedBits;
        sender.clock.setEchoPrecision(precision);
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
    writer.writeU8(precision.ordinal() << 1 | (isUrgent ? 1 : 0));
    for (int index = 0; index < entries.length; index += 2) {
      writer.writeUnsigned(entries[index], ENTRY_BYTES - OFFSET_BYTES);
      writer.writeUnsigned(entries[index + 1], OFFSET_BYTES);
    }
  }
}
