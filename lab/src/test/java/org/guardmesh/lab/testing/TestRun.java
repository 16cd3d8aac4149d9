package org.guardmesh.lab.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.check.Checker;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;

/** A simulation that keeps its history in memory. */
public final class TestRun {
  private final List<HistoryEvent> history = new ArrayList<>();
  private final Scenario scenario;
  private final Simulation simulation;

  public TestRun(Scenario scenario, Protocol.Factory factory) {
    this.scenario = scenario;
    simulation = new Simulation(scenario, factory, history::add);
  }

  /** Runs up to {@code timeS} on the scenario's clock, so that a test can inspect the nodes. */
  public TestRun runUntil(double timeS) {
    simulation.runUntil(Scenario.toMicroseconds(timeS));
    return this;
  }

  /** Runs to the end of the scenario. */
  public TestRun finish() {
    simulation.run();
    return this;
  }

  /** Returns the verdict on the finished run. */
  public CheckResult checkHistory() {
    Checker checker = new Checker(scenario);
    history.forEach(checker::accept);
    return checker.finish();
  }

  /** Asserts that the finished run kept the promises and its {@code require} limits. */
  public CheckResult assertPassed() {
    CheckResult result = checkHistory();
    assertThat(result.violations()).isEmpty();
    assertThat(result.requirements()).allMatch(CheckResult.LimitOutcome::isMet);
    return result;
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public List<HistoryEvent> getHistory() {
    return history;
  }

  public <E extends HistoryEvent> List<E> getEvents(Class<E> type) {
    return history.stream().filter(type::isInstance).map(type::cast).toList();
  }

  /** Returns the guardmesh node of a running device. */
  public MeshNode getNode(int deviceId) {
    return (MeshNode) Objects.requireNonNull(simulation.findNode(deviceId), "the device is down");
  }

  /** Returns a counter's sum over all devices and boots. */
  public long getCounter(String name) {
    return simulation.getTotalCounters().getOrDefault(name, 0L);
  }
}
