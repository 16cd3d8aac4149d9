package org.guardmesh.node.phone;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;

/**
 * The addresses on the link between a device and its phone. Each device has its own, so that its
 * certificate cannot stand in for another's, and a browser keeps each device's data apart.
 */
public final class PhoneLink {
  /** The devices' addresses, and all that the phones' root certificate can vouch for. */
  public static final String DEVICE_SUBNET = "10.46.0.0/16";

  private static final int DEVICE_NETWORK = 10 << 24 | 46 << 16;

  /** The link's subnet adds 10.47.0.0/16, for the phones. */
  private static final int PREFIX_LENGTH = 15;

  private PhoneLink() {}

  public static String formatDeviceAddress(int deviceId) {
    return NetUtil.intToIpAddress(DEVICE_NETWORK | deviceId);
  }

  public static String formatOrigin(int deviceId, int port) {
    return "https://" + formatDeviceAddress(deviceId) + (port == 443 ? "" : ":" + port);
  }

  public static boolean containsAddress(InetAddress address) {
    byte[] bytes = address.getAddress();
    return bytes.length == Integer.BYTES
        && (ByteBuffer.wrap(bytes).getInt() ^ DEVICE_NETWORK) >>> (Integer.SIZE - PREFIX_LENGTH)
            == 0;
  }

  /** Throws with the reason unless interface {@code name} has the address of {@code deviceId}. */
  public static void checkInterface(String name, int deviceId) throws IOException {
    String expected = formatDeviceAddress(deviceId);
    NetworkInterface found = NetworkInterface.getByName(name);
    if (found == null
        || found.getInterfaceAddresses().stream()
            .noneMatch(
                entry ->
                    entry.getAddress().getHostAddress().equals(expected)
                        && entry.getNetworkPrefixLength() == PREFIX_LENGTH)) {
      throw new IOException(
          "phone_interface %s is missing or lacks the address %s/%d"
              .formatted(name, expected, PREFIX_LENGTH));
    }
  }

  /** Returns a systemd-networkd file that addresses the device and, through DHCP, its phone. */
  public static String formatNetworkFile(String interfaceName, int deviceId) {
    return """
        [Match]
        Name=%s

        [Link]
        RequiredForOnline=no

        [Network]
        Address=%s/%d
        ConfigureWithoutCarrier=yes
        LinkLocalAddressing=no
        DHCPServer=yes

        [DHCPServer]
        PoolOffset=65537
        PoolSize=250
        EmitRouter=no
        EmitDNS=no
        EmitNTP=no
        """
        .formatted(interfaceName, formatDeviceAddress(deviceId), PREFIX_LENGTH);
  }
}
