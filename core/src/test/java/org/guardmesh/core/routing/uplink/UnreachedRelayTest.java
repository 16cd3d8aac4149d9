package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A relay or a screen is off the LAN, and each guard reaches only some of the relays. */
class UnreachedRelayTest {
  private static final Link CELL = new Link(0, 25_000, 10_000);

  private final TestNetwork network = new TestNetwork(1);
  private final Map<Integer, TestDevice> devices = new TreeMap<>();

  /** Guards are 1 to 3, screens 7 and 8, relays 9 and 12. Hyphens join the IDs of a group. */
  @ParameterizedTest
  @CsvSource({
    "1-2 2-3, 1-12 2-9 2-12, 7-9 8-12",
    "1-2 2-3, 1-12 2-9, 7-9 8-12",
    "1-2, 1-12 2-9 3-12, 7-8-9",
    "1-2 2-7 2-8, 1-9 2-9 2-12 3-12, ''",
    "1-2 2-7 3-8, 1-9 2-9 2-12 3-12, ''",
    "1-2 2-3 1-8, 1-12 2-9 2-12, 7-9"
  })
  void shouldDeliverAlertsThroughTheMemberThatReachesTheRelay(
      String radioGroups, String uplinkGroups, String lanGroups) throws Exception {
    List<AlertClient> clients = bootVenue(radioGroups, uplinkGroups, CELL, "1-3-7-8", "2");
    splitLan(lanGroups);
    network.runForMs(6000);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    assertAllAlertsShown(clients);

    network.runForMs(30_000);
    for (AlertClient client : clients) {
      assertThat(client.getReportedStatuses().values()).containsExactly(AlertApi.Status.DELIVERED);
      assertThat(client.getNode().isCommandReachable()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"25000, 0", "250000, 30000"})
  void shouldKeepOneAdditionalBridgeUntilTheLanIsRepaired(long delayUs, long searchTimeMs)
      throws Exception {
    List<AlertClient> clients =
        bootVenue("1-2-3", "1-12 2-9 3-9", new Link(0, delayUs, 10_000), "1-7-8", "2-3");
    splitLan("7-9 8-12");
    network.runForMs(searchTimeMs);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);
    assertAllAlertsShown(clients);

    long electionCount = sumCounter(clients, "uplink_bridge_elections");
    network.runForMs(60_000);
    assertThat(sumCounter(clients, "uplink_bridge_elections")).isEqualTo(electionCount);
    assertThat(countBridges(clients)).isEqualTo(2);

    splitLan("7-8-9-12");
    network.runForMs(8000);
    assertThat(countBridges(clients)).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void shouldSearchAtOnceAfterOutagesOfAnIdleCell(int outageCount) throws Exception {
    List<AlertClient> clients = bootVenue("1-2-3", "1-12", CELL, "1-7-8", "2-3");
    for (int index = 0; index < outageCount; index++) {
      network.connect(Medium.UPLINK, devices.get(1), devices.get(12), new Link(1, 25_000, 10_000));
      network.runForMs(1500);
      network.connect(Medium.UPLINK, devices.get(1), devices.get(12), CELL);
      network.runForMs(1500);
    }
    network.connect(Medium.UPLINK, devices.get(2), devices.get(9), CELL);
    splitLan("7-9 8-12");
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    if (outageCount == 0) {
      assertAllAlertsShown(clients);
    } else {
      KnownIssues.expectFailure("relays-11", () -> assertAllAlertsShown(clients));
    }
  }

  @Test
  void shouldReplaceAnAdditionalBridgeThatCrashes() throws Exception {
    List<AlertClient> clients = bootVenue("1-2-3", "1-12 2-9 3-9", CELL, "7-8-1", "2-3");
    splitLan("7-9 8-12");
    network.runForMs(10_000);
    devices.get(countBridges(clients.subList(3, 4)) == 1 ? 2 : 3).crash();
    clients.get(0).send("help");
    clients.get(1).send("help");
    network.runForMs(5000);

    assertAllAlertsShown(clients.subList(0, 2));
  }

  @ParameterizedTest
  @CsvSource({"25000, 148", "250000, 95"})
  void shouldBoundACrowdsProbesOfAStoppedRelay(long delayUs, int maxProbeCount) {
    TestDevice relay = network.addDevice(120, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice stoppedRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(110, Role.SCREEN, Medium.LAN);
    for (int id = 1; id <= 20; id++) {
      addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK);
      network.connect(Medium.UPLINK, devices.get(id), relay, new Link(0, delayUs, 10_000));
    }
    List<TestDevice> crowd = List.copyOf(devices.values());
    network.connectAll(crowd, Link.CLEAN);
    List.of(relay, screen).forEach(TestDevice::bootNode);
    List<AlertClient> clients = AlertClient.bootAll(crowd);
    network.runForMs(30_000);
    List<Long> addresses = new ArrayList<>();
    network.setObserver(
        transmission -> {
          if (transmission.medium() == Medium.UPLINK) {
            addresses.add(transmission.address());
          }
        });

    network.runForMs(40_000);

    // The bridge sends 54 of them and the prober 14. The members add under two a second.
    assertThat(Collections.frequency(addresses, stoppedRelay.getAddress()))
        .isBetween(70, maxProbeCount);
    assertThat(countBridges(clients)).isOne();
  }

  @Test
  void shouldServeEachOfTwoRelaysThatAreOffTheLan() throws Exception {
    addDevice(13, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<AlertClient> clients = bootVenue("", "1-9 1-12 1-13 2-12 3-13", CELL, "1-2-7-8", "3");
    devices.get(13).bootNode();
    network.runForMs(3000);
    splitLan("7-8-9");
    network.runForMs(3000);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    assertAllAlertsShown(clients);
  }

  @ParameterizedTest
  @CsvSource({"2-8, 1-9 1-12 2-12 3-9, 7-9", "'', 1-9 1-12 2-12 2-13 3-13, 7-9 8-13"})
  void shouldCarryPinsBetweenSitesThroughARelayWithoutAScreen(
      String radioGroups, String uplinkGroups, String lanGroups) throws Exception {
    assertBothPinsKnown(pinOnEachScreen(radioGroups, uplinkGroups, lanGroups));
  }

  @Test
  void shouldCarryPinsBetweenSitesThroughTwoBridgesAndARelayWithoutAScreen() throws Exception {
    List<AlertClient> screens = pinOnEachScreen("1-2 3-8", "1-9 2-12 3-12", "7-9");

    KnownIssues.expectFailure("relays-10", () -> assertBothPinsKnown(screens));
  }

  @Test
  void shouldCarryPinsInABroadcastThatAGuardDecodesFirst() throws Exception {
    assertBothPinsKnown(pinOnEachScreen("1-2-7 2-3 1-3-8", "", ""));
  }

  /** Returns the two screens, 12 s after each has pinned a feed. */
  private List<AlertClient> pinOnEachScreen(
      String radioGroups, String uplinkGroups, String lanGroups) throws Exception {
    addDevice(13, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<AlertClient> clients = bootVenue(radioGroups, uplinkGroups, CELL, "7-8", "1-2-3");
    devices.get(13).bootNode();
    network.runForMs(3000);
    splitLan(lanGroups);
    network.runForMs(3000);
    clients.get(0).getNode().getVideo().setPinned(1, true, failure -> {});
    clients.get(1).getNode().getVideo().setPinned(2, true, failure -> {});
    network.runForMs(12_000);
    return clients.subList(0, 2);
  }

  private static void assertBothPinsKnown(List<AlertClient> screens) {
    assertThat(screens)
        .allSatisfy(
            screen ->
                assertThat(screen.getNode().getVideo().getPinnedSources()).containsExactly(1, 2));
  }

  @Test
  void shouldReportDeliveryWhileTheLowestScreenIsCutOff() throws Exception {
    List<AlertClient> clients = bootVenue("1-2-3", "1-9", CELL, "7-8", "1-2-3");
    List<AlertClient> guards = clients.subList(2, 5);
    splitLan("8-9-12");
    network.runForMs(6000);
    String orderId = clients.get(1).send(AlertApi.Kind.ORDER, "all");
    network.runForMs(3000);
    for (AlertClient guard : guards) {
      guard.send(AlertApi.Kind.ACKNOWLEDGE, orderId);
      guard.send("help");
    }
    network.runForMs(5000);

    assertThat(guards)
        .allSatisfy(
            guard ->
                assertThat(guard.getReportedStatuses().values())
                    .containsExactly(AlertApi.Status.DELIVERED, AlertApi.Status.DELIVERED));
  }

  private static long sumCounter(List<AlertClient> clients, String name) {
    return clients.stream().mapToLong(client -> client.getCounter(name)).sum();
  }

  private static long countBridges(List<AlertClient> clients) {
    return clients.stream()
        .filter(client -> !client.getNode().getLink().getUplinkPort().getBridges().isEmpty())
        .count();
  }

  private static void assertAllAlertsShown(List<AlertClient> clients) {
    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSameSizeAs(clients));
  }

  /** Boots {@code lateGroup} after {@code earlyGroup} has elected its bridge and prober. */
  private List<AlertClient> bootVenue(
      String radioGroups, String uplinkGroups, Link cell, String earlyGroup, String lateGroup) {
    List.of(1, 2, 3).forEach(id -> addDevice(id, Role.GUARD, Medium.RADIO, Medium.UPLINK));
    List.of(7, 8).forEach(id -> addDevice(id, Role.SCREEN, Medium.RADIO, Medium.LAN));
    List.of(9, 12).forEach(id -> addDevice(id, Role.RELAY, Medium.LAN, Medium.UPLINK));
    parseGroups(radioGroups).forEach(group -> network.connectAll(group, Link.CLEAN));
    parseGroups(uplinkGroups)
        .forEach(pair -> network.connect(Medium.UPLINK, pair.get(0), pair.get(1), cell));
    parseGroup("9-12").forEach(TestDevice::bootNode);
    List<AlertClient> clients = new ArrayList<>(AlertClient.bootAll(parseGroup(earlyGroup)));
    network.runForMs(8000);
    clients.addAll(AlertClient.bootAll(parseGroup(lateGroup)));
    network.runForMs(8000);
    return clients;
  }

  private void addDevice(int deviceId, Role role, Medium... media) {
    devices.put(deviceId, network.addDevice(deviceId, role, media));
  }

  private void splitLan(String lanGroups) {
    List<TestDevice> members =
        devices.values().stream().filter(each -> each.getMember().role() != Role.GUARD).toList();
    for (TestDevice first : members) {
      for (TestDevice second : members) {
        if (first != second) {
          boolean isLinked =
              parseGroups(lanGroups).stream()
                  .anyMatch(group -> group.contains(first) && group.contains(second));
          network.setLink(Medium.LAN, first, second, isLinked ? Link.CLEAN : null);
        }
      }
    }
  }

  private List<List<TestDevice>> parseGroups(String groups) {
    return groups.isEmpty()
        ? List.of()
        : Arrays.stream(groups.split(" ")).map(this::parseGroup).toList();
  }

  private List<TestDevice> parseGroup(String group) {
    return Arrays.stream(group.split("-")).map(id -> devices.get(Integer.valueOf(id))).toList();
  }
}
