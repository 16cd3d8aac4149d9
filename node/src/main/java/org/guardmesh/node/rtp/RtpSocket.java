package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/** A UDP port that binds once its address is available, so that no camera can stop the node. */
final class RtpSocket {
  private static final long RETRY_INTERVAL_MS = 1000;

  private final EventLoop loop;
  private final InetSocketAddress address;
  private final Set<InetAddress> senders;
  private final int minBufferBytes;
  private final BiConsumer<byte[], InetSocketAddress> receiver;
  private @Nullable SocketGroup group;
  private Set<Integer> joinedIndexes = Set.of();
  private int receiveBufferBytes;
  private @Nullable String bindError;

  /**
   * A multicast {@code address} is joined on the interfaces that lead to {@code senders}. A unicast
   * one gets a receive buffer of at least {@code minBufferBytes}.
   */
  RtpSocket(
      EventLoop loop,
      InetSocketAddress address,
      Set<InetAddress> senders,
      int minBufferBytes,
      BiConsumer<byte[], InetSocketAddress> receiver) {
    this.loop = loop;
    this.address = address;
    this.senders = senders;
    this.minBufferBytes = minBufferBytes;
    this.receiver = receiver;
    refreshSocket();
  }

  /** Returns false if the socket is not bound, or its buffer is full. */
  boolean send(ByteBuffer datagram, InetSocketAddress destination) throws IOException {
    return group != null && group.getFirstSocket().send(datagram, destination);
  }

  /** Returns why the socket is not bound, or null if it is. */
  @Nullable String getBindError() {
    return bindError;
  }

  int getReceiveBufferBytes() {
    return receiveBufferBytes;
  }

  private void refreshSocket() {
    boolean isMulticast = address.getAddress().isMulticastAddress();
    try {
      Map<Integer, NetworkInterface> interfaces = isMulticast ? findSenderInterfaces() : Map.of();
      if (group == null) {
        openGroup(interfaces);
      } else if (!interfaces.keySet().equals(joinedIndexes)) {
        // A membership ends with its interface, as when a camera is plugged in again.
        throw new IOException("the interfaces to rtp_senders have changed");
      }
    } catch (IOException exception) {
      closeGroup();
      if (bindError == null) {
        Log.warn("RTP: " + exception.getMessage() + "; retrying every second");
      }
      bindError = String.valueOf(exception.getMessage());
    }
    if (group == null || isMulticast) {
      loop.schedule(RETRY_INTERVAL_MS, this::refreshSocket);
    }
  }

  private void openGroup(Map<Integer, NetworkInterface> interfaces) throws IOException {
    SocketGroup opened = new SocketGroup(loop, address, receiver);
    group = opened;
    for (NetworkInterface networkInterface : interfaces.values()) {
      try {
        opened.joinGroup(address, networkInterface);
      } catch (IOException exception) {
        throw createJoinError(networkInterface.getName() + ": " + exception.getMessage());
      }
    }
    if (interfaces.isEmpty()) {
      try {
        opened.growReceiveBuffer(minBufferBytes);
      } catch (IOException | LinkageError exception) {
        Log.warn("RTP: cannot enlarge a receive buffer: " + exception.getMessage());
      }
    }
    joinedIndexes = interfaces.keySet();
    receiveBufferBytes = opened.getReceiveBufferBytes();
    bindError = null;
  }

  private void closeGroup() {
    if (group != null) {
      group.close();
    }
    group = null;
    receiveBufferBytes = 0;
  }

  /** Returns the interface of each route to one of {@link #senders}, by index. */
  private Map<Integer, NetworkInterface> findSenderInterfaces() throws IOException {
    Map<Integer, NetworkInterface> interfaces = new HashMap<>();
    String failure = "its route has no local address";
    for (InetAddress sender : senders) {
      // Connecting a UDP socket looks up the route, and sends nothing.
      try (DatagramSocket probe = new DatagramSocket()) {
        probe.connect(new InetSocketAddress(sender, address.getPort()));
        NetworkInterface found = NetworkInterface.getByInetAddress(probe.getLocalAddress());
        if (found != null) {
          interfaces.put(found.getIndex(), found);
        }
      } catch (SocketException exception) {
        failure = String.valueOf(exception.getMessage());
      }
    }
    if (interfaces.isEmpty()) {
      throw createJoinError("no interface leads to rtp_senders: " + failure);
    }
    return interfaces;
  }

  private IOException createJoinError(String cause) {
    return new IOException(
        "cannot join the multicast group " + UdpSocket.formatAddress(address) + ": " + cause);
  }
}
