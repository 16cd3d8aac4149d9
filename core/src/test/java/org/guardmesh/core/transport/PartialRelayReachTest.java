package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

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
    KnownIssues.expectFailure("relays-6", source::assertDelivery);

    // The search starts after 10 s, and a guard with four neighbors probes within 30 s.
    source.runForMs(35_000);
    source.assertDelivery();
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
