package org.guardmesh.lab.chaos;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;

/** Generates the random scenario of a seed. docs/guarantees.md lists the ranges. */
public final class ChaosScenarios {
  /** Every device has booted by then, even without a warm-up. */
  static final double FIRST_ACTION_S = 1.1;

  private static final double LAST_ACTION_S = 16;

  /** Leaves the last faults time to end, and the alerts their 5 s to arrive afterwards. */
  private static final double DURATION_S = 32;

  private ChaosScenarios() {}

  public static Scenario generateScenario(long seed, Profile profile) {
    SplittableRandom random = Seeds.createRandom(seed, Seeds.Stream.CHAOS);
    ChaosVenue venue = ChaosVenue.generate(random.split(), profile);
    Sampler sampler = new Sampler(random.split());
    ChaosWorkload workload = new ChaosWorkload(sampler, venue);
    List<Action> requests = workload.generateActions();
    List<Action> faults =
        new ChaosFaults(sampler, venue, workload.getClientsByActivity(), requests)
            .generateActions();
    return new Scenario(
        "chaos-" + seed,
        seed,
        sampler.drawBoolean(0.15) ? 0 : sampler.drawInt(3, 8),
        DURATION_S,
        venue.devices(),
        venue.walls(),
        venue.radio(),
        venue.patrol(),
        venue.cells(),
        venue.deadZones(),
        Stream.concat(requests.stream(), faults.stream())
            .sorted(Comparator.comparingDouble(Action::atS))
            .toList(),
        Map.of(),
        Map.of(),
        DeviceIds.NONE);
  }

  static double drawTimeS(Sampler sampler) {
    return sampler.drawUniform(FIRST_ACTION_S, LAST_ACTION_S);
  }
}
