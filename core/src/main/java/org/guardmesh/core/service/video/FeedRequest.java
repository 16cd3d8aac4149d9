package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A viewer's request, which is routed to the source. A one-hop copy lets it stand for every viewer
 * that overhears it.
 *
 * @param source see {@link FeedId}
 * @param needsKeyframe whether the viewer cannot continue from the keyframes that it knows
 * @param needsAnnouncement whether the viewer knows no stream of the source
 * @param hasLostPicture whether the viewer has already shown the feed, unlike one that joins
 * @param isLeaving whether a viewer that was refused for lack of airtime has ended its watch
 * @param keySequence the newest keyframe that the viewer knows, or -1
 */
record FeedRequest(
    int source,
    boolean needsKeyframe,
    boolean needsAnnouncement,
    boolean hasLostPicture,
    boolean isLeaving,
    int keySequence)
    implements Message {
  static final MessageType<FeedRequest> TYPE = new MessageType<>(56, FeedRequest::decode);

  /** Returns a request for nothing but a reply. */
  static FeedRequest createProbe(int source) {
    return new FeedRequest(source, false, false, false, false, -1);
  }

  static FeedRequest createLeave(int source) {
    return new FeedRequest(source, false, false, false, true, -1);
  }

  boolean isProbe() {
    return !needsKeyframe && !needsAnnouncement && !isLeaving;
  }

  private static FeedRequest decode(WireReader reader) {
    int deviceId = reader.readU16();
    int flags = reader.readU8();
    return new FeedRequest(
        FeedId.create(deviceId, (flags & 16) != 0 ? reader.readU8() : 0),
        (flags & 1) != 0,
        (flags & 2) != 0,
        (flags & 4) != 0,
        (flags & 8) != 0,
        reader.readVarint(Integer.MAX_VALUE) - 1);
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(FeedId.getDeviceId(source));
    writer.writeU8(
        (needsKeyframe ? 1 : 0)
            | (needsAnnouncement ? 2 : 0)
            | (hasLostPicture ? 4 : 0)
            | (isLeaving ? 8 : 0)
            | (FeedId.isFixedCamera(source) ? 16 : 0));
    if (FeedId.isFixedCamera(source)) {
      writer.writeU8(FeedId.getCameraNumber(source));
    }
    writer.writeVarint(keySequence + 1L);
  }
}
