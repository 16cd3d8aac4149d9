package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class PingServiceTest implements PingApi.Listener {
  private final TestNetwork network = new TestNetwork(1);
  private final List<PingApi> pings = new ArrayList<>();
  private final List<String> events = new ArrayList<>();

  PingServiceTest() {
    List<TestDevice> guards = network.addGuards(4);
    for (int index = 0; index < guards.size(); index++) {
      TestDevice.LinkStack stack = guards.get(index).bootLinkStack();
      pings.add(new RoutingService(stack.context(), stack.link(), this).getPing());
      if (index > 0) {
        network.connect(guards.get(index - 1), guards.get(index));
      }
    }
    network.runForMs(RoutingNetwork.SETTLE_MS);
  }

  @Override
  public void onPing(int source, long sequence, byte[] payload) {
    events.add("ping " + sequence + " from " + source + ": " + Arrays.toString(payload));
  }

  @Override
  public void onPingReply(int target, long sequence, int hopCount) {
    events.add("reply " + sequence + " from " + target + " after " + hopCount + " hops");
  }

  @Test
  void shouldReplyOnlyOnRequest() throws RefusedException {
    pings.get(0).sendPing(4, 10, new byte[] {1, 2}, false);
    pings.get(0).sendPing(4, 11, new byte[0], true);
    network.runForMs(100);
    assertThat(events)
        .containsExactly(
            "ping 10 from 1: [1, 2]", "ping 11 from 1: []", "reply 11 from 4 after 3 hops");
  }

  @Test
  void shouldRefuseAnInvalidPing() {
    assertRefused(0, 0, "invalid_target");
    assertRefused(65_536, 0, "invalid_target");
    assertRefused(4, 257, "too_large");
  }

  @Test
  void shouldRefuseAboveTheRateLimit() throws RefusedException {
    for (int sequence = 0; sequence < 200; sequence++) {
      pings.get(0).sendPing(4, sequence, new byte[0], false);
    }
    assertRefused(4, 0, "rate_limit");
  }

  private void assertRefused(int target, int payloadBytes, String reason) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> pings.get(0).sendPing(target, 0, new byte[payloadBytes], false))
        .matches(exception -> exception.getReason().equals(reason));
  }
}
