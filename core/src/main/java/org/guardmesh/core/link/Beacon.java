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
 */
public record Beacon(int sequence, int intervalUs, double utilization, int sentAirtimeUnits)
    implements Message {
  public static final int CODE = 1;
  public static final MessageType<Beacon> TYPE = new MessageType<>(CODE, Beacon::decode);

  static final int AIRTIME_UNIT_US = 64;
  private static final int INTERVAL_UNIT_US = 25_000;

  public static Beacon create(int sequence, long intervalUs, double utilization, long sentUs) {
    return new Beacon(
        sequence & 0xff, (int) intervalUs, utilization, (int) (sentUs / AIRTIME_UNIT_US) & 0xffff);
  }

  private static Beacon decode(WireReader reader) {
    return new Beacon(
        reader.readU8(),
        Math.max(1, reader.readU8()) * INTERVAL_UNIT_US,
        reader.readU8() / 255.0,
        reader.readU16());
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(sequence);
    writer.writeU8((intervalUs + INTERVAL_UNIT_US - 1) / INTERVAL_UNIT_US);
    writer.writeU8((int) Math.round(utilization * 255));
    writer.writeU16(sentAirtimeUnits);
  }
}
