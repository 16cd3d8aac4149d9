package org.guardmesh.core.routing.gradient;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A node's costs to command, in a beacon or passing a round on.
 *
 * @param sequence the newest tick of command's shared counter that reached the sender over the mesh
 * @param round the round that the sender has joined; see {@link RoundWave}
 * @param nextHopId the neighbor from which {@code meshCost} derives, or 0. That neighbor ignores
 *     the cost (split horizon)
 * @param loadedCost the mesh cost with each link weighted by its sender's load
 * @param uplinkAgeUs how long ago a guard last vouched for its own uplink, as far as the sender
 *     knows
 * @param site the origin of {@code sequence}
 */
record GradientAdvert(
    int sequence,
    long round,
    boolean isInBeacon,
    int meshCost,
    int nextHopId,
    int loadedCost,
    int uplinkCost,
    long uplinkAgeUs,
    int anypathCost,
    double headroom,
    double level,
    Site site)
    implements Message {
  /** The last round that the encoding holds. Only a faulty device reaches it. */
  static final long MAX_ROUND = Long.MAX_VALUE >> 1;

  private static final long AGE_UNIT_US = 20_000;
  private static final double HEADROOM_SCALE = 200;
  private static final double LEVEL_SCALE = 16;
  static final MessageType<GradientAdvert> TYPE = new MessageType<>(48, GradientAdvert::decode);

  private static GradientAdvert decode(WireReader reader) {
    int sequence = reader.readInt();
    long bits = reader.readVarint();
    return new GradientAdvert(
        sequence,
        bits >> 1,
        (bits & 1) != 0,
        reader.readU16(),
        reader.readU16(),
        reader.readU16(),
        reader.readU16(),
        reader.readU8() * AGE_UNIT_US,
        reader.readU16(),
        (byte) reader.readU8() / HEADROOM_SCALE,
        reader.readU8() / LEVEL_SCALE,
        Site.decode(reader));
  }

  /** Returns a copy whose mesh and loaded costs are higher by {@code increase}. */
  GradientAdvert raise(int increase) {
    int limit = CommandGradient.NO_PATH - 1;
    return new GradientAdvert(
        sequence,
        round,
        isInBeacon,
        Math.min(limit, meshCost + increase),
        nextHopId,
        Math.min(limit, loadedCost + increase),
        uplinkCost,
        uplinkAgeUs,
        anypathCost,
        headroom,
        level,
        site);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeInt(sequence);
    writer.writeVarint(round << 1 | (isInBeacon ? 1 : 0));
    writer.writeU16(meshCost);
    writer.writeU16(nextHopId);
    writer.writeU16(loadedCost);
    writer.writeU16(uplinkCost);
    writer.writeU8((int) Math.min(255, uplinkAgeUs / AGE_UNIT_US + 1));
    writer.writeU16(anypathCost);
    writer.writeU8((int) Math.round(Math.max(-0.6, headroom) * HEADROOM_SCALE));
    writer.writeU8((int) Math.round(level * LEVEL_SCALE));
    site.encode(writer);
  }
}
