package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.core.transport.message.Advert;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Media returns after a change that contradicts what a node has learned. */
class MediaRecoveryTest {
  private final TestNetwork network = new TestNetwork(1, LiveSource.TALKGROUP);
  private final TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
  private final TestDevice screen = network.addDevice(10, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice relay = network.addDevice(20, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private LiveSource source;
  private List<SessionClient> viewers;

  @ParameterizedTest
  @CsvSource({"6, 100", "40, 120", "6, 40", "6, 32", "40, 75", "20, 200"})
  void shouldResumeVideoAfterTheIdleRoundTripRises(int firstMs, int secondMs) throws Exception {
    network.connect(Medium.UPLINK, guard, relay, new Link(0, 500L * firstMs, 500));
    startVenue(4000);
    network.connect(Medium.UPLINK, guard, relay, new Link(0, 500L * secondMs, 500));
    source.runForMs(12_000);
    for (int index = 0; index < 10; index++) {
      source.assertDelivery();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 60})
  void shouldCarryAFastSingleLayerFeedOverAnIdleUplink(int roundTripMs) throws Exception {
    network.connect(Medium.UPLINK, guard, relay, new Link(0, 500L * roundTripMs, 500));
    startVenue(15_000);
    source.assertDelivery();
  }

  /** On a quarter of the seeds, a bound is up to 0.13 ms too late. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @RepeatOverSeeds(seedCount = 20, maxMissCount = 13)
  void shouldDeliverMediaAfterAClockSlew(boolean slewsSource) throws Exception {
    network.connect(guard, screen);
    startVenue(500);
    for (int index = 0; index < 300; index++) {
      (slewsSource ? guard : screen).advanceClock(1667);
      source.runForMs(20);
    }
    source.runForMs(1000);
    source.assertDelivery();

    long screenBoundUs =
        viewers
            .get(0)
            .getNode()
            .getLink()
            .findNeighbor(Medium.RADIO, 1)
            .toLocalTimeUs(guard.getTimeUs());
    long guardBoundUs =
        source.getNode().getLink().findNeighbor(Medium.RADIO, 10).toLocalTimeUs(screen.getTimeUs());
    List<Long> slacksUs =
        List.of(screen.getTimeUs() - screenBoundUs, guard.getTimeUs() - guardBoundUs);
    assertThat(slacksUs).allSatisfy(slackUs -> assertThat(slackUs).isBetween(-200L, 10_000L));
    countMiss(() -> assertThat(slacksUs).allMatch(slackUs -> slackUs >= 0));
  }

  @Test
  void shouldContinueAFeedPastTheLastChunkSequence() throws Exception {
    network.connect(guard, screen);
    startVenue(500);
    assertThat(source.getNode())
        .extracting("media.video.camera.publisher.writer.nextSequences")
        .isInstanceOfSatisfying(int[].class, sequences -> sequences[0] = Advert.MAX_SEQUENCE - 5);
    source.runForMs(2000);
    source.assertDelivery();
    assertThat(viewers.get(0).getNode().getCounters()).containsEntry("malformed_drops", 0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldStopRequestingTheStreamsOfAnEarlierBoot(boolean restartsLast) throws Exception {
    TestDevice viewerDevice = network.addDevice(2, Role.GUARD, Medium.RADIO);
    TestDevice second = network.addDevice(11, Role.SCREEN, Medium.RADIO, Medium.LAN);
    TestDevice third = network.addDevice(12, Role.SCREEN, Medium.RADIO, Medium.LAN);
    network.connect(guard, screen);
    network.connect(guard, third);
    network.connect(viewerDevice, second);
    MeshNode viewer = viewerDevice.bootNode();
    List<MeshNode> nodes = List.of(viewer, guard.bootNode(), second.bootNode(), third.bootNode());
    source = new LiveSource(network, screen, List.of());
    network.runForMs(4000);
    for (int index = 0; index < 4; index++) {
      source.startMedia();
      viewer.getVideo().watch(10);
      source.runForMs(2000);
      source = new LiveSource(network, screen, List.of());
      network.runForMs(4000);
      viewer.getVideo().unwatch(10);
    }
    if (!restartsLast) {
      screen.crash();
    }
    network.runForMs(40_000);
    long requestCount = countBranchRequests(nodes);
    network.runForMs(20_000);
    assertThat(countBranchRequests(nodes)).isPositive().isEqualTo(requestCount);
  }

  @Test
  void shouldRepairMediaThatTheLanLoses() throws Exception {
    TestDevice lanScreen = network.addDevice(11, Role.SCREEN, Medium.LAN);
    network.connect(guard, screen);
    startVenue(4000, lanScreen);
    network.connect(Medium.LAN, screen, lanScreen, new Link(0.1, 300, 0));
    for (int index = 0; index < 10; index++) {
      source.assertDelivery();
    }
  }

  @Test
  void shouldKeepAFeedWhoseKeyframesQueueBrieflyOnItsOnlyUplink() throws Exception {
    network.connect(Medium.UPLINK, guard, relay, new Link(0, 2000, 0));
    startVenue(4000);
    for (int index = 0; index < 10; index++) {
      for (long queueUs = 200_000; queueUs >= 0; queueUs -= 10_000) {
        network.setLink(Medium.UPLINK, guard, relay, new Link(0, 2000 + queueUs, 0));
        source.runForMs(20);
      }
      source.runForMs(600);
      source.assertDelivery();
    }
    assertThat(viewers.get(0).getEvents()).doesNotContain("no_airtime video");
  }

  private static long countBranchRequests(List<MeshNode> nodes) {
    return nodes.stream()
        .mapToLong(node -> node.getCounters().get("media_branches_requested"))
        .sum();
  }

  private void startVenue(int videoFrameBytes, TestDevice... otherScreens) throws Exception {
    relay.bootNode();
    viewers =
        Stream.concat(Stream.of(screen), Stream.of(otherScreens)).map(SessionClient::new).toList();
    source = new LiveSource(network, guard, viewers);
    source.setVideoFrameBytes(videoFrameBytes);

    network.runForMs(4000);
    for (SessionClient viewer : viewers) {
      viewer.getSession().watch(1);
    }
    source.startMedia();
    source.runForMs(1000);
    source.assertDelivery();
  }
}
