package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * A viewer's flooded request to a source. One query stands for every viewer that overhears it.
 *
 * @param needsKeyframe whether the viewer cannot continue from the keyframes that it knows
 * @param needsGradient whether the viewer has no working path, so the source should announce itself
 * @param keySequence the newest keyframe that the viewer knows, or -1
 */
record FeedQuery(int source, boolean needsKeyframe, boolean needsGradient, int keySequence)
    implements Message {
  static final MessageType<FeedQuery> TYPE =
      new MessageType<>(
          56,
          reader -> {
            int source = reader.readU16();
            int flags = reader.readU8();
            return new FeedQuery(
                source,
                (flags & 1) != 0,
                (flags & 2) != 0,
                reader.readVarint(Integer.MAX_VALUE) - 1);
          });

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU16(source);
    writer.writeU8((needsKeyframe ? 1 : 0) | (needsGradient ? 2 : 0));
    writer.writeVarint(keySequence + 1L);
  }
}
