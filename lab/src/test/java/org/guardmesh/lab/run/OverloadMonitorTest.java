package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.guardmesh.lab.run.OverloadMonitor.Sample;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class OverloadMonitorTest {
  private final List<OverloadWarning> warnings = new ArrayList<>();
  private final OverloadMonitor monitor = new OverloadMonitor("alpha", warnings::add);

  @Test
  void warnsOfLagAtOnceAndAgainWhenItHasGrownFourfold() {
    long timeUs = 0;
    for (long lagMs : new long[] {199, 250, 999, 0, 1000}) {
      timeUs += 1_000_000;
      monitor.checkSample(new Sample(timeUs, 1000 * lagMs, 0, 0, List.of()));
    }

    assertThat(warnings)
        .extracting(OverloadWarning::text)
        .containsExactly(
            "alpha at 2.0 s: the emulator is 250 ms behind real time",
            "alpha at 5.0 s: the emulator is 1000 ms behind real time");
  }

  @Test
  void onlyTheDropsOfTheEmulatorsOwnSocketsCountAsLostFrames() {
    monitor.checkSample(new Sample(0, 0, 1, 2, List.of("beta")));

    assertThat(warnings)
        .extracting(OverloadWarning::hasLostFrames)
        .containsExactly(true, false, false);
    assertThat(warnings.get(2).text()).endsWith(": beta");
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void countsTheDatagramsThatAFullSocketDroppedEvenAfterItCloses() throws IOException {
    int sentCount = 10_000;
    int receivedCount = 0;
    SocketDrops drops = new SocketDrops();
    try (DatagramChannel receiver = DatagramChannel.open();
        DatagramChannel sender = DatagramChannel.open()) {
      receiver
          .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
          .configureBlocking(false);
      Set<Integer> ports = Set.of(receiver.socket().getLocalPort());
      assertThat(drops.countDrops(ports)).isZero();
      for (int count = 0; count < sentCount; count++) {
        sender.send(ByteBuffer.allocate(1000), receiver.getLocalAddress());
      }
      while (receiver.receive(ByteBuffer.allocate(1000)) != null) {
        receivedCount++;
      }
      assertThat(drops.countDrops(Set.of(sender.socket().getLocalPort()))).isZero();
      assertThat(drops.countDrops(ports)).isPositive();
    }

    assertThat(drops.countDrops(Set.of())).isEqualTo(sentCount - receivedCount);
  }
}
