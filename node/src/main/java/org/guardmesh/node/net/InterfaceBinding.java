package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import org.guardmesh.core.platform.Medium;

/** The IPv4 address of a network interface, and its subnet's broadcast address. */
public record InterfaceBinding(InetAddress address, InetAddress broadcastAddress, int mtu) {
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
            toInetAddress(NetUtil.ipv4AddressToInt(address) | hostMask),
            networkInterface.getMTU());
      }
    }
    throw new IOException(name + " has no IPv4 address");
  }

  static InetAddress toInetAddress(int address) throws UnknownHostException {
    return InetAddress.getByAddress(ByteBuffer.allocate(Integer.BYTES).putInt(address).array());
  }
}
