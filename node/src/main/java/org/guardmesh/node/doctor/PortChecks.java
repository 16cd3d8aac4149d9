package org.guardmesh.node.doctor;

import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.channels.DatagramChannel;

/** Binds, for a moment, the UDP ports that a node will bind. */
final class PortChecks {
  private PortChecks() {}

  static void checkPort(String setting, InetSocketAddress address) throws IOException {
    try (DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET)) {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, false);
      channel.bind(address);
    } catch (BindException exception) {
      throw new IOException(
          "cannot bind "
              + setting
              + " "
              + address.getPort()
              + " on "
              + address.getHostString()
              + ": "
              + exception.getMessage(),
          exception);
    }
  }
}
