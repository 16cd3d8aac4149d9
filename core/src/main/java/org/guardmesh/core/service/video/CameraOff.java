package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** The flooded answer to a {@link FeedQuery} from a device whose camera is off. */
record CameraOff() implements Message {
  static final MessageType<CameraOff> TYPE = new MessageType<>(57, reader -> new CameraOff());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {}
}
