package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.core.testing.SeedRepetition.countMiss;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntConsumer;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.RepeatOverSeeds;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Alerts cross every working path, whichever screens and relays share a LAN. */
class SplitLanTest {
  private static final Link CELL = new Link(0, 25_000, 10_000);

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice relay = network.addDevice(120, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private final TestDevice screen = network.addDevice(110, Role.SCREEN, Medium.RADIO, Medium.LAN);
  private final TestDevice loneGuard = addGuard(100);

  @Test
  void shouldBridgeTheGuardsOfAScreenThatLosesItsLan() throws Exception {
    TestDevice lanScreen = network.addDevice(111, Role.SCREEN, Medium.LAN);
    List<AlertClient> clients =
        AlertClient.bootAll(List.of(addChain(1).get(0), loneGuard, screen, lanScreen));
    relay.bootNode();
    network.runForMs(8000);
    network.connect(Medium.LAN, screen, relay, null);
    network.connect(Medium.LAN, screen, lanScreen, null);
    assertAlertsCross(clients);
  }

  /** On 15% of the seeds, a bridge remains while the LAN is whole. */
  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  @RepeatOverSeeds(seedCount = 12, maxMissCount = 7)
  void shouldKeepOneBridgeToARelayWhileItIsOffTheLan(boolean cutsInbound, boolean cutsOutbound)
      throws Exception {
    List<AlertClient> guards = AlertClient.bootAll(addChain(8));
    List<AlertClient> clients = AlertClient.bootAll(List.of(loneGuard, screen));
    relay.bootNode();
    network.runForMs(10_000);
    countMiss(() -> assertThat(countBridges(guards)).isZero());

    network.setLink(Medium.LAN, screen, relay, cutsInbound ? null : Link.CLEAN);
    network.setLink(Medium.LAN, relay, screen, cutsOutbound ? null : Link.CLEAN);
    assertAlertsCross(clients);
    assertThat(countBridges(guards)).isOne();

    network.connect(Medium.LAN, screen, relay, Link.CLEAN);
    network.runForMs(6000);
    countMiss(() -> assertThat(countBridges(guards)).isZero());
  }

  @Test
  void shouldBridgeTwoPostsThatEachHaveARelay() throws Exception {
    TestDevice otherRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice otherScreen = network.addDevice(111, Role.SCREEN, Medium.LAN);
    TestDevice guard = addChain(1).get(0);
    network.connect(Medium.UPLINK, guard, otherRelay, CELL);
    for (TestDevice device : List.of(screen, relay)) {
      network.connect(Medium.LAN, device, otherRelay, null);
      network.connect(Medium.LAN, device, otherScreen, null);
    }
    relay.bootNode();
    otherRelay.bootNode();
    List<AlertClient> clients = AlertClient.bootAll(List.of(guard, screen, otherScreen));
    network.runForMs(10_000);
    assertAlertsCross(clients);
  }

  @Test
  void shouldBridgeTwoPostsAlthoughTheProberHasNoCoverage() throws Exception {
    List<TestDevice> guards = addChain(2);
    network.connect(Medium.UPLINK, guards.get(0), relay, null);
    List<TestDevice> otherPost = addPost(guards.get(1), List.of(screen, relay));
    relay.bootNode();
    List<AlertClient> clients =
        new ArrayList<>(AlertClient.bootAll(List.of(guards.get(0), screen, otherPost.get(0))));
    network.runForMs(6000);
    clients.addAll(AlertClient.bootAll(List.of(guards.get(1))));
    network.runForMs(10_000);
    assertAlertsCross(clients);
  }

  @ParameterizedTest
  @CsvSource({"25000, 0", "250000, 0", "25000, 60000", "250000, 60000"})
  void shouldBridgeTwoPostsInTimeThroughOneGuardOfACrowd(long delayUs, long outageMs)
      throws Exception {
    Link cell = new Link(0, delayUs, 10_000);
    List<TestDevice> crowd = addCrowd(cell);
    TestDevice lastGuard = crowd.get(crowd.size() - 1);
    List<TestDevice> otherPost = addPost(lastGuard, List.of(screen, relay));
    network.connect(Medium.UPLINK, lastGuard, otherPost.get(1), null);
    relay.bootNode();
    crowd.subList(1, crowd.size() - 1).forEach(TestDevice::bootNode);
    List<AlertClient> clients =
        AlertClient.bootAll(List.of(crowd.get(0), screen, otherPost.get(0)));
    network.runForMs(8000);
    lastGuard.bootNode();
    network.runForMs(outageMs);
    network.connect(Medium.UPLINK, lastGuard, otherPost.get(1), cell);
    assertAlertsCross(clients);
  }

  @Test
  void shouldBridgeTwoPostsInTimeAlthoughTheProbersCellHasAQueue() throws Exception {
    List<TestDevice> crowd = addCrowd(new Link(0, 750_000, 0));
    TestDevice lastGuard = crowd.get(crowd.size() - 1);
    TestDevice otherScreen = addPost(lastGuard, List.of(screen, relay)).get(0);
    relay.bootNode();
    crowd.subList(0, crowd.size() - 1).forEach(TestDevice::bootNode);
    List<AlertClient> clients = AlertClient.bootAll(List.of(screen, otherScreen));
    network.runForMs(8000);
    lastGuard.bootNode();
    clients.get(0).send("help");
    network.runForMs(5000);
    KnownIssues.expectFailure(
        "relays-6", () -> assertThat(clients.get(1).readTexts()).containsExactly("help"));

    network.runForMs(130_000);
    assertThat(clients.get(1).readTexts()).containsExactly("help");
  }

  @Test
  void shouldSearchForAStoppedRelayWithoutLoadingTheOther() {
    List<TestDevice> crowd = addCrowd(CELL);
    TestDevice stoppedRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List.of(relay, screen).forEach(TestDevice::bootNode);
    crowd.forEach(TestDevice::bootNode);
    network.runForMs(30_000);

    List<Long> addresses = new ArrayList<>();
    network.setObserver(
        transmission -> {
          if (transmission.medium() == Medium.UPLINK) {
            addresses.add(transmission.address());
          }
        });
    network.runForMs(30_000);
    // The prober sends one probe a second, and the rare probes of the others are fewer.
    assertThat(Collections.frequency(addresses, relay.getAddress())).isBetween(30, 60);
    assertThat(Collections.frequency(addresses, stoppedRelay.getAddress()))
        .isBetween(15 * crowd.size(), 22 * crowd.size());
  }

  @Test
  void shouldBridgeAnIslandToAThirdRelayOnAnotherLan() throws Exception {
    TestDevice secondRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    network.connect(Medium.UPLINK, loneGuard, secondRelay, CELL);
    List<TestDevice> otherPost = addPost(loneGuard, List.of(screen, relay, secondRelay));
    network.connect(Medium.UPLINK, loneGuard, otherPost.get(1), new Link(0, 80_000, 0));
    relay.bootNode();
    secondRelay.bootNode();
    List<AlertClient> clients = AlertClient.bootAll(List.of(loneGuard, screen, otherPost.get(0)));
    network.runForMs(10_000);
    assertAlertsCross(clients);
  }

  @Test
  void shouldBridgeTheGuardsOfAScreenThatOnlyReceivesOnItsLan() throws Exception {
    TestDevice lanScreen = network.addDevice(111, Role.SCREEN, Medium.LAN);
    List<AlertClient> clients =
        AlertClient.bootAll(List.of(addChain(1).get(0), loneGuard, screen, lanScreen));
    relay.bootNode();
    network.runForMs(8000);
    network.setLink(Medium.LAN, screen, relay, null);
    network.setLink(Medium.LAN, screen, lanScreen, null);
    network.runForMs(3000);
    assertAlertsCross(clients);
  }

  @Test
  void shouldUseOneAddressOfARelayAndFailOverToItsOther() throws Exception {
    // This device stays off, and the observer forwards its address to the relay.
    TestDevice forwarder = network.addDevice(121, Role.RELAY, Medium.UPLINK);
    List<TestNetwork.Transmission> forwarded = new ArrayList<>();
    network.setObserver(
        transmission -> {
          if (transmission.address() == forwarder.getAddress()) {
            forwarded.add(transmission);
          }
        });
    IntConsumer runForMs =
        durationMs -> {
          for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 40) {
            List<TestNetwork.Transmission> batch = List.copyOf(forwarded);
            assertThat(batch.size()).isLessThan(100);
            forwarded.clear();
            for (TestNetwork.Transmission each : batch) {
              (each.sender() == relay ? loneGuard : relay)
                  .receive(Medium.UPLINK, forwarder.getAddress(), new Datagram(each.bytes()));
            }
            network.runForMs(40);
          }
        };
    List<AlertClient> clients = AlertClient.bootAll(List.of(loneGuard, screen, relay));
    for (int index = 0; index < 50; index++) {
      runForMs.accept(200);
      assertThat(clients.get(0).getCounter("uplink_probes_sent")).isLessThan(100);
    }

    network.connect(Medium.UPLINK, loneGuard, relay, null);
    clients.get(0).send("help");
    runForMs.accept(5000);
    assertThat(clients.get(1).readTexts()).containsExactly("help");
  }

