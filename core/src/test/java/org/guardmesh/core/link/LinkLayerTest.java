package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.core.testing.TestNetwork.Transmission;
import org.guardmesh.core.wire.DatagramCodec;
import org.guardmesh.core.wire.Message;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Delivery, authentication and freshness between two neighbors, with a third in range. */
class LinkLayerTest {
  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = network.addGuards(3);
  private final TestDevice senderDevice = devices.get(0);
  private final TestDevice receiverDevice = devices.get(1);
  private final List<String> received = new ArrayList<>();
  private final List<Transmission> sent = new ArrayList<>();
  private LinkLayer sender;
  private LinkLayer receiver;
  private NodeContext receiverContext;

  @BeforeEach
  void bootPair() {
    network.connectAll(devices, Link.CLEAN);
    sender = senderDevice.bootLinkStack().link();
    bootReceiver();
    network.setObserver(
        transmission -> {
          if (transmission.sender() == senderDevice) {
            sent.add(transmission);
          }
        });
    network.runForMs(200);
  }

  @Test
  void shouldVerifyBothWaysSoonAfterBoot() {
    assertThat(sender.findNeighbor(Medium.RADIO, 2).getCost()).isLessThan(Neighbor.UNUSABLE_COST);
    assertThat(receiver.findNeighbor(Medium.RADIO, 1).isVerified()).isTrue();
  }

  @Test
  void shouldTightenTheClockBoundSoonAfterASlowHandshake() {
    network.connectAll(devices, new Link(0, 60_000, 0));
    bootReceiver();
    network.runForMs(1_000);
    network.connectAll(devices, Link.CLEAN);
    network.runForMs(1_000);

    long boundUs = receiver.findNeighbor(Medium.RADIO, 1).toLocalTimeUs(senderDevice.getTimeUs());
    assertThat(receiverDevice.getTimeUs() - boundUs).isBetween(0L, 3_000L);
  }

  @Test
  void shouldAggregateQueuedMessagesInPriorityOrder() {
    sent.clear();
    broadcast(TrafficClass.BASE_VIDEO, "video");
    broadcast(TrafficClass.ALERT, "alert");
    broadcast(TrafficClass.SIGNAL, "signal");
    network.runForMs(1);
    assertThat(received).containsExactly("signal", "alert", "video");
    assertThat(sent).hasSize(1);
  }

  @Test
  void shouldMarkOnlySettledBeaconsAsDeferrable() {
    assertThat(sent).isNotEmpty().noneMatch(LinkLayerTest::isDeferrable);
    network.runForMs(30_000);
    sent.clear();
    network.runForMs(2_000);
    assertThat(sent).isNotEmpty().allMatch(LinkLayerTest::isDeferrable);

    sent.clear();
    for (int elapsedMs = 0; elapsedMs < 1_000; elapsedMs++) {
      broadcast(TrafficClass.ALERT, "a".repeat(500));
      network.runForMs(1);
    }
    assertThat(sent)
        .filteredOn(each -> each.bytes().length > 500)
        .isNotEmpty()
        .noneMatch(LinkLayerTest::isDeferrable);
  }

  private static boolean isDeferrable(Transmission transmission) {
    return (transmission.bytes()[0] & DatagramCodec.DEFERRABLE_FLAG) != 0;
  }

  @Test
  void shouldCarryTheLargestMessage() {
    String text = "x".repeat(Message.MAX_BODY_BYTES - 2);
    broadcast(TrafficClass.ALERT, text);
    network.runForMs(1);
    assertThat(received).containsExactly(text);
  }

  @Test
  void shouldLetAnAlertOvertakeABurstAndDropWhatMissesItsDeadline() {
    long deadlineUs = senderDevice.getTimeUs() + 20_000;
    for (int index = 0; index < 100; index++) {
      sender.broadcast(
          Medium.RADIO, TrafficClass.BASE_VIDEO, new TextMessage("v".repeat(1400)), deadlineUs);
    }
    network.runForMs(1);
    broadcast(TrafficClass.ALERT, "alert");
    network.runForMs(100);
    assertThat(received.indexOf("alert")).isBetween(1, 7);
    assertThat(received).hasSizeBetween(25, 45);
  }

  @Test
  void shouldDropOnlyTheSuspendedClassAndOnlyUntilTheSuspensionEnds() {
    sender.suspendUntil(TrafficClass.BULK, senderDevice.getTimeUs() + 5000);
    broadcast(TrafficClass.BULK, "dropped");
    broadcast(TrafficClass.ALERT, "alert");
    network.runForMs(10);
    broadcast(TrafficClass.BULK, "bulk");
    network.runForMs(1);
    assertThat(received).containsExactly("alert", "bulk");
  }

