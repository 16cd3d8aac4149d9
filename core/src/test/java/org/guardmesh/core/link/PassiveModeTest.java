package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A device that boots in passive mode beside a running one. */
class PassiveModeTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(2);
  private final List<String> received = new ArrayList<>();
  private LinkLayer running;
  private LinkLayer passive;

  @BeforeEach
  void bootPair() {
    network.connect(devices.get(0), devices.get(1));
    running = devices.get(0).bootLinkStack().link();
    network.runForMs(3_000);
    passive = devices.get(1).bootLinkStack().link();
    passive.enterPassiveMode();
    for (LinkLayer link : List.of(running, passive)) {
      link.registerReplaySafe(TextMessage.TYPE, (sender, message) -> received.add(message.text()));
    }
  }

  @Test
  void sendsNoDatagramUntilItLeavesPassiveMode() {
    List<TestDevice> senders = new ArrayList<>();
    network.setObserver(transmission -> senders.add(transmission.sender()));

    broadcastText(passive, "queued");
    network.runForMs(1_000);
    assertThat(senders).containsOnly(devices.get(0));

    passive.leavePassiveMode(true);
    network.runForMs(2);
    assertThat(received).containsExactly("queued");
    assertThat(running.findNeighbor(Medium.RADIO, 2).isVerified()).isTrue();
  }

  @Test
  void helloLetsItVerifyANeighbor() {
    passive.sendHello(new TextMessage("hello"));
    network.runForMs(1);
    running.sendEchoSoon(running.findNeighbor(Medium.RADIO, 2));
    network.runForMs(10);

    assertThat(passive.findNeighbor(Medium.RADIO, 1).isVerified()).isTrue();
  }

  @Test
  void deliversABoundedBufferAfterwards() {
    passive.bufferWhilePassive(TextMessage.TYPE);
    IntStream.range(0, 300).forEach(index -> broadcastText(running, "text " + index));
    assertThat(received).isEmpty();

    passive.leavePassiveMode(true);

    assertThat(received).hasSize(256).startsWith("text 0", "text 1");
  }

  @Test
  void discardsTheBufferIfTheKeyHasChanged() {
    passive.bufferWhilePassive(TextMessage.TYPE);
    broadcastText(running, "under the old key");

    passive.leavePassiveMode(false);

    assertThat(received).isEmpty();
  }

  @Test
  void dropsTypesWithoutBuffering() {
    broadcastText(running, "text");

    passive.leavePassiveMode(true);

    assertThat(received).isEmpty();
  }

  private void broadcastText(LinkLayer link, String text) {
    link.broadcast(Medium.RADIO, TrafficClass.SIGNAL, new TextMessage(text), Timer.NEVER);
    network.runForMs(2);
  }
}
