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
  private static final int TRIAL_COUNT = 3;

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
    Plan best = createCoveragePlan(0);
    for (Plan plan : plansByLimit.values()) {
      if (getRoundedServedCount(plan) > getRoundedServedCount(best)) {
        best = plan;
      }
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
    return measureCapacity(createCoveragePlan(wiredRadioLimit).suggestions()).isSufficient();
  }

  private long getRoundedServedCount(Plan plan) throws IOException {
    return measureCapacity(plan.suggestions()).getRoundedServedCount();
  }

  private Plan createCoveragePlan(int wiredRadioLimit) {
    return plansByLimit.computeIfAbsent(
        wiredRadioLimit,
        limit -> Planner.createPlan(roster, options.withMaxWiredRadioCount(limit)));
  }

  private Capacity measureCapacity(List<Device> addedRadios) throws IOException {
    Capacity capacity = capacitiesByRadios.get(addedRadios);
    if (capacity == null) {
      List<Device> devices = Stream.concat(roster.stream(), addedRadios.stream()).toList();
      List<Trial> trials = new ArrayList<>();
      capacity = new Capacity(addedRadios, feedCount, trials);
      for (int index = 0; index < TRIAL_COUNT; index++) {
        String label =
            String.format(
                Locale.ROOT,
                "repeaters +%d, wired radios +%d, trial %d of %d",
                capacity.countRadios(Role.REPEATER),
                capacity.countRadios(Role.WIRED_RADIO),
                index + 1,
                TRIAL_COUNT);
        trials.add(
            runner.runTrial(workload.createScenario(devices, TRIAL_COUNT * seed + index), label));
      }
      capacitiesByRadios.put(addedRadios, capacity);
    }
    return capacity;
  }
}
