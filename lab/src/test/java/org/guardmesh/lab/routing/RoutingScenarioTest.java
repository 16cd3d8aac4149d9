package org.guardmesh.lab.routing;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.service.presence.PresenceService;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes, floods and the roll call on the emulated radio, where frames contend and collide. */
class RoutingScenarioTest {
  private static final String PINGS_ACROSS_GRID =
      """
      warmup_s: 10
      duration_s: 10
      events:
        - {at_s: 1, action: ping, devices: "1,24,97,120,58,59", targets: "120,97,24,1,49,72",
           interval_s: 0.2, duration_s: 8}
      """;

  /** Guards 1 to 120, 5 rows deep and 10 hops long, each with up to 30 neighbors. */
  private static TestVenue createGrid() {
    return new TestVenue().addGuardGrid(24, 5, 7);
  }

  @Test
  void shouldRouteWithAFifthOfTheLinksOneWay() {
    TestRun run =
        createGrid()
            .simulate(
                PINGS_ACROSS_GRID
                    + """
                    radio: {one_way_share: 0.2}
                    require: {route_outage_max_ms: {max: 650}, airtime_busy_mean: {max: 0.05}}
                    """);
    run.assertPassed();
    assertThat(run.getCounter("flood_originated"))
        .isLessThan(run.getCounter("packet_originated") / 10);
  }

  @Test
  void shouldKeepRoutesAndTheAirtimeBudgetInASurgeWithHeavyLoss() {
    createGrid()
        .simulate(
            PINGS_ACROSS_GRID
                + """
                  - {at_s: 3, action: move, devices: "9-12,33-36,57-60,81-84,105-108",
                     by_m: [35, 0], scatter_m: 10, duration_s: 2}
                  - {at_s: 3, action: move, devices: "13-16,37-40,61-64,85-88,109-112",
                     by_m: [-35, 0], scatter_m: 10, duration_s: 2}
                radio: {base_loss: 0.3, edge_loss: 0.65}
                require: {route_outage_max_ms: {max: 1000}, airtime_busy_max: {max: 0.15}}
                """)
        .assertPassed();
  }

  @Test
  void shouldRouteAndCallTheRollAcrossABridgingUplink() {
    TestVenue venue = new TestVenue().addGuardGrid(6, 1, 15);
    for (int index = 0; index < 6; index++) {
      venue.addGuard(500 + 15 * index, 0);
    }
    TestRun run =
        venue
            .addScreen(-15, 0)
            .addRelay()
            .simulate(
                """
                warmup_s: 20
                duration_s: 8
                cells:
                  - {name: north, x_m: 500, y_m: 0, radius_m: 20, up_kbps: 5000, down_kbps: 5000,
                     delay_ms: 25, jitter_ms: 10, buffer_ms: 300, loss: 0}
                events:
                  - {at_s: 1, action: ping, devices: "6,12", targets: "12,6",
                     interval_s: 0.2, duration_s: 6}
                require: {route_outage_max_ms: {max: 1000}}
                """);
    run.assertPassed();
    assertThat(run.getNode(6).getRouting().listRoutes()).hasSize(13);
    assertThat(run.getNode(12).getRouting().listRoutes()).hasSize(13);
    assertThat(run.getCounter("flood_originated"))
        .isLessThan(run.getCounter("packet_originated") / 4);
    assertThat(run.getNode(13).getPresence().getContacts())
        .hasSize(14)
        .allMatch(PresenceService.Contact::isInContact);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldKeepTheBackboneStableAndRouteWithoutFloodsOnAFadingRadio(boolean hasSignals) {
    TestRun run =
        new TestRun(
            createGrid()
                .parseScenario(
                    PINGS_ACROSS_GRID
                        + """
    profile: field
    radio: {signals: %s}
    require: {route_outage_max_ms: {max: 500}, airtime_busy_mean: {max: 0.03}}
    """
                            .formatted(hasSignals)),
            MeshNode::new);
    long changeCount = run.runUntil(0).getCounter("backbone_status_changed");
    run.finish().assertPassed();
    assertThat(run.getCounter("backbone_status_changed") - changeCount).isLessThan(50);
    assertThat(run.getCounter("flood_originated"))
        .isLessThan(run.getCounter("packet_originated") / 50);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 17, 18, 45})
  void shouldRouteAlongFortyHopsSoonAfterAColdStartWithoutFloods(int seed) {
    TestRun run =
        new TestVenue()
            .addGuardGrid(80, 3, 8)
            .simulate(
                """
    seed: %d
    warmup_s: 12
    duration_s: 4
    events:
      - {at_s: 0, action: ping, devices: "1,80,161,240", targets: "240,161,80,1",
         interval_s: 0.2, duration_s: 3.5}
    require: {route_outage_max_ms: {max: 500}}
    """
                    .formatted(seed));
    run.assertPassed();
    assertThat(run.getCounter("packet_flooded_globally")).isZero();
  }
}
