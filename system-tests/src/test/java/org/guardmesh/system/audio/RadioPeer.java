package org.guardmesh.system.audio;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.guardmesh.node.loop.Daemons;
import org.guardmesh.node.rtp.RtpPacket;

/** A scripted radio gateway on loopback, which exchanges G.711 µ-law with one patch. */
public final class RadioPeer implements AutoCloseable {
  /** A packet of the patch, and the local time of its arrival. */
  public record Arrival(RtpPacket packet, long timeUs) {}

  private static final int PACKET_LENGTH = 160;
  private static final int SSRC = 77;

  private final DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final int patchPort = findFreePort();
  private final List<Arrival> arrivals = new CopyOnWriteArrayList<>();
  private volatile boolean isEchoing;
  private int sequence;

  public RadioPeer() throws IOException {
    Daemons.start("radio", this::receivePackets);
  }

  /** Returns an even UDP port that is free, as is the next one for RTCP. */
  static int findFreePort() throws IOException {
    while (true) {
      try (DatagramSocket first = new DatagramSocket(0, InetAddress.getLoopbackAddress());
          DatagramSocket second =
              new DatagramSocket(first.getLocalPort() ^ 1, InetAddress.getLoopbackAddress())) {
        return second.getLocalPort() & ~1;
      } catch (BindException inUse) {
        // Another pair will be free.
      }
    }
  }

  /** Returns the item of the gateway's {@code patches} for this peer, without its closing brace. */
  public String formatPatch(String name, String talkgroup) {
    return "{name: %s, talkgroup: %s, codec: pcmu, listen: %d, peer: %d"
        .formatted(name, talkgroup, patchPort, socket.getLocalPort());
  }

  public List<Arrival> getArrivals() {
    return arrivals;
  }

  /**
   * Makes the peer return every packet's audio, as a radio that hears its own transmission does.
   */
  void startEcho() {
    isEchoing = true;
  }

  /** Sends 20 ms of a square wave of 500 Hz. */
  public void sendTone() throws IOException {
    byte[] payload = new byte[PACKET_LENGTH];
    for (int index = 0; index < payload.length; index++) {
      payload[index] = (byte) (index % 16 < 8 ? 0xa0 : 0x20);
    }
    sendPayload(0, payload);
  }

  synchronized void sendPayload(int payloadType, byte[] payload) throws IOException {
    sequence++;
    sendDatagram(
        new RtpPacket(payloadType, false, sequence, sequence * PACKET_LENGTH, SSRC, payload)
            .encode());
  }

  void sendDatagram(byte[] bytes) throws IOException {
    socket.send(
        new DatagramPacket(bytes, bytes.length, InetAddress.getLoopbackAddress(), patchPort));
  }

  private void receivePackets() {
    try {
      while (true) {
        DatagramPacket datagram = new DatagramPacket(new byte[2_000], 2_000);
        socket.receive(datagram);
        RtpPacket packet =
            RtpPacket.decode(Arrays.copyOf(datagram.getData(), datagram.getLength()));
        arrivals.add(new Arrival(packet, System.nanoTime() / 1_000));
        if (isEchoing) {
          sendPayload(0, packet.payload());
        }
      }
    } catch (IOException closed) {
      // The arrivals so far remain.
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
