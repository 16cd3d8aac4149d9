package org.guardmesh.lab.capacity;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkBudget;
import org.guardmesh.lab.plan.PlanOptions;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class CapacityPlannerTest {
  private static final int FEED_COUNT = 9;
  private static final List<Device> ROSTER =
      new TestVenue()
          .addGuardGrid(30, 3, 8)
          .addScreen(0, 4)
          .addScreen(0, 12)
          .parseScenario("duration_s: 1")
          .devices();

  private final List<Scenario> scenarios = new ArrayList<>();

  /** Plans with trials whose served count is a function of the number of wired radios. */
  private CapacityPlan createPlan(int maxWiredRadioCount, IntUnaryOperator servedCountByRadios)
      throws IOException {
    LinkBudget budget = new LinkBudget(FieldParameters.DEFAULTS, List.of());
    PlanOptions options = new PlanOptions(budget, List.of(), 0, maxWiredRadioCount, true, 3, 100);
    CapacityPlanner.TrialRunner runner =
        (scenario, label) -> {
          scenarios.add(scenario);
          int radioCount = scenario.devices().size() - ROSTER.size();
          return new Trial(scenario, servedCountByRadios.applyAsInt(radioCount), Map.of(), null);
        };
    return new CapacityPlanner(ROSTER, options, FEED_COUNT, 1, runner).createPlan();
  }

  @Test
  void findsTheFewestWiredRadiosOnTheSameIncidents() throws IOException {
    CapacityPlan plan = createPlan(16, radioCount -> Math.min(FEED_COUNT, 4 + radioCount));

    assertThat(plan.plan().suggestions()).hasSize(5).isEqualTo(plan.chosen().addedRadios());
    assertThat(plan.candidates())
        .extracting(capacity -> capacity.countRadios(Role.WIRED_RADIO))
        .containsExactly(0L, 1L, 2L, 4L, 5L, 6L, 8L);
    assertThat(scenarios).hasSize(3 * 4 + 6 * 3);
    assertThat(scenarios.stream().map(Scenario::events).distinct()).hasSize(6);
    assertThat(CapacityReport.formatLines(plan)).noneMatch(line -> line.contains("NOT ENOUGH"));
  }

  @Test
  void suggestsNoWiredRadioIfTheRosterSuffices() throws IOException {
    assertThat(createPlan(16, radioCount -> FEED_COUNT).plan().suggestions()).isEmpty();
    assertThat(scenarios).hasSize(6);
  }

  @Test
  void rejectsAPlanThatSuitsOnlyTheFirstTrials() throws IOException {
    CapacityPlan plan =
        createPlan(16, radioCount -> radioCount == 0 && scenarios.size() > 3 ? 8 : FEED_COUNT);

    assertThat(plan.plan().suggestions()).hasSize(1);
    assertThat(plan.chosen().trials()).hasSize(6);
  }

  @Test
  void saysThatNoPlanSufficesAndSuggestsNoUselessRadios() throws IOException {
    CapacityPlan plan = createPlan(6, radioCount -> Math.min(6, 4 + radioCount));

    assertThat(plan.plan().suggestions()).hasSize(2);
    assertThat(plan.chosen().trials()).hasSize(6);
    assertThat(CapacityReport.formatLines(plan))
        .anyMatch(line -> line.matches("NOT ENOUGH.*More wired radios gained under half a feed."));
    assertThat(CapacityReport.formatJson(plan).get("sufficient")).isEqualTo(false);
  }
}
