package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/** A UDP socket that binds once its address is available, so that no camera can stop the node. */
final class RtpSocket {
  private static final int MAX_UDP_BYTES = 65_507;
  private static final long RETRY_INTERVAL_MS = 1000;

  private final EventLoop loop;
  private final InetSocketAddress address;
  private final UdpSocket.Receiver receiver;
  private @Nullable UdpSocket socket;
  private @Nullable String bindError;

  RtpSocket(EventLoop loop, InetSocketAddress address, UdpSocket.Receiver receiver) {
    this.loop = loop;
    this.address = address;
    this.receiver = receiver;
    bindSocket();
  }

  /** Returns false if the socket is not bound, or its buffer is full. */
  boolean send(ByteBuffer datagram, InetSocketAddress destination) throws IOException {
    return socket != null && socket.send(datagram, destination);
  }

  /** Returns why the socket is not bound, or null if it is. */
  @Nullable String getBindError() {
    return bindError;
  }

  private void bindSocket() {
    try {
      socket = new UdpSocket(loop, address, MAX_UDP_BYTES, receiver);
      bindError = null;
    } catch (IOException exception) {
      if (bindError == null) {
        Log.warn("RTP: " + exception.getMessage() + "; retrying every second");
      }
      bindError = String.valueOf(exception.getMessage());
      loop.schedule(RETRY_INTERVAL_MS, this::bindSocket);
    }
  }
}
