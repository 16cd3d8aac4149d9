package org.guardmesh.lab.run;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;

/**
 * The machines of a run. The first one coordinates it.
 *
 * @param names host names or addresses, in the same order on every host
 * @param localIndex the index of this machine in {@code names}
 * @param port the coordinator's TCP port, or 0 for any free one if there is only one host. The
 *     hosts' arbiters use the ports that follow it, one each.
 * @param isArbiterDedicated whether the first host runs no nodes
 */
public record Hosts(List<String> names, int localIndex, int port, boolean isArbiterDedicated) {
  public static final Hosts LOCAL = new Hosts(List.of("127.0.0.1"), 0, 0, false);

  public boolean isFirstLocal() {
    return localIndex == 0;
  }

  int getFirstNodeHostIndex() {
    return isArbiterDedicated ? 1 : 0;
  }

  InetSocketAddress resolveCoordinator() throws IOException {
    return resolveHost(0, port);
  }

  InetSocketAddress resolveArbiter(int hostIndex) throws IOException {
    return resolveHost(hostIndex, port + 1 + hostIndex);
  }

  private InetSocketAddress resolveHost(int hostIndex, int tcpPort) throws IOException {
    InetSocketAddress address = new InetSocketAddress(names.get(hostIndex), tcpPort);
    if (address.isUnresolved()) {
      throw new IOException("cannot resolve host " + address.getHostString());
    }
    return address;
  }
}
