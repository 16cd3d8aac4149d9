package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The spread of an assignment whose flood was lost. */
final class AssignmentForwardingTest {
  private static final int GUARD_COUNT = 30;

  @Test
  void crossesAnUplinkThatLosesEverySummary() throws Exception {
    TestNetwork network = new TestNetwork(1);
    TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    network.connect(Medium.UPLINK, guard, relay, TestNetwork.Link.CLEAN);
    List<SessionClient> clients = Stream.of(guard, relay, screen).map(SessionClient::new).toList();
    StaffService command = clients.get(2).getStaff();
    network.runForMs(5000);
    command.setSuspended(1, false);
    network.runForMs(1000);
    network.setLink(Medium.UPLINK, relay, guard, null);
    command.setSuspended(1, true);
    network.runForMs(200);
    assertThat(clients.get(0).getDirectory().isSuspended(1)).isFalse();

    network.setObserver(
        sent -> network.setLink(Medium.UPLINK, relay, guard, selectLinkWithoutSummaries(sent)));
    network.runForMs(5000);

    assertThat(clients.get(0).getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void accompaniesAnAlertOverAnUplinkThatLosesEveryFetch() throws Exception {
    TestNetwork network = new TestNetwork(1);
    TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    network.connect(Medium.UPLINK, guard, relay, TestNetwork.Link.CLEAN);
    List<SessionClient> clients = Stream.of(guard, relay, screen).map(SessionClient::new).toList();
    network.runForMs(5000);
    network.connect(Medium.UPLINK, guard, relay, null);
    clients.get(2).getStaff().setSuspended(1, true);
    network.runForMs(300);
    network.setLink(Medium.UPLINK, relay, guard, TestNetwork.Link.CLEAN);

    clients.get(2).getNode().getAlerts().submitAlert(AlertApi.Draft.ofText("Missing", false));
    network.runForMs(100);

    assertThat(clients.get(0).getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void reachesAnEmptyTableOverAnUplinkThatLosesEverySummary() throws Exception {
    TestNetwork network = new TestNetwork(1);
    TestDevice guard = network.addDevice(1, Role.GUARD, Medium.RADIO, Medium.UPLINK);
    TestDevice relay = network.addDevice(2, Role.RELAY, Medium.LAN, Medium.UPLINK);
    TestDevice screen = network.addDevice(3, Role.SCREEN, Medium.LAN);
    List<SessionClient> clients = Stream.of(guard, relay, screen).map(SessionClient::new).toList();
    network.runForMs(3000);
    clients.get(2).getStaff().setSuspended(1, true);
    network.runForMs(1000);

    network.connect(Medium.UPLINK, guard, relay, TestNetwork.Link.CLEAN);
    network.setObserver(
        sent -> network.setLink(Medium.UPLINK, relay, guard, selectLinkWithoutSummaries(sent)));
    network.runForMs(5000);

    assertThat(clients.get(0).getDirectory().isSuspended(1)).isTrue();
  }

  @Test
  void reachesACrowdFromOneHolderWhoseSummariesAreLost() throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> guards = network.addGuards(GUARD_COUNT);
    network.connectAll(guards, TestNetwork.Link.CLEAN);
    TestDevice screen = network.addDevice(GUARD_COUNT + 1, Role.SCREEN, Medium.RADIO);
    List<SessionClient> clients = guards.stream().map(SessionClient::new).toList();
    StaffService command = new SessionClient(screen).getStaff();
    network.runForMs(3000);
    command.setSuspended(1, false);
    network.runForMs(3000);

    guards.forEach(guard -> network.connect(guard, screen));
    network.setObserver(
        sent ->
            guards.forEach(
                guard ->
                    network.setLink(
                        Medium.RADIO, screen, guard, selectLinkWithoutSummaries(sent))));
    network.runForMs(6000);

    assertThat(clients).allMatch(client -> client.getDirectory().getAssignments().getSize() == 1);
  }

  private static TestNetwork.Link selectLinkWithoutSummaries(TestNetwork.Transmission sent) {
    return sent.bytes().length < 1000 ? TestNetwork.Link.CLEAN : null;
  }

  @Test
  void crossesATunnelAfterOneRoundOfRepair() throws Exception {
    TestNetwork network = new TestNetwork(1);
    List<TestDevice> devices = network.addGuards(GUARD_COUNT);
    for (int index = 1; index < GUARD_COUNT; index++) {
      network.connect(devices.get(index - 1), devices.get(index));
    }
    devices.add(network.addDevice(GUARD_COUNT + 1, Role.SCREEN, Medium.RADIO));
    List<SessionClient> clients = devices.stream().map(SessionClient::new).toList();
    network.runForMs(3000);
    clients.get(GUARD_COUNT).getStaff().setSuspended(1, true);
    network.runForMs(1000);

    network.connect(devices.get(GUARD_COUNT - 1), devices.get(GUARD_COUNT));
    network.runForMs(6000);

    assertThat(clients).allMatch(client -> client.getDirectory().isSuspended(1));
  }
}
