package org.guardmesh.core.transport.site;

import org.guardmesh.core.wire.Message;
import org.guardmesh.core.wire.MessageType;
import org.guardmesh.core.wire.WireWriter;

/** The flood by which the screens of one LAN make themselves known; see {@link CommandSites}. */
record SiteAnnouncement() implements Message {
  static final MessageType<SiteAnnouncement> TYPE =
      new MessageType<>(60, reader -> new SiteAnnouncement());

  @Override
  public MessageType<?> getType() {
    return TYPE;
  }

  @Override
  public void encode(WireWriter writer) {}
}
