package org.guardmesh.lab.run;

import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.emulator.Receiver;
import org.guardmesh.lab.client.NetworkScript;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.report.VenueSurvey;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.VirtualClock;
import org.guardmesh.node.net.EmulatorRecords;

/**
 * A {@link Network} with a scenario's moves and faults on a virtual clock, addressed by device ID.
 * All instances of one run have the same positions and shadowing. Not thread-safe.
 */
final class ScriptedNetwork {
  private static final long SURVEY_PERIOD_US = 1_000_000;

  final VirtualClock clock;
  final Network<Submission> network;
  final Placement placement;

  private final Scenario scenario;
  private final NetworkScript script;

  ScriptedNetwork(RunPlan plan, HistorySink history, Receiver<Submission> receiver) {
    scenario = plan.scenario();
    long startUs = scenario.getStartUs();
    placement = new Placement(plan);
    clock = new VirtualClock(startUs);
    network = new Network<>(scenario.createVenue(), scenario.seed(), startUs, receiver);
    script = new NetworkScript(scenario, network, clock, history);
    clock.schedulePeriodically(
        startUs - Math.floorMod(startUs, Network.UPDATE_PERIOD_US),
        Network.UPDATE_PERIOD_US,
        network::updatePositions);
    script.scheduleChanges();
  }

  /** Records the components and the airtime in the history, and each radio's load in the result. */
  VenueSurvey startRecording() {
    VenueSurvey survey = new VenueSurvey();
    script.startRecording();
    clock.schedulePeriodically(0, SURVEY_PERIOD_US, () -> survey.sampleLoad(scenario, network));
    return survey;
  }

  void setPowerState(int deviceId, PowerState state) {
    script.setPowerState(placement.getStation(deviceId), state);
  }

  void scheduleAction(Action.NetworkChange change) {
    script.scheduleAction(change);
  }

  /** Queues a datagram now, unless its destination is no device of the scenario. */
  void send(Submission submission) {
    int destinationId = submission.destinationId();
    boolean isBroadcast = destinationId == EmulatorRecords.BROADCAST_PEER;
    if (isBroadcast || placement.getStation(destinationId) != Placement.NO_STATION) {
      network.send(
          placement.getStation(submission.senderId()),
          submission.linkType(),
          isBroadcast ? Network.BROADCAST : placement.getStation(destinationId),
          submission.category(),
          submission,
          submission.sizeBytes());
    }
  }

  /** Runs every task and event up to {@code timeUs}. The clock never goes back. */
  void runUntil(long timeUs) {
    for (long taskUs = clock.getNextTaskUs(); taskUs <= timeUs; taskUs = clock.getNextTaskUs()) {
      network.advanceTo(taskUs);
      clock.setTimeUs(taskUs);
      clock.runNextTask();
    }
    network.advanceTo(timeUs);
    clock.setTimeUs(network.getTimeUs());
  }
}
