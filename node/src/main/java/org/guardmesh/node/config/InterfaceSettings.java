package org.guardmesh.node.config;

import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/**
 * A device's real network interfaces.
 *
 * @param broadcastMbps the rate of the radio's broadcasts
 * @param meshPort the UDP port of every device on the radio and the LAN
 * @param uplinkInterface the interface whose address uplink traffic uses, or null for any
 * @param uplinkPort the UDP port on which a relay receives guards, or 0 on any other device
 */
public record InterfaceSettings(
    @Nullable String radioInterface,
    int broadcastMbps,
    @Nullable String lanInterface,
    int meshPort,
    @Nullable String uplinkInterface,
    int uplinkPort,
    List<InetSocketAddress> relays) {
  private static final int DEFAULT_MESH_PORT = 8701;

  static InterfaceSettings read(ConfigFile file) {
    List<InetSocketAddress> relays = new ArrayList<>();
    for (String relay : file.getList("relays")) {
      relays.add(file.parseAddress("relays", relay));
    }
    String radioInterface = file.findString("radio_interface");
    String lanInterface = file.findString("lan_interface");
    if (radioInterface != null && radioInterface.equals(lanInterface)) {
      throw file.createError("lan_interface", "must differ from radio_interface " + radioInterface);
    }
    int broadcastMbps = file.getInt("broadcast_mbps", 6, 24, 24);
    if (!Set.of(6, 12, 24).contains(broadcastMbps)) {
      throw file.createError("broadcast_mbps", "expected 6, 12 or 24, found " + broadcastMbps);
    }
    return new InterfaceSettings(
        radioInterface,
        broadcastMbps,
        lanInterface,
        file.getInt("mesh_port", 1, 65_535, DEFAULT_MESH_PORT),
        file.findString("uplink_interface"),
        file.getInt("uplink_port", 1, 65_535, 0),
        relays);
  }

  public Set<Medium> getMedia() {
    Set<Medium> media = EnumSet.noneOf(Medium.class);
    if (radioInterface != null) {
      media.add(Medium.RADIO);
    }
    if (lanInterface != null) {
      media.add(Medium.LAN);
    }
    if (uplinkPort != 0 || !relays.isEmpty()) {
      media.add(Medium.UPLINK);
    }
    return media;
  }

  /** Returns the name of the interface of {@code medium}, or null if none is configured. */
  public @Nullable String findInterfaceName(Medium medium) {
    return switch (medium) {
      case RADIO -> radioInterface;
      case LAN -> lanInterface;
      case UPLINK -> uplinkInterface;
    };
  }
}
