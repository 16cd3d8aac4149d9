package org.guardmesh.core.link;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * The periodic message that measures a link's loss and shares the sender's load.
 *
 * @param sequence counts the sender's beacons on this medium, modulo 256
 * @param intervalUs the mean time to the next beacon
 * @param sentAirtimeUnits the sender's time on air since boot, in {@link #AIRTIME_UNIT_US}, modulo
 *     65,536
 * @param isUnsettled whether the sender has just booted or moved, which outdates its links' history
 * @param changedShare the sender's input to its neighbors' {@link MovementDetector}
 */
public record Beacon(
    int sequence,
    int intervalUs,
    double utilization,
    int sentAirtimeUnits,
    boolean isUnsettled,
    double changedShare)
    implements Message {
  public static final int CODE = 1;
  public static final MessageType<Beacon> TYPE = new MessageType<>(CODE, Beacon::decode);

  static final int AIRTIME_UNIT_US = 64;
  private static final int INTERVAL_UNIT_US = 25_000;
  private static final int FULL_UTILIZATION = 0x7f;
  private static final int UNSETTLED_FLAG = 0x80;

  public static Beacon create(
      int sequence,
      long intervalUs,
      double utilization,
      long sentUs,
      boolean isUnsettled,
      double changedShare) {
    return new Beacon(
        sequence & 0xff,
        (int) intervalUs,
        utilization,
        (int) (sentUs / AIRTIME_UNIT_US) & 0xffff,
        isUnsettled,
        changedShare);
  }

  private static Beacon decode(WireReader reader) {
    int sequence = reader.readU8();
    int intervalUs = Math.max(1, reader.readU8()) * INTERVAL_UNIT_US;
    int state = reader.readU8();
    double utilization = (double) (state & FULL_UTILIZATION) / FULL_UTILIZATION;
    return new Beacon(
        sequence,
        intervalUs,
        utilization,
        reader.readU16(),
        (state & UNSETTLED_FLAG) != 0,
        reader.readU8() / 255.0);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(sequence);
    writer.writeU8((intervalUs + INTERVAL_UNIT_US - 1) / INTERVAL_UNIT_US);
    writer.writeU8(
        (int) Math.round(utilization * FULL_UTILIZATION) | (isUnsettled ? UNSETTLED_FLAG : 0));
    writer.writeU16(sentAirtimeUnits);
    writer.writeU8((int) Math.round(changedShare * 255));
  }
}
