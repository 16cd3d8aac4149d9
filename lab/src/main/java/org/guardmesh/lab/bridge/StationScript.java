package org.guardmesh.lab.bridge;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The stations' addresses, and the shell script that configures a namespace and runs the daemon.
 */
final class StationScript {
  private static final int SUBNET = 0x0a2c0000; // 10.44.0.0/16

  private StationScript() {}

  static int toIpAddress(int station) {
    return SUBNET + station + 1;
  }

  /** Returns the station that the destination address of an Ethernet {@code frame} names. */
  static int readDestination(byte[] frame) {
    return ByteBuffer.wrap(frame).getChar(4) - 1;
  }

  /**
   * Writes the script, and returns its path. Neighbor entries are static, because the kernel's
   * limit on dynamic ones is shared by all namespaces. That also spares the daemons the airtime of
   * ARP. They replace the incomplete entry of a probe that is sent while the script runs.
   */
  static Path writeScript(Path directory, int stationCount, String daemonCommand)
      throws IOException {
    StringBuilder neighbors = new StringBuilder();
    for (int host = 1; host <= stationCount; host++) {
      for (String address :
          List.of("10.44." + host / 256 + "." + host % 256, "fe80::" + Integer.toHexString(host))) {
        neighbors.append(
            String.format(
                "neighbor replace %s lladdr 02:00:00:00:%02x:%02x dev radio0\n",
                address, host / 256, host % 256));
      }
    }
    Files.writeString(directory.resolve("neighbors.txt"), neighbors);
    return Files.writeString(
        directory.resolve("station.sh"),
        """
        set -e
        host=$(($1 + 1))
        mount -t tmpfs tmpfs /run
        cd /proc/sys/net
        echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding >/dev/null
        echo 0 | tee ipv4/conf/*/rp_filter ipv4/conf/*/*_redirects >/dev/null
        cd "$(dirname "$0")"
        ip link set lo up
        ip link set radio0 addrgenmode none
        ip link set radio0 address "$(printf 02:00:00:00:%02x:%02x $((host / 256)) $((host % 256)))" up
        ip address add "10.44.$((host / 256)).$((host % 256))/16" broadcast + dev radio0
        ip address add "$(printf fe80::%x/64 $host)" dev radio0 nodad
        ip -batch neighbors.txt
        exec\s"""
            + daemonCommand
            + "\n");
  }
}
