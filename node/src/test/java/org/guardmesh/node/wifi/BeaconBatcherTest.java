package org.guardmesh.node.wifi;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.node.loop.EventLoop;
import org.guardmesh.node.loop.UdpSocket;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Gate
class BeaconBatcherTest {
  private long nowUs = 1_000_000;
  private long wallOffsetUs = 5_000_000_000L;

  @Test
  @EnabledOnOs(OS.LINUX)
  void routineBeaconWaitsAndKeepsItsArrivalTimeAndOrder() throws Exception {
    LongSupplier clockUs = () -> System.nanoTime() / 1_000;
    BeaconBatcher batcher = new BeaconBatcher(clockUs);
    List<Integer> flags = new ArrayList<>();
    List<Long> waitsUs = new ArrayList<>();
    UdpSocket.Receiver receiver =
        (datagram, sender) -> {
          flags.add((int) datagram.get());
          waitsUs.add(-batcher.getArrivalTimeUs() + clockUs.getAsLong());
        };
    EventLoop loop = new EventLoop();
    try {
      InetSocketAddress anyPort = new InetSocketAddress(NetUtil.LOCALHOST4, 0);
      List<UdpSocket> sockets =
          List.of(
              new UdpSocket(loop, anyPort, 100, receiver),
              new UdpSocket(loop, anyPort, 100, receiver));
      batcher.splitBroadcasts(sockets.get(0), sockets.get(1));
      loop.runOnce(0);
      loop.runOnce(50_000);
      byte[] beacon = {DatagramCodec.DEFERRABLE_FLAG};

      long sentUs = clockUs.getAsLong();
      sendToAll(sockets, beacon);
      loop.runOnce(50_000);
      assertThat(waitsUs.get(0)).isBetween(10_000L, clockUs.getAsLong() - sentUs);

      Thread.sleep(2);
      sendToAll(sockets, beacon);
      sendToAll(sockets, new byte[1]);
      loop.runOnce(50_000);
      assertThat(flags)
          .containsExactly(DatagramCodec.DEFERRABLE_FLAG, DatagramCodec.DEFERRABLE_FLAG, 0);
    } finally {
      loop.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"30000, 0", "-30000, 0", "0, 30000", "0, -30000", "0, 3600000000"})
  void wallClockStepNeverMakesArrivalEarlier(long stepBeforeUs, long stepAfterUs) {
    KernelTimestamps timestamps = new KernelTimestamps(() -> nowUs, () -> nowUs + wallOffsetUs);
    nowUs += 40_000;
    wallOffsetUs += stepBeforeUs;
    long arrivalUs = nowUs;
    long timestampUs = nowUs + wallOffsetUs;
    nowUs += 40_000;
    wallOffsetUs += stepAfterUs;

    assertThat(timestamps.toDeviceTimeUs(timestampUs)).isBetween(arrivalUs, nowUs);
    nowUs += 5_000_000;
    assertThat(timestamps.toDeviceTimeUs(timestampUs))
        .isEqualTo(nowUs - KernelTimestamps.MAX_WAIT_US);
  }

  private static void sendToAll(List<UdpSocket> sockets, byte[] bytes) throws IOException {
    for (UdpSocket socket : sockets) {
      socket.send(
          ByteBuffer.wrap(bytes), new InetSocketAddress(NetUtil.LOCALHOST4, socket.getLocalPort()));
    }
  }
}
