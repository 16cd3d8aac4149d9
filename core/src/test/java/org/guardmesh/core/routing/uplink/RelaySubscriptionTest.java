package org.guardmesh.core.routing.uplink;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.routing.Router;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

/** A guard without a radio subscribes to streams at its relay. */
class RelaySubscriptionTest {
  private static final int SOURCE_ID = 1;
  private static final int RELAY_ID = 3;

  @Test
  void subscribesAtTheRelayToASourceWithoutARoute() {
    TestNetwork network = new TestNetwork(1);
    network.addDevice(SOURCE_ID, Role.GUARD, Medium.UPLINK);
    TestDevice viewer = network.addDevice(2, Role.GUARD, Medium.UPLINK);
    TestDevice relay = network.addDevice(RELAY_ID, Role.RELAY, Medium.LAN, Medium.UPLINK);
    network.addDevice(4, Role.SCREEN, Medium.LAN).bootNode();
    relay.bootNode();
    Router router = viewer.bootNode().getRouting().getRouter();
    network.connect(Medium.UPLINK, viewer, relay, new TestNetwork.Link(0, 25_000, 0));

    network.runForMs(8000);

    assertThat(router.findRoute(SOURCE_ID)).isNull();
    assertThat(router.findSubscriptionRoute(SOURCE_ID, new int[0]))
        .extracting(route -> route.nextHop().getId())
        .isEqualTo(RELAY_ID);
    assertThat(router.findSubscriptionRoute(SOURCE_ID, new int[] {RELAY_ID})).isNull();
  }
}
