package org.guardmesh.core.routing;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * A node's part in the backbone, sent in each beacon and once when it changes.
 *
 * @param isSparse whether the node has so few members around it that one loss can hide a flood
 * @param advertiserId the member that advertises the node in link state, or 0
 */
record BackboneStatus(boolean isBackbone, boolean isSparse, int advertiserId) implements Message {
  static final MessageType<BackboneStatus> TYPE = new MessageType<>(16, BackboneStatus::decode);
  static final BackboneStatus INITIAL = new BackboneStatus(false, false, 0);

  private static final int MEMBER_FLAG = 1;
  private static final int SPARSE_FLAG = 2;

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8((isBackbone ? MEMBER_FLAG : 0) | (isSparse ? SPARSE_FLAG : 0));
    if (!isBackbone) {
      writer.writeU16(advertiserId);
    }
  }

  private static BackboneStatus decode(WireReader reader) {
    int flags = reader.readU8();
    boolean isBackbone = (flags & MEMBER_FLAG) != 0;
    return new BackboneStatus(
        isBackbone, (flags & SPARSE_FLAG) != 0, isBackbone ? 0 : reader.readU16());
  }
}
