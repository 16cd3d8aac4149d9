package org.guardmesh.core.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A radio chain: screen 10, guards 1 to 4, screen 11. Guard 1 is the source. */
class SplitCommandMediaTest {
  private final TestNetwork network = new TestNetwork(1, LiveSource.TALKGROUP);
  private final TestDevice sourceDevice =
      network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
  private final List<TestDevice> forwarders =
      Stream.of(2, 3, 4)
          .map(id -> network.addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK))
          .toList();
  private final TestDevice nearScreen =
      network.addDevice(10, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice farScreen = network.addDevice(11, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final List<TestDevice> relays = new ArrayList<>();
  private List<MeshNode> forwarderNodes;
  private List<SessionClient> viewers;
  private LiveSource source;

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void shouldServeScreensWhoseLanWorksOneWay(boolean cutsTowardsFarScreen, boolean hasLowerScreen)
      throws Exception {
    if (hasLowerScreen) {
      network.addDevice(9, Role.SCREEN, Medium.LAN).bootNode();
    }
    startVenue();
    network.setLink(
        Medium.LAN,
        cutsTowardsFarScreen ? nearScreen : farScreen,
        cutsTowardsFarScreen ? farScreen : nearScreen,
        null);
    source.runForMs(8000);
    source.assertDelivery();
    source.runForMs(35_000);
    source.assertDelivery();
  }

  @Test
  void shouldServeAScreenOffTheLanWhileAnUplinkIsCheaper() throws Exception {
    TestDevice relay = addRelay(20);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    source.runForMs(5000);
    network.connect(Medium.LAN, farScreen, nearScreen, null);
    network.connect(Medium.LAN, farScreen, relay, null);
    source.runForMs(8000);
    source.assertDelivery();
  }

  @Test
  void shouldLeaveARelayWithinTwoSecondsOfItsLanFailure() throws Exception {
    TestDevice relay = addRelay(20);
    TestDevice slowerRelay = network.addDevice(21, Role.RELAY, Medium.LAN, Medium.UPLINK);
    network.connect(Medium.UPLINK, sourceDevice, slowerRelay, new Link(0, 40_000, 0));
    relays.add(slowerRelay);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    source.runForMs(5000);
    network.connect(Medium.LAN, relay, nearScreen, null);
    network.connect(Medium.LAN, relay, farScreen, null);
    network.connect(Medium.LAN, relay, slowerRelay, null);
    source.runForMs(2000);
    source.assertDelivery();
  }

  @Test
  void shouldServeTwoPostsThatOnlyTheSourcesUplinksJoin() throws Exception {
    List<TestDevice> nearPost = List.of(nearScreen, addRelay(20));
    List<TestDevice> farPost = List.of(farScreen, addRelay(21));
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    forwarders.forEach(TestDevice::crash);
    nearPost.forEach(near -> farPost.forEach(far -> network.connect(Medium.LAN, near, far, null)));
    source.runForMs(10_000);
    source.assertDelivery();
  }

  @Test
  void shouldBypassAWiredRadioThatOnlyReceivesOnItsLan() throws Exception {
    TestDevice wiredRadio = network.addDevice(30, Role.WIRED_RADIO, Medium.RADIO, Medium.LAN);
    network.connect(sourceDevice, wiredRadio);
    relays.add(wiredRadio);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.setLink(Medium.LAN, wiredRadio, nearScreen, null);
    network.setLink(Medium.LAN, wiredRadio, farScreen, null);
    source.runForMs(8000);
    source.assertDelivery();
  }

  @Test
  void shouldNotLeaveDemandsToALowerScreenThatOnlySendsOnItsLan() throws Exception {
    TestDevice lowerScreen = network.addDevice(9, Role.SCREEN, Medium.LAN);
    SessionClient lowerViewer = new SessionClient(lowerScreen);
    startVenue();
    lowerViewer.getSession().watch(2);
    source.runForMs(2000);
    network.setLink(Medium.LAN, nearScreen, lowerScreen, null);
    network.setLink(Medium.LAN, farScreen, lowerScreen, null);
    source.runForMs(15_000);
    source.assertDelivery();
  }

  @Test
  void shouldServeARestartedScreenOfASplitCommand() throws Exception {
    network.connect(Medium.LAN, nearScreen, farScreen, null);
    startVenue();
    source.runForMs(12_000);
    for (int index = 0; index < 3; index++) {
      viewers.get(1).restart();
      viewers.get(1).getSession().watch(1);
      source.runForMs(1500);
      source.assertDelivery();
    }
  }

  @Test
  void shouldKeepTheMeshPathWhenThePostWithTheHigherCounterStops() throws Exception {
    network.connect(Medium.LAN, nearScreen, farScreen, null);
    nearScreen.bootNode();
    network.runForMs(60_000);
    sourceDevice.bootNode();
    farScreen.bootNode();
    bootChain();
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.runForMs(3000);
    network.connect(sourceDevice, nearScreen);
    network.runForMs(10_000);
    nearScreen.crash();
    for (int index = 0; index < 60; index++) {
      network.runForMs(100);
      assertThat(forwarderNodes).allMatch(node -> node.getCommandGradient().hasMeshPath());
    }
    farScreen.crash();
    network.runForMs(3500);
    for (int index = 0; index < 100; index++) {
      network.runForMs(100);
      assertThat(forwarderNodes).noneMatch(node -> node.getCommandGradient().hasMeshPath());
    }
  }

  @Test
  void shouldServeScreensWithTheMediaOfALoneGuardWhoseOnlyRelayIsOffTheLan() throws Exception {
    TestDevice relay = addRelay(20);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.connect(Medium.LAN, relay, farScreen, null);
    network.connect(Medium.LAN, relay, nearScreen, null);
    source.runForMs(12_000);
    source.assertDelivery();
  }

  @Test
  void shouldServeAScreenThatOnlyTheSourcesRelayDoesNotReach() throws Exception {
    TestDevice relay = addRelay(20);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    source.runForMs(5000);
    source.assertDelivery();
    network.connect(Medium.LAN, relay, nearScreen, null);
    source.runForMs(5000);
    source.assertDelivery();

    // The next talk spurt also needs its announcement.
    source.getNode().getVoice().releaseTalk(LiveSource.TALKGROUP);
    network.runForMs(30_000);
    source.getNode().getVoice().pressTalk(LiveSource.TALKGROUP, true);
    source.runForMs(1000);
    source.assertDelivery();
    assertThat(viewers.get(0).getNode().getPresence().getContacts())
        .allMatch(PresenceService.Contact::isInContact);
  }

  @Test
  void shouldRepeatOnTheLanWhileALowerRepeaterStarts() throws Exception {
    TestDevice lowerScreen = network.addDevice(9, Role.SCREEN, Medium.LAN);
    TestDevice relay = addRelay(20);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    network.connect(Medium.RADIO, forwarders.get(0), nearScreen, null);
    network.connect(Medium.RADIO, forwarders.get(0), forwarders.get(1), null);
    network.connect(Medium.LAN, relay, nearScreen, null);
    source.runForMs(10_000);
    source.assertDelivery();
    lowerScreen.bootNode();
    for (int index = 0; index < 3; index++) {
      source.assertDelivery();
    }
  }

  /** The outage depends on when the fault starts. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 400, 900, 1500})
  void shouldNotRouteThroughARelayThatOnlySendsOnItsLan(int delayMs) throws Exception {
    TestDevice receivingRelay = addRelay(20);
    TestDevice sendingRelay = addRelay(21);
    startVenue();
    source.runForMs(delayMs);
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    for (TestDevice screen : List.of(nearScreen, farScreen)) {
      network.setLink(Medium.LAN, receivingRelay, screen, null);
      network.setLink(Medium.LAN, screen, sendingRelay, null);
    }
    network.setLink(Medium.LAN, receivingRelay, sendingRelay, null);
    source.runForMs(6000);
    source.assertDelivery();
    for (SessionClient viewer : viewers) {
      assertThat(viewer.getNode().getRouting().getRouter().findRoute(1).cost())
          .isGreaterThan(2 * Neighbor.UPLINK_COST);
    }
  }

  /** The outage depends on when the split ends. */
  @ParameterizedTest
  @ValueSource(ints = {0, 100, 400, 900, 1500})
  void shouldServeBothScreensWhenASplitEndsWithOneWayRelays(int delayMs) throws Exception {
    TestDevice receivingRelay = addRelay(20);
    TestDevice sendingRelay = addRelay(21);
    startVenue();
    network.connect(Medium.RADIO, sourceDevice, forwarders.get(0), null);
    network.connect(Medium.RADIO, sourceDevice, nearScreen, null);
    for (TestDevice near : List.of(nearScreen, receivingRelay)) {
      List.of(farScreen, sendingRelay).forEach(far -> network.connect(Medium.LAN, near, far, null));
    }
    source.runForMs(19_000 + delayMs);
    network.connect(Medium.LAN, nearScreen, farScreen, Link.CLEAN);
    for (TestDevice screen : List.of(nearScreen, farScreen)) {
      network.setLink(Medium.LAN, receivingRelay, screen, null);
      network.setLink(Medium.LAN, screen, receivingRelay, Link.CLEAN);
      network.setLink(Medium.LAN, screen, sendingRelay, null);
      network.setLink(Medium.LAN, sendingRelay, screen, Link.CLEAN);
    }
    network.setLink(Medium.LAN, sendingRelay, receivingRelay, Link.CLEAN);
    source.runForMs(5000);
    source.assertDelivery();
  }

  private TestDevice addRelay(int deviceId) {
    TestDevice relay = network.addDevice(deviceId, Role.RELAY, Medium.LAN, Medium.UPLINK);
    for (TestDevice guard : List.of(sourceDevice, forwarders.get(2))) {
      network.connect(Medium.UPLINK, guard, relay, new Link(0, 5000, 0));
    }
    relays.add(relay);
    return relay;
  }

  private void bootChain() {
    List<TestDevice> chain = new ArrayList<>(List.of(nearScreen, sourceDevice, farScreen));
    chain.addAll(2, forwarders);
    for (int index = 1; index < chain.size(); index++) {
      network.connect(chain.get(index - 1), chain.get(index));
    }
    forwarderNodes = forwarders.stream().map(TestDevice::bootNode).toList();
  }

  private void startVenue() throws Exception {
    bootChain();
    relays.forEach(TestDevice::bootNode);

    viewers = List.of(new SessionClient(nearScreen), new SessionClient(farScreen));
    source = new LiveSource(network, sourceDevice, viewers);
    network.runForMs(4000);
    for (SessionClient viewer : viewers) {
      viewer.getSession().watch(1);
    }
    source.startMedia();
    source.runForMs(1000);
    source.assertDelivery();
  }
}
