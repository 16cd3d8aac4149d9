package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.scenario.ScenarioWriter;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.guardmesh.node.input.InputException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A corridor of 20 guards with screen 21 at one end, and screen 22 at the other. */
final class SeveralLansTest {
  private static final String CUT_SCENARIO =
      """
      warmup_s: 10
      duration_s: 20
      lans: [{name: east, devices: 22}]
      events:
        - {at_s: 1, action: cut_lan, name: east, duration_s: 14}
        - {at_s: 6, action: alert, devices: 21, text: Across the cut}
        - {at_s: 14, action: roll_call, devices: 21-22}
        - {at_s: 14, action: trace_routes, devices: 21-22}
      require:
        roll_call_share: {min: 1}
        route_share: {min: 1}
        connected_share: {min: 1}
      """;

  private final TestVenue venue =
      new TestVenue().addGuardGrid(10, 2, 10).addScreen(-5, 0).addScreen(95, 0);

  @Test
  void postsUseTheMeshWhileTheLinkBetweenTheirLansIsCut() {
    TestRun run = new TestRun(venue.parseScenario(CUT_SCENARIO), MeshNode::new);

    assertThat(getMediumBetweenPosts(run.runUntil(0.5))).isEqualTo(Medium.LAN);
    assertThat(getMediumBetweenPosts(run.runUntil(14))).isEqualTo(Medium.RADIO);
    assertThat(getMediumBetweenPosts(run.finish())).isEqualTo(Medium.LAN);
    run.assertPassed();
  }

  @Test
  void aTraceCountsOnlyConnectedTargets() {
    TestRun run =
        new TestVenue()
            .addGuard(0, 0)
            .addScreen(5, 0)
            .addScreen(500, 0)
            .simulate(
                """
                warmup_s: 5
                duration_s: 2
                lans: [{name: far, devices: 3, linked: false}]
                events: [{at_s: 1, action: trace_routes, devices: 1}]
                """);

    assertThat(run.getEvents(HistoryEvent.RouteTrace.class))
        .containsExactly(new HistoryEvent.RouteTrace(1000, 1, List.of(2), List.of(3)));
    assertThat(run.checkHistory().metrics()).containsEntry("route_share", 1.0);
  }

  @Test
  void tracesFailBeforeRoutesHaveConverged() {
    TestRun run =
        venue.simulate(
"""
warmup_s: 1
duration_s: 1
events: [{at_s: 0.2, action: trace_routes, devices: 1}]
""");

    assertThat(run.checkHistory().metrics().get("route_share")).isLessThan(0.9);
  }

  @Test
  void thePlainFormKeepsTheLans(@TempDir Path directory) throws IOException {
    Scenario scenario = venue.parseScenario(CUT_SCENARIO);

    assertThat(ScenarioReader.readScenario(ScenarioWriter.writeScenario(scenario, directory)))
        .isEqualTo(scenario);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "lans: [{name: a, devices: 1}] | guard",
        "lans: [{name: a, devices: 21}, {name: a, devices: 22}] | the LAN a is already defined",
        "lans: [{name: a, devices: 21}, {name: b, devices: 21}] | device 21 is already on a LAN",
        "events: [{at_s: 0, action: cut_lan, name: a, duration_s: 1}] | the scenario's LANs"
      })
  void rejectsAnInvalidLan(String line, String expectedMessage) {
    assertThatThrownBy(() -> venue.parseScenario("duration_s: 1\n" + line))
        .isInstanceOf(InputException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static Medium getMediumBetweenPosts(TestRun run) {
    return run.getNode(21).getRouting().getRouter().findRoute(22).nextHop().getMedium();
  }
}
