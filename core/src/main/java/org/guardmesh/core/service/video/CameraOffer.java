package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A screen's LAN broadcast of one of its fixed cameras. It lapses unless it is repeated. */
record CameraOffer(int number, String name, String error) implements Message {
  static final MessageType<CameraOffer> TYPE =
      new MessageType<>(
          71,
          reader ->
              new CameraOffer(
                  reader.readVarint(FeedId.MAX_CAMERA_NUMBER - 1) + 1,
                  reader.readString(FixedCameraApi.MAX_NAME_BYTES),
                  reader.readString(FixedCameraApi.MAX_ERROR_BYTES)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeVarint(number - 1L);
    writer.writeString(name);
    writer.writeString(error);
  }
}
