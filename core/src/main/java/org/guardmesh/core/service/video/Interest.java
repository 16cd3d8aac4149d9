package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A screen's LAN broadcast of the {@code sources} that it watches, ascending. */
record Interest(int[] sources, @Nullable PinList pins) implements Message {
  static final MessageType<Interest> TYPE =
      new MessageType<>(
          58,
          reader ->
              new Interest(
                  IdList.read(reader, VideoService.MAX_WATCH_COUNT),
                  PinList.decodeOptional(reader)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    IdList.write(writer, sources);
    PinList.encodeOptional(writer, pins);
  }
}
