package org.guardmesh.core.service.alert.order;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.crypto.Signed;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.aggregation.Batch;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.AlertClient;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A screen and a crowd of guards, who all hear each other. */
final class ConfirmationTest {
  private static final int GUARD_COUNT = 14;
  private static final int SCREEN_ID = GUARD_COUNT + 1;

  private final TestNetwork network = new TestNetwork(1);
  private final List<TestDevice> devices = new ArrayList<>(network.addGuards(GUARD_COUNT));
  private List<AlertClient> clients;
  private AlertClient screen;

  @BeforeEach
  void bootDevices() {
    devices.add(network.addDevice(SCREEN_ID, Role.SCREEN, Medium.RADIO));
    network.connectAll(devices, TestNetwork.Link.CLEAN);
    clients = AlertClient.bootAll(devices);
    screen = clients.get(GUARD_COUNT);
    network.runForMs(4000);
  }

  @Test
  void listsOnlyTheAuthenticConfirmationsOfABatch() throws Exception {
    RecordId order = RecordId.parse(screen.send(Kind.ORDER, "all"));
    network.runForMs(1000);
    OrderConfirmation authentic =
        OrderConfirmation.sign(
            clients.get(0).getNode().getSecurity().getKeyring(),
            order,
            new Identity("a", "", ""),
            0);
    Signed signed = authentic.signed();
    List<OrderConfirmation> items = new ArrayList<>();
    for (Signed copy :
        List.of(
            new Signed(1, signed.getPayload(), new byte[Signed.SIGNATURE_BYTES]),
            signed,
            new Signed(2, signed.getPayload(), signed.getSignature()))) {
      items.add(new OrderConfirmation(copy, order, authentic.author(), authentic.expiryUs()));
    }

    clients
        .get(0)
        .getNode()
        .getRouting()
        .getRouter()
        .send(SCREEN_ID, TrafficClass.BULK, new ConfirmationBatch(Batch.ALL_SCREENS, 0, items));
    network.runForMs(2000);

    assertThat(listRecords(screen))
        .flatMap(entry -> entry.confirmers().keySet())
        .containsExactly(1);
    assertThat(screen.getCounter("alert_dropped_signature")).isEqualTo(2);
  }

  @Test
  void suspendsNoMediaForABurstOfConfirmedRecordsOrALagBehindIt() throws Exception {
    List<String> orderIds = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      orderIds.add(screen.send(Kind.ORDER, "all"));
    }
    network.runForMs(3000);
    devices.forEach(TestDevice::reportJamming);
    network.runForMs(3000);
    TestDevice laggard = devices.get(1);
    List<TestDevice> others = devices.stream().filter(device -> device != laggard).toList();
    others.forEach(device -> network.setLink(Medium.RADIO, device, laggard, null));

    for (String orderId : orderIds) {
      clients.get(0).send(Kind.ACKNOWLEDGE, orderId);
    }
    network.runForMs(3000);
    others.forEach(device -> network.connect(device, laggard));
    network.runForMs(10_000);

    assertThat(listRecords(clients.get(1))).hasSize(orderIds.size());
    assertThat(clients).allMatch(client -> client.getCounter("alert_media_suspensions") == 0);
  }

  private static List<AlertApi.Entry> listRecords(AlertClient client) {
    return client.readEntries().stream()
        .filter(entry -> entry.content().kind() == Kind.CONFIRMED)
        .toList();
  }
}
