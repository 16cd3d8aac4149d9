package org.guardmesh.node.loop;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketOption;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import org.jspecify.annotations.Nullable;

/** A non-blocking IPv4 UDP socket on the event loop. */
public final class UdpSocket {
  /** Handles a datagram. The buffer is valid only during the call. */
  public interface Receiver {
    void onDatagram(ByteBuffer datagram, InetSocketAddress sender);
  }

  /**
   * In the send buffer, datagrams that wait for one neighbor's ARP reply must leave room for the
   * rest.
   */
  private static final int SOCKET_BUFFER_BYTES = 1 << 20;

  private final DatagramChannel channel;
  private final ByteBuffer receiveBuffer;
  private final Receiver receiver;
  private final ChannelReader reader;
  private int typeOfService;

  /** Binds {@code address}. A datagram longer than {@code maxBytes} is truncated to that length. */
  public UdpSocket(EventLoop loop, InetSocketAddress address, int maxBytes, Receiver receiver)
      throws IOException {
    this(loop, address, maxBytes, false, receiver);
  }

  /** If {@code isShared}, other shared sockets may bind the same broadcast address. */
  public UdpSocket(
      EventLoop loop, InetSocketAddress address, int maxBytes, boolean isShared, Receiver receiver)
      throws IOException {
    this(loop, address, maxBytes, isShared ? StandardSocketOptions.SO_REUSEADDR : null, receiver);
  }

  /** Turns on any {@code sharingOption} before it binds. */
  public UdpSocket(
      EventLoop loop,
      InetSocketAddress address,
      int maxBytes,
      @Nullable SocketOption<Boolean> sharingOption,
      Receiver receiver)
      throws IOException {
    this.receiver = receiver;
    receiveBuffer = ByteBuffer.allocateDirect(maxBytes);
    channel = DatagramChannel.open(StandardProtocolFamily.INET);
    try {
      channel.configureBlocking(false);
      channel.setOption(StandardSocketOptions.SO_BROADCAST, true);
      channel.setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES);
      channel.setOption(StandardSocketOptions.SO_SNDBUF, SOCKET_BUFFER_BYTES);
      if (sharingOption != null) {
        channel.setOption(sharingOption, true);
      }
      channel.bind(address);
    } catch (IOException exception) {
      channel.close();
      throw new IOException(
          "cannot bind UDP " + formatAddress(address) + ": " + exception.getMessage(), exception);
    }
    reader = new ChannelReader(loop, channel, this::readDatagram);
  }

  /** Returns {@code address} as {@code HOST:PORT}. */
  public static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }

  public int getLocalPort() {
    return channel.socket().getLocalPort();
  }

  /** Sets the IP type-of-service byte of the following datagrams. */
  public void setTypeOfService(int typeOfService) throws IOException {
    if (typeOfService != this.typeOfService) {
      channel.setOption(StandardSocketOptions.IP_TOS, typeOfService);
      this.typeOfService = typeOfService;
    }
  }

  /** Sends the buffer's remaining bytes, and returns false if the send buffer is full. */
  public boolean send(ByteBuffer datagram, InetSocketAddress destination) throws IOException {
    return channel.send(datagram, destination) > 0;
  }

  public DatagramChannel getChannel() {
    return channel;
  }

  public ChannelReader getReader() {
    return reader;
  }

  public void close() {
    reader.close();
  }

  private boolean readDatagram() throws IOException {
    InetSocketAddress sender = (InetSocketAddress) channel.receive(receiveBuffer.clear());
    if (sender == null) {
      return false;
    }
    receiver.onDatagram(receiveBuffer.flip(), sender);
    return true;
  }
}
