package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.Test;

class ShardPlanTest {
  private final Hosts hosts = new Hosts(List.of("a", "b", "c", "d"), 0, 8600, true);

  @Test
  void everyDeviceIsInOneShardAndTheHostsGetEqualShares() {
    Scenario scenario = new TestVenue().addGuardGrid(18, 10, 5).parseScenario("duration_s: 1");
    List<ShardPlan> plans = ShardPlan.createPlans(scenario, hosts);
    assertThat(plans.stream().flatMap(plan -> plan.devices().stream()))
        .containsExactlyInAnyOrderElementsOf(scenario.devices());
    assertThat(plans).extracting(ShardPlan::hostIndex).containsExactly(1, 1, 2, 2, 3, 3);
    assertThat(plans).allMatch(plan -> plan.devices().size() == 30);
  }

  @Test
  void hostsMayOutnumberDevices() {
    Scenario scenario = new TestVenue().addGuard(0, 0).parseScenario("duration_s: 1");
    assertThat(ShardPlan.createPlans(scenario, hosts))
        .extracting(plan -> plan.devices().size())
        .containsExactlyInAnyOrder(0, 0, 1);
  }
}
