package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.channels.DatagramChannel;

/** Tells the kernel how to divide datagrams among the sockets that share a port. */
public final class ReusePortFilter {
  private static final int SO_ATTACH_REUSEPORT_CBPF = 51;

  private ReusePortFilter() {}

  /**
   * Selects the socket by the 16-bit field at {@code offset} in the UDP payload, modulo {@code
   * socketCount}. {@code channel} is any of the sockets.
   */
  public static void selectByModulo(DatagramChannel channel, int offset, int socketCount)
      throws IOException {
    RawSocket.attachProgram(
        Descriptors.getDescriptor(channel),
        SO_ATTACH_REUSEPORT_CBPF,
        FrameFilter.compileModuloProgram(offset, socketCount));
  }
}
