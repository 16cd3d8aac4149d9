package org.guardmesh.lab.compare;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Predicate;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.lab.baseline.Protocols;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.Distribution;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Limit;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;
import org.guardmesh.node.input.InputException;

/** The measurements of the comparison, for one protocol and one seed. */
public final class Experiment {
  /** The numbers of simultaneous incidents that are tried, until one fails. */
  private static final List<Integer> INCIDENT_COUNTS = List.of(1, 2, 3, 4, 6, 8, 12, 16, 20, 24);

  private static final int ALERT_COUNT = 20;

  private final Function<String, Scenario> scenarioLoader;
  private final Protocol.Factory factory;
  private final long seed;

  /** One measurement, which fills one or more columns of the table. */
  public enum Measure {
    JOIN("Join p50, ms", "Join p99, ms", "Live share"),
    INCIDENTS("Incidents served"),
    FEEDS("Feeds served without voice"),
    /** The count is {@code video_served_feed_count}, for each number of offered cameras. */
    SERVED("Served of %d", "Voice share with %d"),
    SURGE("Outage p50, ms", "Outage p99, ms", "Surge airtime, %"),
    IDLE("Idle airtime, %"),
    ALERT("Alert transmissions", "Alert reach, %");

    @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
    final List<String> columns;

    Measure(String... columns) {
      this.columns = List.of(columns);
    }
  }

  /** One job of the comparison. Only {@link Measure#SERVED} uses {@code offeredCount}. */
  record Task(Measure measure, int offeredCount) {
    List<String> listColumns() {
      return measure.columns.stream()
          .map(column -> column.replace("%d", String.valueOf(offeredCount)))
          .toList();
    }
  }

  private record Outcome(CheckResult result, Map<String, Long> counters, long transmissionCount) {
    double getMetric(String name) {
      return result.metrics().getOrDefault(name, Double.NaN);
    }
  }

  Experiment(Function<String, Scenario> scenarioLoader, String protocol, long seed) {
    this.scenarioLoader = scenarioLoader;
    this.factory = Protocols.getFactory(protocol);
    this.seed = seed;
  }

  /** Returns a value for each of the task's columns. */
  List<Double> runTask(Task task) {
    return switch (task.measure()) {
      case JOIN -> measureJoin();
      case INCIDENTS -> List.of((double) countServedIncidents(true));
      case FEEDS -> List.of((double) countServedIncidents(false));
      case SERVED -> measureServedFeeds(task.offeredCount());
      case SURGE -> measureSurge();
      case IDLE -> List.of(100 * simulate(readScenario("idle")).getMetric("airtime_busy_mean"));
      case ALERT -> measureAlert();
    };
  }

  private List<Double> measureJoin() {
    Outcome outcome = simulate(readScenario("fight"));
    return List.of(
        outcome.getMetric("video_join_p50_ms"),
        outcome.getMetric("video_join_p99_ms"),
        outcome.getMetric("video_live_share"));
  }

  private List<Double> measureSurge() {
    Outcome outcome = simulate(readScenario("surge-routes"));
    return List.of(
        outcome.getMetric("route_outage_p50_ms"),
        outcome.getMetric("route_outage_p99_ms"),
        100 * outcome.getMetric("airtime_busy_mean"));
  }

  /** Only the limits count here, because the baselines do not try to keep the promises. */
  private int countServedIncidents(boolean hasVoice) {
    Scenario scenario = readScenario("capacity-24");
    Map<String, Limit> limits = new TreeMap<>(readScenario("capacity-6").require());
    limits.keySet().removeIf(metric -> !hasVoice && !metric.startsWith("video_"));
    int servedCount = 0;
    for (int count : INCIDENT_COUNTS) {
      if (count > listCameras(scenario).size()) {
        break;
      }
      List<Action> events = selectEvents(scenario, count, hasVoice);
      CheckResult result = simulate(replaceWorkload(scenario, events, limits)).result();
      if (!result.requirements().stream().allMatch(CheckResult.LimitOutcome::isMet)) {
        break;
      }
      servedCount = count;
    }
    return servedCount;
  }

