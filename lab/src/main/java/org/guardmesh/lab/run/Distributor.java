package org.guardmesh.lab.run;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.node.net.EmulatorRecords;
import org.jspecify.annotations.Nullable;

/**
 * Carries datagrams between the host's arbiter and one shard's nodes, on the shard's network event
 * loop. A node gets all that is pending for it as one UDP datagram, because wake-ups are what costs
 * it CPU.
 *
 * <p>On Wi-Fi, a routine beacon waits in a socket until the node wakes for another reason. Here it
 * waits in its port, for the next other datagram or for {@link #MAX_DEFERRAL_MS}.
 */
final class Distributor {
  /** Gives about the mean delay of a real idle node, which wakes 15 times a second. */
  static final long MAX_DEFERRAL_MS = 60;

  private static final int SOCKET_BUFFER_BYTES = 1 << 20;
  private static final Medium[] MEDIA = Medium.values();
  private static final LinkType[] LINK_TYPES = LinkType.values();
  private static final AccessCategory[] CATEGORIES = AccessCategory.values();

  private final EventLoop loop;
  private final SharedClock clock;
  private final Consumer<Submission> arbiter;
  private final Port[] portsById = new Port[DeviceIds.MAX_ID + 1];
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final List<Port> pendingPorts = new ArrayList<>();
  private final List<Delivery> pendingDeliveries = new ArrayList<>();

  private final Set<Integer> emulatorPorts = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Integer> nodePortsById = new ConcurrentHashMap<>();

  /** From a transmission's arrival in the model to the end of the writes to the nodes' sockets. */
  private final Histogram lagUs = new Histogram(2);

  Distributor(EventLoop loop, SharedClock clock, Consumer<Submission> arbiter) {
    this.loop = loop;
    this.clock = clock;
    this.arbiter = arbiter;
  }

  /**
   * Opens the socket that a device's node sends to. Each device has its own, so that one busy node
   * cannot overflow the buffer of the others.
   */
  InetSocketAddress openPort(int deviceId) {
    Port port = new Port(deviceId);
    portsById[deviceId] = port;
    InetSocketAddress address =
        (InetSocketAddress)
            new Bootstrap()
                .group(loop)
                .channel(NioDatagramChannel.class)
                .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
                .option(
                    ChannelOption.RECVBUF_ALLOCATOR,
                    new FixedRecvByteBufAllocator(EmulatorRecords.MAX_BATCH_BYTES))
                .handler(port)
                .bind(Endpoint.HOST, 0)
                .syncUninterruptibly()
                .channel()
                .localAddress();
    emulatorPorts.add(address.getPort());
    return address;
  }

  /** Returns the UDP ports that the nodes send to. Any thread may call this. */
  Collection<Integer> getEmulatorPorts() {
    return emulatorPorts;
  }

  /** Returns the UDP ports that the nodes last sent from. Any thread may call this. */
  Collection<Integer> getNodePorts() {
    return nodePortsById.values();
  }

  /** Returns the arrival time of the oldest unwritten delivery. Any thread may call this. */
  long getOldestArrivalUs() {
    Delivery oldest = deliveries.peek();
    return oldest == null ? Long.MAX_VALUE : oldest.arrivalUs();
  }

  /** Queues a delivery until {@link #flush}. Any thread may call both. */
  void add(Delivery delivery) {
    deliveries.add(delivery);
  }

  void flush() {
    if (!deliveries.isEmpty()) {
      loop.execute(this::writeDeliveries);
    }
  }

  /** Returns the encoded histogram of the lag, from time 0 on. */
  CompletableFuture<byte[]> measureLag() {
    return CompletableFuture.supplyAsync(() -> Histograms.encode(lagUs), loop);
  }

