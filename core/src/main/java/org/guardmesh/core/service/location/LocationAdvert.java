package org.guardmesh.core.service.location;

import org.guardmesh.core.platform.Position;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Where the sender of a beacon believes that it is.
 *
 * @param depth for an anchor, the number of other anchors on which that belief rests in turn
 * @param position null for the sender's post
 */
record LocationAdvert(int depth, @Nullable Position position, int radiusM) implements Message {
  static final MessageType<LocationAdvert> TYPE = new MessageType<>(120, LocationAdvert::decode);

  /** The depth of a device whose position is only an estimate. */
  static final int NO_ANCHOR = 7;

  /** A guard at a post stays about this close to it. */
  private static final int POST_RADIUS_M = 3;

  private static final int DEPTH_MASK = 7;
  private static final int POSITION_FLAG = 8;
  private static final int LEVEL_FLAG = 16;

  static LocationAdvert createAtPost(int depth) {
    return new LocationAdvert(depth, null, POST_RADIUS_M);
  }

  boolean isAnchor() {
    return depth < NO_ANCHOR;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    boolean hasLevel = position != null && position.level() != 0;
    writer.writeU8(depth | (position == null ? 0 : POSITION_FLAG) | (hasLevel ? LEVEL_FLAG : 0));
    if (position != null) {
      PointCodec.writePoint(writer, position, hasLevel);
      writer.writeVarint(radiusM);
    }
  }

  private static LocationAdvert decode(WireReader reader) {
    int flags = reader.readU8();
    return (flags & POSITION_FLAG) == 0
        ? createAtPost(flags & DEPTH_MASK)
        : new LocationAdvert(
            flags & DEPTH_MASK,
            PointCodec.readPoint(reader, (flags & LEVEL_FLAG) != 0),
            reader.readVarint(ReportedPosition.MAX_RADIUS_M));
  }
}