  private List<Double> measureServedFeeds(int offeredCount) {
    Scenario scenario = readScenario("capacity-24");
    int cameraCount = listCameras(scenario).size();
    if (offeredCount < 1 || offeredCount > cameraCount) {
      throw new InputException(
          "--offered: expected 1 to " + cameraCount + ", found " + offeredCount);
    }
    Outcome outcome =
        simulate(replaceWorkload(scenario, selectEvents(scenario, offeredCount, true), Map.of()));
    return List.of(outcome.getMetric("video_served_feed_count"), outcome.getMetric("voice_share"));
  }

  private static List<Integer> listCameras(Scenario scenario) {
    List<Integer> cameras = new ArrayList<>();
    for (Action action : scenario.events()) {
      if (action instanceof Action.Publish publish) {
        cameras.addAll(publish.devices().ids());
      }
    }
    return cameras;
  }

  /** Returns the events that remain with only the first {@code cameraCount} cameras. */
  private static List<Action> selectEvents(Scenario scenario, int cameraCount, boolean hasVoice) {
    Set<Integer> live = Set.copyOf(listCameras(scenario).subList(0, cameraCount));
    Predicate<Action> isDropped =
        action ->
            (action instanceof Action.Talk && !hasVoice)
                || (action instanceof Action.Watch watch && !live.contains(watch.source()))
                || (action instanceof Action.Publish publish
                    && !live.containsAll(publish.devices().ids()));
    return scenario.events().stream().filter(isDropped.negate()).toList();
  }

  /**
   * Sends an alert a second from guards across the idle venue. A baseline counts its own alert
   * transmissions. For guardmesh, everything beyond the idle run counts, which includes
   * acknowledgements and repair.
   */
  private List<Double> measureAlert() {
    Scenario idle = readScenario("idle");
    List<Device> guards =
        idle.devices().stream().filter(each -> each.role() == Role.GUARD).toList();
    List<Action> alerts = new ArrayList<>();
    for (int index = 0; index < ALERT_COUNT; index++) {
      DeviceIds sender = DeviceIds.of(guards.get(index * guards.size() / ALERT_COUNT).id());
      alerts.add(new Action.Alert(1 + index, sender, "Fight, need backup", 1, 0, 0, false));
    }
    Outcome outcome = simulate(replaceWorkload(idle, alerts, Map.of()));
    Long counted = outcome.counters().get("baseline_alert_transmissions");
    double transmissionCount =
        counted != null
            ? counted
            : outcome.transmissionCount() - simulate(idle).transmissionCount();
    double[] reachMs =
        Objects.requireNonNull(outcome.result().distributions().get("alert_reach")).quantilesMs();
    double reachedCount = (double) Arrays.stream(reachMs).skip(1).filter(Double::isFinite).count();
    return List.of(transmissionCount / ALERT_COUNT, 100 * reachedCount / Distribution.STEP_COUNT);
  }

  private Scenario readScenario(String name) {
    return scenarioLoader.apply(name + ".yaml").withSeed(seed);
  }

  /** Returns {@code venue} with other {@code events} and {@code require} limits. */
  private static Scenario replaceWorkload(
      Scenario venue, List<Action> events, Map<String, Limit> require) {
    return new Scenario(
        venue.name(),
        venue.seed(),
        venue.warmupS(),
        venue.durationS(),
        venue.devices(),
        venue.walls(),
        venue.radio(),
        venue.patrol(),
        venue.cells(),
        venue.deadZones(),
        events,
        require,
        Map.of(),
        DeviceIds.NONE,
        venue.lans());
  }

  private Outcome simulate(Scenario scenario) {
    Checker checker = new Checker(scenario);
    Simulation simulation = new Simulation(scenario, factory, checker);
    simulation.runUntil(0);
    AtomicLong transmissionCount = new AtomicLong();
    simulation
        .getNetwork()
        .setObserver(
            (linkType, sender, payload, sizeBytes) ->
                transmissionCount.addAndGet(linkType == LinkType.RADIO ? 1 : 0));
    simulation.run();
    return new Outcome(checker.finish(), simulation.getTotalCounters(), transmissionCount.get());
  }
}
