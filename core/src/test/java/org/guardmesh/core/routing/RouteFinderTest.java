package org.guardmesh.core.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.testing.TestDevice;
import org.junit.jupiter.api.Test;

class RouteFinderTest {
  @Test
  void shouldFollowARecordBackToItsOriginAcrossAGapInTheGraph() {
    RoutingNetwork network = new RoutingNetwork();
    network.addChain(3);
    network.getNode(1).boot();
    network.getNode(3).boot();
    TestDevice.LinkStack stack = network.getNode(2).device.bootLinkStack();
    LinkStateDatabase database = new LinkStateDatabase(stack.context());
    RouteFinder routes =
        new RouteFinder(
            stack.context(),
            stack.link(),
            new NeighborStatuses(stack.link()),
            database,
            new AreaTable(stack.context()));
    network.runForMs(2000);
    LinkStateRecord distant =
        new LinkStateRecord(50, 1, false, new int[0], new int[0], new int[] {51});
    database.store(new LinkStateUpdate.Entry(distant, 10, false, false, 0), 3);

    assertThat(routes.findRoute(51).nextHop().getId()).isEqualTo(3);
    assertThat(routes.findRoute(52)).isNull();
  }
}
