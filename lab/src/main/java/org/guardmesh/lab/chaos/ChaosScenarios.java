package org.guardmesh.lab.chaos;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Profile;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;

/** Generates the random scenario of a seed. docs/reference/guarantees.md lists the ranges. */
public final class ChaosScenarios {
  /** Every device has booted by then, even without a warm-up. */
  static final double FIRST_ACTION_S = 1.1;

  static final double LAST_ACTION_S = 16;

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
    List<Action> actions = Stream.concat(requests.stream(), faults.stream()).toList();
    double warmupS = sampler.drawBoolean(0.15) ? 0 : sampler.drawInt(3, 8);
    Scenario scenario =
        venue.createScenario("chaos-" + seed, seed, warmupS, DURATION_S, actions, Map.of());
    return new ChaosRecords(
            new Sampler(Seeds.createRandom(seed, Seeds.Stream.CHAOS_RECORDS)), venue, scenario)
        .extendScenario();
  }

  /** Returns a crisis on the same kind of venue, under the same kinds of faults. */
  public static Scenario generateCrisis(long seed, Profile profile) {
    SplittableRandom random = Seeds.createRandom(seed, Seeds.Stream.CHAOS);
    ChaosVenue venue = ChaosVenue.generate(random.split(), profile);
    Sampler sampler = new Sampler(random.split());
    List<Action> crisis = new ChaosCrisis(sampler, venue).generateActions();
    // Half of the faults follow one of these.
    List<Action> requests =
        crisis.stream()
            .map(
                action ->
                    action instanceof Action.Emergency press ? press.toCameraRequest() : action)
            .filter(Action.Request.class::isInstance)
            .toList();
    List<Device> clients = sampler.drawItems(venue.getClients(), Integer.MAX_VALUE);
    List<Action> faults = new ChaosFaults(sampler, venue, clients, requests).generateActions();
    List<Action> actions = Stream.concat(crisis.stream(), faults.stream()).toList();
    return venue.createScenario(
        "chaos-" + seed + "-crisis", seed, sampler.drawInt(3, 8), DURATION_S, actions, Map.of());
  }

  /** Returns the profile of {@code seed} in a campaign that has both. */
  static Profile drawProfile(long seed) {
    return Seeds.createRandom(seed, Seeds.Stream.CHAOS).nextBoolean()
        ? Profile.FIELD
        : Profile.IDEAL;
  }

  static double drawTimeS(Sampler sampler) {
    return sampler.drawUniform(FIRST_ACTION_S, LAST_ACTION_S);
  }
}
