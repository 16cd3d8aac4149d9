package org.guardmesh.core.routing.uplink;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/**
 * Says in a beacon that the sender keeps an uplink measured for its neighborhood.
 *
 * @param searchAddresses the relay addresses that the neighbors should probe too; see {@link
 *     MissingRelaySearch}
 */
record ProberAnnouncement(PathGrade grade, List<Long> searchAddresses) implements Message {
  static final MessageType<ProberAnnouncement> TYPE =
      new MessageType<>(74, ProberAnnouncement::decode);

  static final int MAX_ADDRESS_COUNT = 8;

  private static ProberAnnouncement decode(WireReader reader) {
    return new ProberAnnouncement(PathGrade.decode(reader), decodeAddresses(reader));
  }

  static List<Long> decodeAddresses(WireReader reader) {
    List<Long> addresses = new ArrayList<>();
    while (reader.getRemaining() > 0 && addresses.size() < MAX_ADDRESS_COUNT) {
      addresses.add(reader.readLong());
    }
    return addresses;
  }

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    grade.encode(writer);
    searchAddresses.forEach(writer::writeLong);
  }
}
