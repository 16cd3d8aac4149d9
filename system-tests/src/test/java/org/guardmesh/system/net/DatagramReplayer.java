package org.guardmesh.system.net;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.guardmesh.core.platform.Host;

/**
 * A process without keys that records the broadcasts of a test's nodes. For each line of input it
 * saves the recording, broadcasts it again and prints the number of datagrams.
 */
final class DatagramReplayer {
  private static final int MESH_PORT = 8701;

  private DatagramReplayer() {}

  /** Takes its own address, the broadcast address and the capture file. */
  public static void main(String[] arguments) throws Exception {
    InetAddress ownAddress = InetAddress.getAllByName(arguments[0])[0];
    InetSocketAddress broadcast =
        new InetSocketAddress(InetAddress.getAllByName(arguments[1])[0], MESH_PORT);
    Queue<byte[]> capture = new ConcurrentLinkedQueue<>();
    DatagramSocket socket = new DatagramSocket(MESH_PORT);
    Thread recorder = new Thread(() -> recordDatagrams(socket, ownAddress, capture));
    recorder.setDaemon(true);
    recorder.start();
    System.out.println("ready");
    while (System.in.read() >= 0) {
      List<byte[]> datagrams = List.copyOf(capture);
      ByteArrayOutputStream file = new ByteArrayOutputStream();
      for (byte[] datagram : datagrams) {
        socket.send(new DatagramPacket(datagram, datagram.length, broadcast));
        file.writeBytes(datagram);
        Thread.sleep(1);
      }
      Files.write(Path.of(arguments[2]), file.toByteArray());
      System.out.println(datagrams.size());
    }
  }

  private static void recordDatagrams(
      DatagramSocket socket, InetAddress ownAddress, Queue<byte[]> capture) {
    try {
      while (true) {
        DatagramPacket packet =
            new DatagramPacket(new byte[Host.MAX_DATAGRAM_BYTES], Host.MAX_DATAGRAM_BYTES);
        socket.receive(packet);
        if (!packet.getAddress().equals(ownAddress)) {
          capture.add(Arrays.copyOf(packet.getData(), packet.getLength()));
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
