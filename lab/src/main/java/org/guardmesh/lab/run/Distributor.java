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
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.AccessCategory;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.node.net.EmulatorRecords;
import org.jspecify.annotations.Nullable;

/**
 * Carries datagrams between the host's arbiter and one shard's nodes, on the shard's network event
 * loop. A node gets all that is pending for it as one UDP datagram, because wake-ups are what costs
 * it CPU.
 */
final class Distributor {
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
    return (InetSocketAddress)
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
      pendingDeliveries.add(delivery);
      for (int i = 0; i < delivery.receiverIds().length; i++) {
        portsById[delivery.receiverIds()[i]].append(delivery.datagram(), delivery.signalsDbm()[i]);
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

  /** The emulator's end of one device's interfaces. It outlives the device's crashes. */
  private final class Port extends SimpleChannelInboundHandler<DatagramPacket> {
    private final int deviceId;
    private final ByteBuffer batch = ByteBuffer.allocateDirect(EmulatorRecords.MAX_BATCH_BYTES);
    private @Nullable Channel channel;
    private @Nullable InetSocketAddress nodeAddress;

    Port(int deviceId) {
      this.deviceId = deviceId;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      channel = context.channel();
      nodeAddress = packet.sender();
      EmulatorRecords.readAll(packet.content().nioBuffer(), this::submitRecord);
    }

    void append(Submission datagram, int signalDbm) {
      if (batch.position() == 0) {
        pendingPorts.add(this);
      }
      Medium medium = MEDIA[datagram.linkType().ordinal()];
      while (!EmulatorRecords.append(
          batch,
          medium,
          AccessClass.VO,
          signalDbm,
          deviceId,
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
        int unusedOwnId,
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
