package org.guardmesh.node.net;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InterfaceAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.platform.Medium;

/** One IPv4 address of a network interface, and its subnet. */
public record InterfaceBinding(Inet4Address address, int prefixLength) {
  /**
   * Returns the bindings of interface {@code name}, oldest first and link-local ones last, or
   * throws with the reason that it has none. The radio and the LAN have one for each subnet: its
   * primary address, which the kernel puts in broadcasts.
   */
  public static List<InterfaceBinding> lookUp(String name, Medium medium) throws IOException {
    NetworkInterface networkInterface = NetworkInterface.getByName(name);
    if (networkInterface == null) {
      throw new IOException(name + " does not exist or has no address");
    }
    if (!networkInterface.isUp()) {
      throw new IOException(name + " is down");
    }
    List<InterfaceBinding> bindings = listBindings(networkInterface);
    if (bindings.isEmpty()) {
      throw new IOException(name + " has no IPv4 address");
    }
    if (medium != Medium.UPLINK) {
      Set<Integer> broadcastHosts = new HashSet<>();
      bindings.removeIf(
          binding -> binding.getHostMask() == 0 || !broadcastHosts.add(binding.getBroadcastHost()));
    }
    if (bindings.isEmpty()) {
      throw new IOException(name + " has a /32 address, which allows no broadcast");
    }
    return bindings;
  }

  /**
   * Returns the {@link #getBroadcastHost} of each address of interface {@code name}, if it exists,
   * in the order of {@link #lookUp}.
   */
  static List<Integer> listBroadcastHosts(String name) throws IOException {
    NetworkInterface networkInterface = NetworkInterface.getByName(name);
    return networkInterface == null
        ? List.of()
        : listBindings(networkInterface).stream().map(InterfaceBinding::getBroadcastHost).toList();
  }

  /** Returns the bindings of all interfaces. */
  static List<InterfaceBinding> listLocalBindings() throws IOException {
    List<InterfaceBinding> bindings = new ArrayList<>();
    for (NetworkInterface networkInterface : NetworkInterface.networkInterfaces().toList()) {
      bindings.addAll(listBindings(networkInterface));
    }
    return bindings;
  }

  private static List<InterfaceBinding> listBindings(NetworkInterface networkInterface) {
    List<InterfaceBinding> bindings = new ArrayList<>();
    for (InterfaceAddress candidate : networkInterface.getInterfaceAddresses()) {
      if (candidate.getAddress() instanceof Inet4Address address) {
        // Java reverses the kernel's order.
        bindings.add(0, new InterfaceBinding(address, candidate.getNetworkPrefixLength()));
      }
    }
    bindings.sort(Comparator.comparing(binding -> binding.address().isLinkLocalAddress()));
    return bindings;
  }

  /** Returns the binding of an uplink that may use any interface. */
  static InterfaceBinding createWildcard() throws UnknownHostException {
    return new InterfaceBinding((Inet4Address) toInetAddress(0), 0);
  }

  int getBroadcastHost() {
    return NetUtil.ipv4AddressToInt(address) | getHostMask();
  }

  boolean containsHost(int host) {
    return (host | getHostMask()) == getBroadcastHost();
  }

  private int getHostMask() {
    return (int) (0xffff_ffffL >>> prefixLength);
  }

  static InetAddress toInetAddress(int address) throws UnknownHostException {
    return InetAddress.getByAddress(ByteBuffer.allocate(Integer.BYTES).putInt(address).array());
  }
}
