package org.guardmesh.node.wifi;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.Host;
import org.guardmesh.node.loop.ChannelReader;
import org.guardmesh.node.loop.DatagramReceiver;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.NodeCounter;

/**
 * Sends and receives datagrams as raw 802.11 frames on a monitor interface. The kernel keeps no
 * state for a neighbor in this mode, so it has no station limit and no ARP. See
 * journal/design/link-mode.md.
 */
public final class InjectionSocket {
  /** The rate of unicast frames, which is the highest mandatory rate of 802.11a. */
  public static final int UNICAST_MBPS = 24;

  private static final int MAX_QUEUED_FRAME_COUNT = 64;

  /** This leaves room for any radiotap header, and reveals an oversized datagram. */
  private static final int RECEIVE_BUFFER_BYTES = 4_096;

  private static final int RECENT_UNICAST_COUNT = 32;

  /** {@code SIOCOUTQ} covers a whole socket, so each access class has its own. */
  private record SendQueue(RawSocket socket, SocketBacklog backlog) {}

  private final long ownAddress;
  private final int broadcastMbps;
  private final DatagramReceiver receiver;
  private final Counters<NodeCounter> counters;
  private final List<SendQueue> sendQueues = new ArrayList<>();
  private final List<ChannelReader> readers = new ArrayList<>();
  private final long[] recentUnicastKeys = new long[RECENT_UNICAST_COUNT];
  private int nextKeyIndex;
  private int nextSequence;

  public InjectionSocket(
      EventLoop loop,
      WifiDevice device,
      int broadcastMbps,
      BeaconBatcher batcher,
      DatagramReceiver receiver,
      Counters<NodeCounter> counters)
      throws IOException {
    checkDevice(device);
    ownAddress = device.macAddress();
    this.broadcastMbps = broadcastMbps;
    this.receiver = receiver;
    this.counters = counters;
    try {
      for (boolean isDeferrable : new boolean[] {false, true}) {
        RawSocket socket =
            RawSocket.openPacket(
                device.index(),
                FrameFilter.compileProgram(ownAddress, isDeferrable),
                RECEIVE_BUFFER_BYTES);
        ChannelReader reader =
            new ChannelReader(loop, Descriptors.createChannel(socket), () -> readFrame(socket));
        readers.add(reader);
        if (isDeferrable) {
          batcher.startBatching(reader, socket.getDescriptor());
        }
      }
      while (sendQueues.size() < AccessClass.values().length) {
        RawSocket socket =
            RawSocket.openPacket(device.index(), null, InjectedFrames.MAX_FRAME_BYTES);
        sendQueues.add(new SendQueue(socket, SocketBacklog.forDescriptor(socket.getDescriptor())));
      }
    } catch (IOException exception) {
      close();
      throw exception;
    }
  }

  /** Throws with the reason that the monitor interface {@code device} cannot carry every frame. */
  public static void checkDevice(WifiDevice device) throws IOException {
    if (!device.isUp()) {
      throw new IOException(device.name() + " is down");
    }
    if (device.mtu() < InjectedFrames.MAX_FRAME_BYTES) {
      throw new IOException(
          "%s has MTU %d, and injection needs %d; run guardmesh radio setup"
              .formatted(device.name(), device.mtu(), InjectedFrames.MAX_FRAME_BYTES));
    }
  }

  /**
   * Sends to a MAC address or {@link Host#BROADCAST}, and returns false if the queue of {@code
   * accessClass} is full.
   */
  public boolean send(long address, AccessClass accessClass, byte[] bytes) throws IOException {
    if (getQueueLength(accessClass) >= MAX_QUEUED_FRAME_COUNT) {
      return false;
    }
    SendQueue queue = sendQueues.get(accessClass.ordinal());
    boolean isBroadcast = address == Host.BROADCAST;
    InjectedFrames.writeFrame(
        queue.socket().clearBuffer(),
        ownAddress,
        isBroadcast ? RadioAddresses.BROADCAST : address,
        accessClass,
        isBroadcast ? broadcastMbps : UNICAST_MBPS,
        nextSequence++,
        bytes);
    return queue.backlog().sendFrame(accessClass, bytes.length, queue.socket()::sendBuffer);
  }

  public int getQueueLength(AccessClass accessClass) {
    return sendQueues.get(accessClass.ordinal()).backlog().getFrameCount(accessClass);
  }

  private boolean readFrame(RawSocket socket) throws IOException {
    ByteBuffer bytes = socket.receive();
    if (bytes == null) {
      return false;
    }
    InjectedFrames.Frame frame = InjectedFrames.parseFrame(bytes);
    if (frame == null) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_MALFORMED);
    } else if (frame.isUnicast() && !recordUnicast(frame)) {
      counters.increment(NodeCounter.RECEIVE_DROPPED_RETRY);
    } else {
      if (frame.rateMbps() > 0 && frame.rateMbps() < broadcastMbps) {
        counters.increment(NodeCounter.RADIO_FRAMES_BELOW_RATE);
      }
      receiver.onDatagram(frame.sender(), frame.payload(), frame.signalDbm());
    }
    return true;
  }

  /**
   * Returns false for a retry of a frame that already arrived. A sender repeats a frame whose
   * acknowledgement was lost, and a monitor interface delivers every copy.
   */
  private boolean recordUnicast(InjectedFrames.Frame frame) {
    long key = frame.sender() << 16 | frame.sequence();
    if (frame.isRetry()) {
      for (long recentKey : recentUnicastKeys) {
        if (recentKey == key) {
          return false;
        }
      }
    }
    recentUnicastKeys[nextKeyIndex] = key;
    nextKeyIndex = (nextKeyIndex + 1) % RECENT_UNICAST_COUNT;
    return true;
  }

  public void close() {
    readers.forEach(ChannelReader::close);
    sendQueues.forEach(queue -> queue.socket().close());
  }
}
