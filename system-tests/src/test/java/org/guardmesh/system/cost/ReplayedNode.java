package org.guardmesh.system.cost;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.AccessClass;
import org.guardmesh.core.platform.Host;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.node.net.EmulatorRecords;
import org.guardmesh.node.net.EmulatorSignals;
import org.guardmesh.node.testing.SocketClient;
import org.jspecify.annotations.Nullable;

/**
 * A {@code guardmesh node} process that receives a trace's datagrams over loopback, in real time.
 * Nothing answers what it sends. As under {@code run}, routine beacons wait for up to 60 ms.
 */
final class ReplayedNode implements AutoCloseable {
  private static final long MAX_DEFERRAL_US = 60_000;
  private static final String TOKEN = "token-for-benchmark";

  final AtomicLong sentDatagramCount = new AtomicLong();
  final Process process;

  private final DeviceTrace trace;
  private final long bootNs = System.nanoTime();
  private final DatagramChannel channel =
      DatagramChannel.open().bind(new InetSocketAddress(NetUtil.LOCALHOST4, 0));
  private final ByteBuffer buffer = ByteBuffer.allocateDirect(EmulatorRecords.MAX_BATCH_BYTES);
  private final EmulatorSignals signals;
  private @Nullable SocketAddress nodeAddress;

  /** Starts the node of the checkout {@code root}, with {@code jvmOptions} after its own. */
  ReplayedNode(DeviceTrace trace, Path root, String jvmOptions, Path directory) throws IOException {
    this.trace = trace;
    channel.configureBlocking(false);
    signals = new EmulatorSignals(directory.resolve("signals"));
    Files.write(directory.resolve("credentials.bin"), trace.credentials);
    Path configFile =
        Files.write(
            directory.resolve("node.conf"),
            List.of(
                "api_port = 0",
                "api_token = " + TOKEN,
                "emulator = 127.0.0.1:" + channel.socket().getLocalPort(),
                "emulator_media = " + joinWords(trace.media),
                "emulator_relays = " + joinWords(trace.relayIds),
                "clock_origin_us = " + (trace.bootClockUs - bootNs / 1_000),
                "wall_clock_offset_ms = " + (trace.bootWallTimeMs - System.currentTimeMillis())));
    ProcessBuilder builder =
        new ProcessBuilder(root + "/guardmesh", "node", "--config", configFile.toString())
            .redirectError(directory.resolve("node.log").toFile());
    // The launcher's own class path and main class become arguments of SeededNodeMain.
    builder
        .environment()
        .put(
            "GUARDMESH_JAVA_OPTS",
            "%s -cp %s/target/lib/*:target/test-classes %s %s"
                .formatted(
                    jvmOptions,
                    root,
                    SeededNodeMain.class.getName(),
                    HexFormat.of().formatHex(trace.entropy)));
    process = builder.start();
    process.getOutputStream().write('\n'); // The power-on.
    process.getOutputStream().flush();
  }

  private static String joinWords(Collection<?> words) {
    return words.stream().map(String::valueOf).collect(Collectors.joining(" "));
  }

  /** Waits for the node's API, and connects a client that listens and subscribes to alerts. */
  SocketClient connectClient() throws Exception {
    String line = process.inputReader().readLine();
    assertThat(line).startsWith("ready api_port=");
    SocketClient client = new SocketClient(Integer.parseInt(line.split("=", -1)[1]), TOKEN);
    client.call("listen");
    client.call("subscribe_alerts");
    return client;
  }

  long getUptimeUs() {
    return (System.nanoTime() - bootNs) / 1_000;
  }

  void sleepUntil(long uptimeUs) {
    while (getUptimeUs() < uptimeUs) {
      LockSupport.parkNanos(1_000 * (uptimeUs - getUptimeUs()));
    }
  }

  /** Sends every datagram of the trace at its time, and returns after the last one. */
  void replayTrace() throws IOException {
    List<DeviceTrace.Arrival> pending = new ArrayList<>();
    for (DeviceTrace.Arrival arrival : trace.arrivals) {
      if (!pending.isEmpty() && arrival.timeUs() > pending.get(0).timeUs() + MAX_DEFERRAL_US) {
        sendBatch(pending, pending.get(0).timeUs() + MAX_DEFERRAL_US);
      }
      pending.add(arrival);
      if (arrival.medium() != Medium.RADIO
          || (arrival.bytes()[0] & DatagramCodec.DEFERRABLE_FLAG) == 0) {
        sendBatch(pending, arrival.timeUs());
      }
    }
  }

  private void sendBatch(List<DeviceTrace.Arrival> arrivals, long uptimeUs) throws IOException {
    sleepUntil(uptimeUs);
    receiveNodeDatagrams();
    buffer.clear();
    for (DeviceTrace.Arrival arrival : arrivals) {
      signals.setFlags(
          trace.deviceId, arrival.radioBusyUs() != Host.UNAVAILABLE, arrival.isUplinkAttached());
      signals.setBusyUs(trace.deviceId, arrival.radioBusyUs());
      EmulatorRecords.append(
          buffer,
          arrival.medium(),
          AccessClass.VO,
          arrival.signalDbm(),
          (int) (uptimeUs - arrival.timeUs()),
          arrival.sender(),
          arrival.bytes());
    }
    arrivals.clear();
    if (nodeAddress != null) {
      channel.send(buffer.flip(), nodeAddress);
    }
  }

  /** Counts the datagrams that the node has sent, and empties its radio queues. */
  private void receiveNodeDatagrams() throws IOException {
    SocketAddress sender;
    while ((sender = channel.receive(buffer.clear())) != null) {
      nodeAddress = sender;
      EmulatorRecords.readAll(
          buffer.flip(),
          (medium, accessClass, signalDbm, ageUs, peerId, payload) -> {
            sentDatagramCount.incrementAndGet();
            if (medium == Medium.RADIO) {
              int count = signals.getDequeuedCount(trace.deviceId, accessClass);
              signals.setDequeuedCount(trace.deviceId, accessClass, count + 1);
            }
          });
    }
  }

  @Override
  public void close() throws IOException {
    process.destroy();
    process.onExit().join();
    channel.close();
  }
}
