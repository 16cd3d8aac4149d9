package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.UplinkPort;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The two relays share no LAN, and only one guard reaches both. */
class PartialRelayReachTest {
  private static final Link CELL = new Link(0, 5000, 0);

  private final TestNetwork network = new TestNetwork(1, LiveSource.TALKGROUP);
  private final TestDevice screen = network.addDevice(10, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice nearRelay = network.addDevice(20, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private final TestDevice farRelay = network.addDevice(21, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private final List<TestDevice> guards =
      IntStream.rangeClosed(1, 4)
          .mapToObj(id -> network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK))
          .toList();
  private final TestDevice bridge = guards.get(3);

  @Test
  void shouldJoinARelayOffTheLanThroughAnIsolatedGuard() throws Exception {
    network.connect(Medium.UPLINK, guards.get(0), farRelay, CELL);
    bootRelays(List.of(farRelay));
    bridge.bootNode();
    SessionClient viewer = new SessionClient(screen);
    LiveSource source = new LiveSource(network, guards.get(0), List.of(viewer));
    network.runForMs(20_000);
    viewer.getSession().watch(1);
    source.startMedia();
    source.runForMs(2000);
    source.assertDelivery();
    assertThat(viewer.getNode().getPresence().getContacts())
        .anyMatch(contact -> contact.deviceId() == 1 && contact.isInContact());
  }

  @Test
  void shouldReturnTrafficToARelayOffTheLanOnlyWhileAGuardDependsOnIt() throws Exception {
    bootRelays(List.of(farRelay));
    UplinkPort port = bridge.bootNode().getLink().getUplinkPort();
    SessionClient viewer = new SessionClient(screen);
    network.runForMs(300_000);
    assertThat(port.getBridges()).hasSize(2);
    assertThat(port.isSpanningSites() || port.isReturningLinkState()).isFalse();

    network.connect(Medium.UPLINK, guards.get(0), farRelay, CELL);
    LiveSource source = new LiveSource(network, guards.get(0), List.of(viewer));
    network.runForMs(3000);
    viewer.getSession().watch(1);
    source.startMedia();
    source.runForMs(2000);
    source.assertDelivery();

    guards.get(0).crash();
    network.runForMs(3000);
    assertThat(port.isSpanningSites() || port.isReturningLinkState()).isFalse();
  }

  @Test
  void shouldReturnLinkStateBetweenTwoPostsThroughOneGuardForEachRelay() {
    TestDevice farScreen = network.addDevice(11, Role.SCREEN, Medium.LAN);
    Map<TestDevice, UplinkPort> ports = new HashMap<>();
    bootRelays(List.of(farRelay, farScreen));
    List.of(screen, farScreen).forEach(TestDevice::bootNode);
    for (TestDevice guard : guards) {
      network.connect(Medium.UPLINK, guard, nearRelay, CELL);
      network.connect(Medium.UPLINK, guard, farRelay, CELL);
      ports.put(guard, guard.bootNode().getLink().getUplinkPort());
    }
    network.runForMs(6000);
    for (int round = 0; round < 2; round++) {
      network.runForMs(3000);
      List<TestDevice> returning =
          ports.keySet().stream().filter(guard -> ports.get(guard).isReturningLinkState()).toList();
      assertThat(returning).hasSizeBetween(1, 2);
      returning.forEach(TestDevice::crash);
      returning.forEach(ports::remove);
    }
  }

  @Test
  void shouldJoinTheWiredRadioOfARelayOffTheLan() throws Exception {
    TestDevice wiredRadio = network.addDevice(30, Role.WIRED_RADIO, Medium.RADIO, Medium.LAN);
    network.connect(guards.get(0), wiredRadio);
    bootRelays(List.of(farRelay, wiredRadio));
    List.of(bridge, wiredRadio).forEach(TestDevice::bootNode);
    SessionClient viewer = new SessionClient(screen);
    LiveSource source = new LiveSource(network, guards.get(0), List.of(viewer));
    network.runForMs(20_000);
    viewer.getSession().watch(1);
    source.startMedia();
    source.runForMs(2000);
    source.assertDelivery();
  }

  @Test
  void shouldReportCommandReachableWhileAnIsolatedGuardJoinsTheRelays() {
    network.connect(Medium.UPLINK, guards.get(0), farRelay, CELL);
    bootRelays(List.of(farRelay));
    List.of(bridge, screen).forEach(TestDevice::bootNode);
    MeshNode node = guards.get(0).bootNode();
    network.runForMs(8000);
    assertCommandReachable(node, true);

    screen.crash();
    network.runForMs(4000);
    assertCommandReachable(node, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldReportCommandReachableThroughEitherRelayOffTheLan(boolean bridgesNearRelay) {
    network.connect(Medium.LAN, nearRelay, screen, null);
    network.connect(bridge, screen);
    network.connect(Medium.UPLINK, guards.get(0), nearRelay, CELL);
    network.connect(Medium.UPLINK, guards.get(0), farRelay, new Link(0, 50_000, 0));
    bootRelays(List.of(farRelay));
    network.connect(Medium.UPLINK, bridge, bridgesNearRelay ? farRelay : nearRelay, null);
    List.of(bridge, screen).forEach(TestDevice::bootNode);
    MeshNode node = guards.get(0).bootNode();
    network.runForMs(8000);
    assertCommandReachable(node, true);
  }

  @Test
  void shouldBridgeTwoPostsAlthoughTheProberReachesOnlyTheNearRelay() throws Exception {
    TestDevice farScreen = network.addDevice(11, Role.SCREEN, Medium.LAN);
    network.connectAll(guards, Link.CLEAN);
    for (TestDevice guard : guards) {
      network.connect(guard, screen);
      network.connect(Medium.UPLINK, guard, nearRelay, CELL);
    }
    bootRelays(List.of(farRelay, farScreen));
    List<SessionClient> viewers = List.of(new SessionClient(screen), new SessionClient(farScreen));
    LiveSource source = new LiveSource(network, guards.get(0), viewers);
    guards.subList(1, 3).forEach(TestDevice::bootNode);
    network.runForMs(8000);
    bridge.bootNode();
    network.runForMs(5000);
    for (SessionClient viewer : viewers) {
      viewer.getSession().watch(1);
    }
    source.startMedia();
    source.runForMs(2000);
    source.assertDelivery();

    source.runForMs(35_000);
    source.assertDelivery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldJoinTheRelaysThroughTwoGuardsThatEachReachOne(boolean hasFarScreen) throws Exception {
    List<TestDevice> farLan = new ArrayList<>(List.of(farRelay));
    if (hasFarScreen) {
      farLan.add(network.addDevice(11, Role.SCREEN, Medium.LAN));
      farLan.get(1).bootNode();
    }
    bootRelays(farLan);
    network.connect(Medium.UPLINK, bridge, farRelay, null);
    network.connect(bridge, guards.get(1));
    guards.subList(0, 2).forEach(guard -> network.connect(Medium.UPLINK, guard, farRelay, CELL));
    List.of(bridge, guards.get(1)).forEach(TestDevice::bootNode);
    SessionClient viewer = new SessionClient(screen);
    LiveSource source = new LiveSource(network, guards.get(0), List.of(viewer));
    network.runForMs(20_000);
    viewer.getSession().watch(1);
    source.startMedia();
    source.runForMs(2000);
    source.assertDelivery();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldCarrySpeechBetweenTheLoneGuardsOfTwoRelays(boolean isLanSplit) throws Exception {
    bootRelays(isLanSplit ? List.of(farRelay) : List.of());

    assertThat(countSpeechBetweenLoneGuards()).isGreaterThan(100);
  }

  @Test
  void shouldCarrySpeechThroughAMeshBridgeThatReachesOnlyTheRelayOffTheLan() throws Exception {
    bootRelays(List.of(farRelay));
    network.connect(Medium.UPLINK, bridge, nearRelay, null);

    int frameCount = countSpeechBetweenLoneGuards();

    KnownIssues.expectFailure("relays-13", () -> assertThat(frameCount).isGreaterThan(100));
  }

  /** Returns how many of 150 frames pass from the near relay's lone guard to the far relay's. */
  private int countSpeechBetweenLoneGuards() throws Exception {
    network.connect(bridge, screen);
    network.connect(Medium.UPLINK, guards.get(0), nearRelay, CELL);
    network.connect(Medium.UPLINK, guards.get(1), farRelay, CELL);
    List.of(bridge, screen).forEach(TestDevice::bootNode);
    SessionClient listener = new SessionClient(guards.get(1));
    LiveSource source = new LiveSource(network, guards.get(0), List.of(listener));
    network.runForMs(20_000);
    source.getNode().getVideo().startPublishing("test");
    source.getNode().getVoice().pressTalk(LiveSource.TALKGROUP, false);
    source.runForMs(3000);
    return listener.getSpeech().size();
  }

  private void assertCommandReachable(MeshNode node, boolean isExpected) {
    for (int index = 0; index < 50; index++) {
      network.runForMs(200);
      assertThat(node.isCommandReachable()).isEqualTo(isExpected);
    }
  }

  private void bootRelays(List<TestDevice> farLan) {
    for (TestDevice device : farLan) {
      network.connect(Medium.LAN, device, screen, null);
      network.connect(Medium.LAN, device, nearRelay, null);
    }
    for (TestDevice relay : List.of(nearRelay, farRelay)) {
      network.connect(Medium.UPLINK, bridge, relay, CELL);
      relay.bootNode();
    }
  }
}
