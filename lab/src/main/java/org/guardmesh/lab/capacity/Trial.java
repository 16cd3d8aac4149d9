package org.guardmesh.lab.capacity;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.airtime.AirtimeProbe;
import org.guardmesh.lab.airtime.AirtimeSplit;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.check.FeedResult;
import org.guardmesh.lab.report.FeedExplainer;
import org.guardmesh.lab.report.Interruption;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.ProcessingDelay;
import org.guardmesh.lab.sim.RecordedRun;
import org.guardmesh.lab.sim.RunProgress;
import org.guardmesh.lab.sim.Simulation;
import org.jspecify.annotations.Nullable;

/**
 * One simulation of simultaneous incidents.
 *
 * @param unservedCountsByCause the feeds that were not served, by the cause of their longest wait
 */
public record Trial(
    Scenario scenario,
    int servedCount,
    Map<Interruption.Cause, Integer> unservedCountsByCause,
    AirtimeSplit.@Nullable Hotspot bottleneck) {
  /**
   * A feed that reaches guards but has no path to command is not served, although the checker
   * judges only connected viewers.
   */
  private static boolean hasScreen(FeedResult feed) {
    return feed.viewers().stream().anyMatch(FeedResult.Viewer::isScreen);
  }

  public static Trial simulateScenario(Scenario scenario, int threadCount, RunProgress progress) {
    Checker checker = new Checker(scenario);
    VenueSurvey survey = new VenueSurvey();
    Simulation simulation =
        new Simulation(
            scenario,
            MeshNode::new,
            checker,
            ProcessingDelay.of(scenario.getProfile()),
            threadCount);
    RecordedRun.scheduleSurvey(scenario, simulation, survey);
    progress.start(simulation.getClock());
    AirtimeProbe probe = simulation.startAirtimeProbe();
    simulation.run();
    List<FeedResult> feeds = checker.finish().feeds();
    FeedExplainer explainer = new FeedExplainer(scenario, survey);
    Map<Interruption.Cause, Integer> unservedCounts = new TreeMap<>();
    int servedCount = 0;
    for (FeedResult feed : feeds) {
      if (feed.isServed() && hasScreen(feed)) {
        servedCount++;
      } else {
        unservedCounts.merge(findCause(feed, explainer), 1, Integer::sum);
      }
    }
    return new Trial(scenario, servedCount, unservedCounts, probe.getSplit().bottleneck());
  }

  private static Interruption.Cause findCause(FeedResult feed, FeedExplainer explainer) {
    return explainer.listInterruptions(feed).stream()
        .max(Comparator.comparingDouble(Interruption::durationS))
        .map(Interruption::cause)
        .orElse(Interruption.Cause.UNKNOWN);
  }
}
