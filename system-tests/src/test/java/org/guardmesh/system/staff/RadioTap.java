package org.guardmesh.system.staff;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.guardmesh.node.net.EmulatorRecords;

/** Sits between one node and the emulator, and keeps the datagrams that the node receives. */
final class RadioTap implements AutoCloseable {
  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final List<byte[]> datagrams = new CopyOnWriteArrayList<>();

  RadioTap() throws IOException {}

  /** Returns the value for the node's {@code emulator} setting. */
  String getAddress() {
    return "127.0.0.1:" + socket.getLocalPort();
  }

  List<byte[]> getDatagrams() {
    return datagrams;
  }

  void start(InetSocketAddress emulatorAddress) {
    new Thread(() -> forwardPackets(emulatorAddress), "radio-tap").start();
  }

  private void forwardPackets(InetSocketAddress emulatorAddress) {
    byte[] buffer = new byte[EmulatorRecords.MAX_BATCH_BYTES];
    int nodePort = 0;
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(buffer, buffer.length);
        socket.receive(packet);
        if (packet.getPort() == emulatorAddress.getPort()) {
          EmulatorRecords.readAll(
              ByteBuffer.wrap(buffer, 0, packet.getLength()),
              (medium, accessClass, signalDbm, ageUs, senderId, payload) -> datagrams.add(payload));
          packet.setPort(nodePort);
        } else {
          nodePort = packet.getPort();
          packet.setPort(emulatorAddress.getPort());
        }
        socket.send(packet);
      }
    } catch (IOException failure) {
      if (!socket.isClosed()) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
