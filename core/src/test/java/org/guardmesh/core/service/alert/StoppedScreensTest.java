package org.guardmesh.core.service.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes outlive their screens by minutes, and retries must still find the one that runs. */
final class StoppedScreensTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void repeatsALostConfirmationToTheRunningScreen(int seed) throws Exception {
    TestNetwork network = new TestNetwork(seed);
    List<TestDevice> guards = network.addGuards(4);
    for (int index = 1; index < guards.size(); index++) {
      network.connect(guards.get(index - 1), guards.get(index));
    }
    List<TestDevice> screens = new ArrayList<>();
    for (int id = 11; id <= 16; id++) {
      TestDevice screen = network.addDevice(id, Role.SCREEN, Medium.RADIO, Medium.LAN);
      network.connect(guards.get(3), screen);
      screens.add(screen);
    }
    List<AlertClient> clients = AlertClient.bootAll(guards);
    AlertClient command = AlertClient.bootAll(screens).get(5);
    network.runForMs(5000);
    screens.subList(0, 5).forEach(TestDevice::crash);
    network.runForMs(10_000);
    String orderId = command.send(AlertApi.Kind.ORDER, "all");
    network.runForMs(1000);

    network.connect(Medium.RADIO, guards.get(3), command.getDevice(), null);
    for (AlertClient client : clients) {
      client.send(AlertApi.Kind.ACKNOWLEDGE, orderId);
    }
    network.runForMs(1500);
    network.connect(guards.get(3), command.getDevice());
    network.runForMs(20_000);

    assertThat(clients)
        .allSatisfy(
            client ->
                assertThat(client.getReportedStatuses().values())
                    .containsExactly(AlertApi.Status.DELIVERED));
  }
}