  @ParameterizedTest
  @CsvSource({"RADIO", "UPLINK"})
  void shouldReportCommandReachableWhileABridgeJoinsARelayToAScreen(Medium cutMedium) {
    TestDevice bridge = addChain(1).get(0);
    TestDevice member = network.addDevice(101, Role.GUARD, Medium.RADIO);
    network.connect(member, loneGuard);
    network.connect(Medium.LAN, screen, relay, null);
    List<AlertClient> island = AlertClient.bootAll(List.of(loneGuard, member));
    List.of(bridge, screen, relay).forEach(TestDevice::bootNode);
    network.runForMs(5000);
    for (int index = 0; index < 50; index++) {
      network.runForMs(200);
      assertThat(island).allMatch(client -> client.getNode().isCommandReachable());
    }

    network.connect(cutMedium, bridge, cutMedium == Medium.RADIO ? screen : relay, null);
    network.runForMs(3500);
    for (int index = 0; index < 50; index++) {
      network.runForMs(200);
      assertThat(island).noneMatch(client -> client.getNode().isCommandReachable());
    }
  }

  private void assertAlertsCross(List<AlertClient> clients) throws Exception {
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);
    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSameSizeAs(clients));
    network.runForMs(5000);
    assertThat(clients)
        .allSatisfy(
            client ->
                assertThat(client.getReportedStatuses().values())
                    .containsExactly(AlertApi.Status.DELIVERED));
  }

  /**
   * Returns a screen and a running relay that {@code guard} reaches, on a LAN without {@code
   * others}.
   */
  private List<TestDevice> addPost(TestDevice guard, List<TestDevice> others) {
    List<TestDevice> post =
        List.of(
            network.addDevice(112, Role.SCREEN, Medium.LAN),
            network.addDevice(122, Role.RELAY, Medium.LAN, Medium.UPLINK));
    post.forEach(
        device -> others.forEach(other -> network.connect(Medium.LAN, device, other, null)));
    network.connect(Medium.UPLINK, guard, post.get(1), CELL);
    post.get(1).bootNode();
    return post;
  }

  private static long countBridges(List<AlertClient> guards) {
    return guards.stream()
        .filter(guard -> !guard.getNode().getLink().getUplinkPort().getBridges().isEmpty())
        .count();
  }

  private List<TestDevice> addChain(int guardCount) {
    List<TestDevice> guards = new ArrayList<>();
    for (int index = 0; index < guardCount; index++) {
      guards.add(addGuard(index + 1));
      network.connect(guards.get(index), index == 0 ? screen : guards.get(index - 1));
    }
    return guards;
  }

  private TestDevice addGuard(int deviceId) {
    TestDevice guard = network.addDevice(deviceId, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    network.connect(Medium.UPLINK, guard, relay, CELL);
    return guard;
  }

  /** Adds 20 guards that hear each other and the screen, and reach the relay over {@code cell}. */
  private List<TestDevice> addCrowd(Link cell) {
    List<TestDevice> crowd = new ArrayList<>();
    for (int id = 1; id <= 20; id++) {
      TestDevice guard = addGuard(id);
      network.connect(guard, screen);
      network.connect(Medium.UPLINK, guard, relay, cell);
      crowd.add(guard);
    }
    network.connectAll(crowd, Link.CLEAN);
    return crowd;
  }
}
