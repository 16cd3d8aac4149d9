package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.guardmesh.core.platform.Medium;
import org.jspecify.annotations.Nullable;

/**
 * The IPv4 address of a network interface, and its subnet's broadcast address, which an uplink
 * lacks.
 */
public record InterfaceBinding(
    InetAddress address, @Nullable InetAddress broadcastAddress, int mtu) {
  /** Returns the binding of interface {@code name}, or throws with the reason that it has none. */
  public static InterfaceBinding lookUp(String name, Medium medium) throws IOException {
    NetworkInterface networkInterface = NetworkInterface.getByName(name);
    if (networkInterface == null) {
      throw new IOException(name + " does not exist or has no address");
    }
    if (!networkInterface.isUp()) {
      throw new IOException(name + " is down");
    }
    for (InterfaceAddress candidate : networkInterface.getInterfaceAddresses()) {
      if (candidate.getAddress() instanceof Inet4Address address) {
        // The kernel accepts this address even if the interface was configured without one.
        int hostMask = (int) (0xffff_ffffL >>> candidate.getNetworkPrefixLength());
        if (hostMask == 0 && medium != Medium.UPLINK) {
          throw new IOException(name + " has a /32 address, which allows no broadcast");
        }
        return new InterfaceBinding(
            address,
            medium == Medium.UPLINK
                ? null
                : toInetAddress(NetUtil.ipv4AddressToInt(address) | hostMask),
            networkInterface.getMTU());
      }
    }
    throw new IOException(name + " has no IPv4 address");
  }

  /** Returns the binding of an uplink that may use any interface. */
  static InterfaceBinding createWildcard() throws UnknownHostException {
    return new InterfaceBinding(toInetAddress(0), null, 0);
  }

  /**
   * Returns the address that the kernel puts in broadcasts, to which neighbors reply. It can differ
   * from {@link #address} if the interface has several in one subnet.
   */
  InetAddress findSourceAddress() throws IOException {
    if (broadcastAddress == null) {
      return address;
    }
    try (DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET)) {
      // Connecting only selects a route, so the port is arbitrary and nothing is sent.
      channel.setOption(StandardSocketOptions.SO_BROADCAST, true);
      channel.connect(new InetSocketAddress(broadcastAddress, 1));
      return channel.socket().getLocalAddress();
    }
  }

  static InetAddress toInetAddress(int address) throws UnknownHostException {
    return InetAddress.getByAddress(ByteBuffer.allocate(Integer.BYTES).putInt(address).array());
  }
}
