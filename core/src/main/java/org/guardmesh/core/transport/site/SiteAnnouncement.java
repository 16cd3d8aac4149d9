package org.guardmesh.core.transport.site;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.wire.IdList;
import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/**
 * The flood by which the screens of one LAN make themselves known; see {@link CommandSites}.
 *
 * @param hasRemoteScreen whether the origin knows of a running screen that it does not hear on its
 *     LAN
 * @param screenIds the origin and the screens that it hears on its LAN, ascending
 */
record SiteAnnouncement(boolean hasRemoteScreen, List<Integer> screenIds) implements Message {
  static final MessageType<SiteAnnouncement> TYPE =
      new MessageType<>(
          60,
          reader ->
              new SiteAnnouncement(
                  reader.readU8() != 0,
                  Arrays.stream(IdList.read(reader, Flooder.MAX_PAYLOAD_BYTES))
                      .boxed()
                      .collect(Collectors.toList())));

  /** Lists no screen, and asks for the announcements of the screens that receive it. */
  static final SiteAnnouncement REQUEST = new SiteAnnouncement(false, List.of());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {
    writer.writeU8(hasRemoteScreen ? 1 : 0);
    IdList.write(writer, screenIds.stream().mapToInt(Integer::intValue).toArray());
  }
}
