package org.guardmesh.lab.chaos;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Lan;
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
    List<Action> crisis =
        new ChaosCrisis(sampler, new Sampler(random.split()), venue).generateActions();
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
    return addLanCut(
        venue.createScenario(
            "chaos-" + seed + "-crisis",
            seed,
            sampler.drawInt(3, 8),
            DURATION_S,
            actions,
            Map.of()));
  }

  /** Sometimes puts a screen with a radio on a LAN of its own, cuts that off, and traces routes. */
  private static Scenario addLanCut(Scenario scenario) {
    Sampler sampler = new Sampler(Seeds.createRandom(scenario.seed(), Seeds.Stream.CHAOS_LANS));
    List<Device> screens =
        scenario.devices().stream()
            .filter(device -> device.role() == Role.SCREEN && device.hasRadio())
            .toList();
    if (screens.size() < 2 || !sampler.drawBoolean(0.25)) {
      return scenario;
    }
    Lan lan = new Lan("second-post", DeviceIds.of(sampler.drawItem(screens).id()), true);
    Stream<Action> actions =
        Stream.of(
            new Action.CutLan(drawTimeS(sampler), lan.name(), sampler.drawUniform(1, 8)),
            new Action.TraceRoutes(LAST_ACTION_S, lan.devices(), 20));
    return scenario
        .withLans(List.of(lan))
        .withEvents(
            Stream.concat(scenario.events().stream(), actions)
                .sorted(Comparator.comparingDouble(Action::atS))
                .toList());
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
