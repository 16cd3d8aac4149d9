package org.guardmesh.system.testing;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.guardmesh.gateway.Gateway;

/** Creates gateways from their configuration text. */
public final class Gateways {
  private Gateways() {}

  /** Returns a gateway, which is not started, of the node that has {@code nodeFile}. */
  public static Gateway readGateway(Path nodeFile, String yaml) throws IOException {
    return Gateway.read(Files.writeString(nodeFile.resolveSibling("gateway.yaml"), yaml));
  }

  public static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
