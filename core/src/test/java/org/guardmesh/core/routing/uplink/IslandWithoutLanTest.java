package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.guardmesh.core.testing.TestNetwork.Link;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A radio island whose bridge's relay loses its LAN. */
class IslandWithoutLanTest {
  private static final Link CELL = new Link(0, 25_000, 10_000);

  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice relay = network.addDevice(120, Role.RELAY, Medium.LAN, Medium.UPLINK);
  private final TestDevice screen = network.addDevice(110, Role.SCREEN, Medium.RADIO, Medium.LAN);

  @Test
  void shouldDeliverEveryMembersConfirmationThroughAMeshBridge() throws Exception {
    TestDevice meshBridge = addGuard(100);
    List<AlertClient> island = AlertClient.bootAll(addIsland(4));
    network.connect(meshBridge, screen);
    AlertClient command = new AlertClient(screen);
    List.of(meshBridge, relay).forEach(TestDevice::bootNode);
    network.runForMs(8000);
    network.connect(Medium.LAN, screen, relay, null);
    network.runForMs(15_000);

    String orderId = command.send(AlertApi.Kind.ORDER, "all");
    network.runForMs(3000);
    for (AlertClient member : island) {
      member.send(AlertApi.Kind.ACKNOWLEDGE, orderId);
      member.send("help");
    }
    network.runForMs(10_000);

    assertThat(island)
        .allSatisfy(
            member ->
                assertThat(member.getReportedStatuses().values())
                    .containsExactly(AlertApi.Status.DELIVERED, AlertApi.Status.DELIVERED));
  }

  @ParameterizedTest
  @CsvSource({"2, 25000", "2, 250000", "20, 25000", "20, 250000"})
  void shouldReplaceABridgeThatCannotReachCommand(int guardCount, long otherDelayUs)
      throws Exception {
    TestDevice otherRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<TestDevice> island = addIsland(guardCount);
    TestDevice lastGuard = island.remove(guardCount - 1);
    network.connect(Medium.UPLINK, lastGuard, otherRelay, new Link(0, otherDelayUs, 10_000));
    List<AlertClient> clients = AlertClient.bootAll(List.of(island.remove(0), screen));
    island.forEach(TestDevice::bootNode);
    List.of(relay, otherRelay).forEach(TestDevice::bootNode);
    network.runForMs(8000);
    AlertClient lastClient = new AlertClient(lastGuard);
    network.runForMs(8000);
    assertThat(lastClient.getNode().getLink().getUplinkPort().getBridges()).isEmpty();

    network.connect(Medium.LAN, relay, screen, null);
    network.connect(Medium.LAN, relay, otherRelay, null);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSize(2));
  }

  @Test
  void shouldPreferASlowerRelayThatHasAMeshBridge() throws Exception {
    TestDevice otherRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice meshBridge = network.addDevice(100, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    network.connect(meshBridge, screen);
    network.connect(Medium.UPLINK, meshBridge, otherRelay, CELL);
    List<TestDevice> island = addIsland(2);
    network.connect(Medium.UPLINK, island.get(1), otherRelay, new Link(0, 70_000, 0));
    List<AlertClient> clients = AlertClient.bootAll(List.of(island.get(0), screen));
    List.of(relay, otherRelay, meshBridge).forEach(TestDevice::bootNode);
    network.runForMs(8000);
    island.get(1).bootNode();
    network.runForMs(8000);

    network.connect(Medium.LAN, relay, otherRelay, null);
    network.connect(Medium.LAN, relay, screen, null);
    network.connect(Medium.LAN, otherRelay, screen, null);
    network.runForMs(5000);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSize(2));
  }

  @Test
  void shouldKeepASlowBridgeThatTheFasterMembersRelayDependsOn() {
    TestDevice otherRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<TestDevice> island = addIsland(2);
    network.connect(Medium.UPLINK, island.get(1), otherRelay, new Link(0, 200_000, 0));
    AlertClient first = new AlertClient(island.get(0));
    List.of(relay, otherRelay, screen).forEach(TestDevice::bootNode);
    network.runForMs(8000);
    List<AlertClient> clients = List.of(first, new AlertClient(island.get(1)));
    network.runForMs(8000);
    network.connect(Medium.LAN, relay, screen, null);
    network.connect(Medium.LAN, relay, otherRelay, null);
    network.runForMs(15_000);
    long electionCount = sumCounter(clients, "uplink_bridge_elections");

    network.runForMs(40_000);

    assertThat(sumCounter(clients, "uplink_bridge_elections")).isEqualTo(electionCount);
  }

  @Test
  void shouldNotSearchWithoutScreensIfTheBridgeReachesEveryRelay() {
    TestDevice otherRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    List<TestDevice> island = addIsland(20);
    island.forEach(guard -> network.connect(Medium.UPLINK, guard, otherRelay, CELL));
    List<AlertClient> clients = AlertClient.bootAll(island);
    List.of(relay, otherRelay).forEach(TestDevice::bootNode);
    network.runForMs(15_000);
    long probeCount = sumCounter(clients, "uplink_probes_sent");

    network.runForMs(10_000);

    // The bridge probes each relay four times a second, and the prober less than twice in all.
    assertThat(sumCounter(clients, "uplink_probes_sent") - probeCount).isLessThanOrEqualTo(100);
  }

  @Test
  void shouldReplaceABridgeThatLacksTheAddressOfANewerRelay() throws Exception {
    List<TestDevice> island = addIsland(2);
    List<AlertClient> clients = AlertClient.bootAll(List.of(island.get(0), screen));
    relay.bootNode();
    network.runForMs(8000);
    TestDevice newRelay = network.addDevice(121, Role.RELAY, Medium.LAN, Medium.UPLINK);
    network.getAuthority().enroll(List.of(newRelay.getMember()));
    network.connect(Medium.UPLINK, island.get(1), newRelay, CELL);
    List.of(newRelay, island.get(1)).forEach(TestDevice::bootNode);
    network.runForMs(10_000);

    network.connect(Medium.LAN, relay, screen, null);
    network.connect(Medium.LAN, relay, newRelay, null);
    for (AlertClient client : clients) {
      client.send("help");
    }
    network.runForMs(5000);

    assertThat(clients).allSatisfy(client -> assertThat(client.readTexts()).hasSize(2));
  }

  private static long sumCounter(List<AlertClient> clients, String name) {
    return clients.stream().mapToLong(client -> client.getCounter(name)).sum();
  }

  private List<TestDevice> addIsland(int guardCount) {
    List<TestDevice> guards = new ArrayList<>();
    for (int id = 1; id <= guardCount; id++) {
      guards.add(addGuard(id));
    }
    network.connectAll(guards, Link.CLEAN);
    return guards;
  }

  private TestDevice addGuard(int deviceId) {
    TestDevice guard = network.addDevice(deviceId, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    network.connect(Medium.UPLINK, guard, relay, CELL);
    return guard;
  }
}
