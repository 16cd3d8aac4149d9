package org.guardmesh.lab.capacity;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.plan.Plan;
import org.guardmesh.lab.plan.PlanOptions;
import org.guardmesh.lab.plan.Planner;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Finds the fewest wired radios with which simulated incidents are served: it doubles their number
 * until that suffices, and then bisects. {@link Planner} chooses the sites for each number.
 */
public final class CapacityPlanner {
  private static final int SEARCH_TRIAL_COUNT = 3;

  /** The search favors a plan that suits its trials, so a suggested plan gets further ones. */
  private static final int CONFIRMED_TRIAL_COUNT = 6;

  /** A smaller gain in the mean is within the trials' noise, and does not justify more radios. */
  private static final double MIN_GAIN_FEED_COUNT = 0.5;

  /** Simulates one scenario. {@code label} names it in progress messages. */
  public interface TrialRunner {
    Trial runTrial(Scenario scenario, String label) throws IOException;
  }

  private final List<Device> roster;
  private final PlanOptions options;
  private final IncidentWorkload workload;
  private final int feedCount;
  private final long seed;
  private final TrialRunner runner;
  private final Map<Integer, Plan> plansByLimit = new TreeMap<>();
  private final Map<List<Device>, Capacity> capacitiesByRadios = new LinkedHashMap<>();

  public CapacityPlanner(
      List<Device> roster, PlanOptions options, int feedCount, long seed, TrialRunner runner) {
    this.roster = roster;
    this.options = options;
    this.feedCount = feedCount;
    this.seed = seed;
    this.runner = runner;
    workload = new IncidentWorkload(roster, options.budget(), feedCount);
  }

  /** Returns the smallest sufficient plan, or else the smallest of those that serve the most. */
  public CapacityPlan createPlan() throws IOException {
    measureCapacity(List.of());
    searchLimits();
    Plan best = selectBestPlan();
    while (measureCapacity(best.suggestions()).trials().size() < CONFIRMED_TRIAL_COUNT) {
      measureCapacity(best.suggestions(), CONFIRMED_TRIAL_COUNT);
      best = selectBestPlan();
    }
    return new CapacityPlan(
        best,
        measureCapacity(best.suggestions()),
        capacitiesByRadios.values().stream()
            .sorted(Comparator.comparingLong(capacity -> capacity.countRadios(Role.WIRED_RADIO)))
            .toList());
  }

  private void searchLimits() throws IOException {
    int insufficientLimit = -1;
    int limit = 0;
    while (!isSufficient(limit)) {
      if (limit == options.maxWiredRadioCount()) {
        return;
      }
      insufficientLimit = limit;
      limit = Math.min(Math.max(1, 2 * limit), options.maxWiredRadioCount());
    }
    while (limit - insufficientLimit > 1) {
      int middle = (limit + insufficientLimit) / 2;
      if (isSufficient(middle)) {
        limit = middle;
      } else {
        insufficientLimit = middle;
      }
    }
  }

  private boolean isSufficient(int wiredRadioLimit) throws IOException {
    List<Device> addedRadios = createCoveragePlan(wiredRadioLimit).suggestions();
    return measureCapacity(addedRadios).isSufficient()
        && measureCapacity(addedRadios, CONFIRMED_TRIAL_COUNT).isSufficient();
  }

  private Plan selectBestPlan() throws IOException {
    Plan best = createCoveragePlan(0);
    for (Plan plan : plansByLimit.values()) {
      Capacity capacity = measureCapacity(plan.suggestions());
      if (capacity.isSufficient()) {
        return plan;
      }
      if (capacity.getMeanServedCount()
          >= measureCapacity(best.suggestions()).getMeanServedCount() + MIN_GAIN_FEED_COUNT) {
        best = plan;
      }
    }
    return best;
  }

  private Plan createCoveragePlan(int wiredRadioLimit) {
    return plansByLimit.computeIfAbsent(
        wiredRadioLimit,
        limit -> Planner.createPlan(roster, options.withMaxWiredRadioCount(limit)));
  }

  private Capacity measureCapacity(List<Device> addedRadios) throws IOException {
    return measureCapacity(addedRadios, SEARCH_TRIAL_COUNT);
  }

  /** Runs the trials that {@code addedRadios} lacks of {@code trialCount}. */
  private Capacity measureCapacity(List<Device> addedRadios, int trialCount) throws IOException {
    Capacity capacity =
        capacitiesByRadios.computeIfAbsent(
            addedRadios, radios -> new Capacity(radios, feedCount, new ArrayList<>()));
    List<Device> devices = Stream.concat(roster.stream(), addedRadios.stream()).toList();
    for (int index = capacity.trials().size(); index < trialCount; index++) {
      String label =
          String.format(
              Locale.ROOT,
              "repeaters +%d, wired radios +%d, trial %d of %d",
              capacity.countRadios(Role.REPEATER),
              capacity.countRadios(Role.WIRED_RADIO),
              index + 1,
              trialCount);
      Scenario scenario = workload.createScenario(devices, CONFIRMED_TRIAL_COUNT * seed + index);
      capacity.trials().add(runner.runTrial(scenario, label));
    }
    return capacity;
  }
}
