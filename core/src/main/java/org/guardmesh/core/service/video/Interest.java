package org.guardmesh.core.service.video;

import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** A screen's LAN broadcast of the {@code sources} that it watches, ascending. */
record Interest(int[] sources) implements Message {
  static final int MAX_COUNT = 128;
  static final MessageType<Interest> TYPE =
      new MessageType<>(58, reader -> new Interest(IdList.read(reader, MAX_COUNT)));

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    IdList.write(writer, sources);
  }
}
