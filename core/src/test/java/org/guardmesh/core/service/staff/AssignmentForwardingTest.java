package org.guardmesh.core.service.staff;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.SessionClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** The spread of an assignment whose flood was lost. */
final class AssignmentForwardingTest {
  private static final int GUARD_COUNT = 30;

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