  @Test
  void shouldSuspendOneClassButNoAlertMessage() {
    int alertCode = 32;
    int otherCode = 20;
    sender.suspendUntil(TrafficClass.BULK, senderDevice.getTimeUs() + 5000);
    assertThat(sender.isSuspended(TrafficClass.BULK, otherCode)).isTrue();
    assertThat(sender.isSuspended(TrafficClass.BULK, alertCode)).isFalse();
    assertThat(sender.isSuspended(TrafficClass.VOICE, otherCode)).isFalse();
    network.runForMs(10);
    assertThat(sender.isSuspended(TrafficClass.BULK, otherCode)).isFalse();
  }

  @Test
  void shouldRejectAReplay() {
    broadcast(TrafficClass.ALERT, "once");
    network.runForMs(1);
    replayAll(receiverDevice);
    assertThat(received).containsExactly("once");
    assertThat(getCount(LinkCounter.DATAGRAM_REPLAY_DROPS)).isEqualTo(sent.size());
  }

  @Test
  void shouldNotVerifyARecordedSessionAfterARestart() {
    broadcast(TrafficClass.ALERT, "recorded");
    network.runForMs(1);
    senderDevice.crash();
    received.clear();
    bootReceiver();
    replayAll(receiverDevice);
    assertThat(received).isEmpty();
    assertThat(receiver.findNeighbor(Medium.RADIO, 1).isVerified()).isFalse();
  }

  @Test
  void shouldBindAUnicastToItsReceiverAndMedium() {
    TestDevice.LinkStack third = devices.get(2).bootLinkStack();
    network.runForMs(200);
    sent.clear();
    sender.unicast(
        sender.findNeighbor(Medium.RADIO, 2),
        TrafficClass.ALERT,
        new TextMessage("a"),
        Timer.NEVER);
    sender.flush();
    Datagram datagram = new Datagram(sent.get(0).bytes());
    receiverDevice.receive(Medium.LAN, 0, datagram);
    assertThat(received).isEmpty();
    receiverDevice.receive(Medium.RADIO, 0, datagram);
    devices.get(2).receive(Medium.RADIO, 0, datagram);
    assertThat(received).containsExactly("a");
    assertThat(third.context().exportCounters()).containsEntry("datagram_authentication_drops", 1L);
  }

  @Test
  void shouldRejectEveryModifiedByte() {
    sent.clear();
    broadcast(TrafficClass.ALERT, "intact");
    sender.flush();
    byte[] original = sent.get(0).bytes();
    for (int index = 0; index < original.length; index++) {
      byte[] modified = original.clone();
      modified[index] ^= 1;
      receiverDevice.receive(Medium.RADIO, 0, new Datagram(modified));
    }
    assertThat(received).isEmpty();
    network.runForMs(1);
    assertThat(received).containsExactly("intact");
  }

  @Test
  void shouldAcceptReorderedDatagramsOnceEach() {
    network.setLink(Medium.RADIO, senderDevice, receiverDevice, new Link(0, 300, 20_000));
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      expected.add("message " + index);
      broadcast(TrafficClass.ALERT, expected.get(index));
      network.runForMs(1);
    }
    network.runForMs(50);
    replayAll(receiverDevice);
    assertThat(received).isNotEqualTo(expected).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void shouldDropWhatWaitedInTheSocketBufferDuringAPause() {
    receiverDevice.pause();
    broadcast(TrafficClass.VOICE, "stale");
    network.runForMs(1200);
    broadcast(TrafficClass.VOICE, "fresh");
    network.runForMs(10);
    receiverDevice.resume();
    assertThat(received).containsExactly("fresh");
    assertThat(getCount(LinkCounter.MESSAGE_STALE_DROPS)).isEqualTo(1);
  }

  @Test
  void shouldAcceptARestartedNeighborAtOnce() {
    network.runForMs(5000);
    sender = senderDevice.bootLinkStack().link();
    network.runForMs(200);
    broadcast(TrafficClass.ALERT, "new boot");
    network.runForMs(1);
    assertThat(received).containsExactly("new boot");
  }

  private void bootReceiver() {
    TestDevice.LinkStack stack = receiverDevice.bootLinkStack();
    receiver = stack.link();
    receiverContext = stack.context();
    receiver.register(TextMessage.TYPE, (neighbor, message) -> received.add(message.text()));
  }

  private void broadcast(TrafficClass trafficClass, String text) {
    sender.broadcast(Medium.RADIO, trafficClass, new TextMessage(text), Timer.NEVER);
  }

  private void replayAll(TestDevice target) {
    for (Transmission transmission : List.copyOf(sent)) {
      target.receive(Medium.RADIO, senderDevice.getAddress(), new Datagram(transmission.bytes()));
    }
  }

  private long getCount(LinkCounter counter) {
    return receiverContext.getCounters(LinkCounter.class).get(counter);
  }
}
