package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * What a recorder announces.
 *
 * @param peers the other recorders that it has heard lately, so that a device which hears this one
 *     first keeps its clips for them
 */
record RecorderAnnouncement(RecorderStatus status, List<Integer> peers) implements Message {
  static final MessageType<RecorderAnnouncement> TYPE =
      new MessageType<>(104, RecorderAnnouncement::decode);

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(status.state().ordinal());
    writer.writeVarint(status.freeMib());
    writer.writeVarint(peers.size());
    peers.forEach(writer::writeU16);
  }

  private static RecorderAnnouncement decode(WireReader reader) {
    RecorderStatus.State[] states = RecorderStatus.State.values();
    RecorderStatus status =
        new RecorderStatus(
            states[reader.readVarint(states.length - 1)], reader.readVarint(Integer.MAX_VALUE));
    List<Integer> peers = new ArrayList<>();
    for (int remaining = reader.readVarint(RecorderTable.MAX_UPLOAD_TARGET_COUNT);
        remaining > 0;
        remaining--) {
      peers.add(reader.readU16());
    }
    return new RecorderAnnouncement(status, peers);
  }
}