  private void writeDeliveries() {
    for (Delivery delivery = deliveries.poll(); delivery != null; delivery = deliveries.poll()) {
      boolean isDeferrable = isDeferrable(delivery.datagram());
      if (!isDeferrable) {
        pendingDeliveries.add(delivery);
      }
      for (int i = 0; i < delivery.receiverIds().length; i++) {
        Port port = portsById[delivery.receiverIds()[i]];
        if (isDeferrable) {
          port.defer(delivery.datagram(), delivery.signalsDbm()[i]);
        } else {
          port.append(delivery.datagram(), delivery.signalsDbm()[i]);
        }
      }
    }
    pendingPorts.forEach(Port::sendBatch);
    pendingPorts.clear();
    long timeUs = clock.getTimeUs();
    for (Delivery delivery : pendingDeliveries) {
      if (delivery.arrivalUs() >= 0) {
        lagUs.recordValue(Math.max(timeUs - delivery.arrivalUs(), 0));
      }
    }
    pendingDeliveries.clear();
  }

  private static boolean isDeferrable(Submission datagram) {
    return datagram.linkType() == LinkType.RADIO
        && datagram.sizeBytes() > 0
        && (datagram.payload()[0] & DatagramCodec.DEFERRABLE_FLAG) != 0;
  }

  private record Deferred(Submission datagram, int signalDbm, long arrivalNs) {}

  /** The emulator's end of one device's interfaces. It outlives the device's crashes. */
  private final class Port extends SimpleChannelInboundHandler<DatagramPacket> {
    private final int deviceId;
    private final ByteBuffer batch = ByteBuffer.allocateDirect(EmulatorRecords.MAX_BATCH_BYTES);
    private final List<Deferred> deferred = new ArrayList<>();
    private boolean hasDeferralTimer;
    private @Nullable Channel channel;
    private @Nullable InetSocketAddress nodeAddress;

    Port(int deviceId) {
      this.deviceId = deviceId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      channel = context.channel();
      if (!packet.sender().equals(nodeAddress)) {
        nodeAddress = packet.sender();
        nodePortsById.put(deviceId, nodeAddress.getPort());
      }
      EmulatorRecords.readAll(packet.content().nioBuffer(), this::submitRecord);
    }

    void append(Submission datagram, int signalDbm) {
      if (batch.position() == 0) {
        pendingPorts.add(this);
      }
      appendDeferred();
      appendRecord(datagram, signalDbm, 0);
    }

    void defer(Submission datagram, int signalDbm) {
      deferred.add(new Deferred(datagram, signalDbm, System.nanoTime()));
      if (!hasDeferralTimer) {
        hasDeferralTimer = true;
        var unused = loop.schedule(this::sendDeferred, MAX_DEFERRAL_MS, TimeUnit.MILLISECONDS);
      }
    }

    private void sendDeferred() {
      hasDeferralTimer = false;
      appendDeferred();
      sendBatch();
    }

    private void appendDeferred() {
      for (Deferred each : deferred) {
        long ageUs = (System.nanoTime() - each.arrivalNs()) / 1_000;
        appendRecord(each.datagram(), each.signalDbm(), (int) Math.min(ageUs, Integer.MAX_VALUE));
      }
      deferred.clear();
    }

    private void appendRecord(Submission datagram, int signalDbm, int ageUs) {
      Medium medium = MEDIA[datagram.linkType().ordinal()];
      while (!EmulatorRecords.append(
          batch,
          medium,
          AccessClass.VO,
          signalDbm,
          ageUs,
          datagram.senderId(),
          datagram.payload())) {
        sendBatch();
      }
    }

    void sendBatch() {
      if (channel != null && batch.position() > 0) {
        ByteBuf content = channel.alloc().ioBuffer(batch.position()).writeBytes(batch.flip());
        var unused =
            channel.writeAndFlush(new DatagramPacket(content, nodeAddress), channel.voidPromise());
      }
      batch.clear();
    }

    private void submitRecord(
        Medium medium,
        AccessClass accessClass,
        int unusedSignalDbm,
        int unusedAgeUs,
        int peerId,
        byte[] payload) {
      arbiter.accept(
          new Submission(
              clock.getTimeUs(),
              deviceId,
              LINK_TYPES[medium.ordinal()],
              CATEGORIES[accessClass.ordinal()],
              peerId,
              payload.length,
              payload));
    }
  }
}
