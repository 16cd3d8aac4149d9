package org.guardmesh.lab.client;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.guardmesh.emulator.AirtimeSample;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.Partition;
import org.guardmesh.emulator.Point;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.CellParameters;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Lan;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Applies a scenario's {@link Action.NetworkChange} events to the emulator, and records the
 * emulator's components and airtime. The harness advances the network before it runs a task.
 */
public final class NetworkScript {
  private static final long COMPONENTS_PERIOD_US = 100_000;
  private static final long AIRTIME_PERIOD_US = 1_000_000;

  private final Scenario scenario;
  private final Network<?> network;
  private final HarnessClock clock;
  private final HistorySink history;
  private final Map<Integer, Integer> stationIndexes;
  private List<List<Integer>> components = List.of();
  private boolean isRecording;
  private boolean isComponentUpdatePending;

  public NetworkScript(
      Scenario scenario, Network<?> network, HarnessClock clock, HistorySink history) {
    this.scenario = scenario;
    this.network = network;
    this.clock = clock;
    this.history = history;
    this.stationIndexes = scenario.createStationIndexes();
  }

  /** Schedules the changes and the periodic records. */
  public void start() {
    scheduleChanges();
    startRecording();
  }

  /** Schedules the scenario's changes, and records nothing. */
  public void scheduleChanges() {
    for (Lan lan : scenario.lans()) {
      if (!lan.linked()) {
        network.addLanPartition(getStations(lan.devices()));
      }
    }
    for (Action action : scenario.events()) {
      if (action instanceof Action.NetworkChange change) {
        scheduleAction(change);
      }
    }
  }

  /** Records the components and the airtime from time 0 on. */
  public void startRecording() {
    isRecording = true;
    clock.schedulePeriodically(0, COMPONENTS_PERIOD_US, this::recordComponents);
    clock.schedule(0, network::sampleAirtime);
    clock.schedulePeriodically(AIRTIME_PERIOD_US, AIRTIME_PERIOD_US, this::recordAirtime);
  }

  /** Schedules one change, also while the run is in progress. */
  public void scheduleAction(Action.NetworkChange change) {
    scheduleChange(Scenario.toMicroseconds(change.atS()), () -> applyChange(change));
  }

  /** Changes a station's power state, and records the components that result. */
  public void setPowerState(int station, PowerState state) {
    network.setPowerState(station, state);
    requestComponentUpdate();
  }

  /** Evaluates the components once, after every fault of the current instant. */
  private void requestComponentUpdate() {
    if (isRecording && !isComponentUpdatePending && clock.getTimeUs() >= 0) {
      isComponentUpdatePending = true;
      clock.schedule(clock.getTimeUs(), this::recordComponents);
    }
  }

  private void scheduleChange(long timeUs, Runnable change) {
    clock.schedule(
        timeUs,
        () -> {
          change.run();
          requestComponentUpdate();
        });
  }

  private void applyChange(Action.NetworkChange change) {
    if (change instanceof Action.Move move) {
      applyMove(move);
    } else if (change instanceof Action.Partition cut) {
      scheduleRemoval(
          network.addPartition(getStations(cut.devices()), cut.oneWay()),
          cut.atS() + cut.durationS());
    } else if (change instanceof Action.CutLan cut) {
      Lan lan =
          scenario.lans().stream()
              .filter(each -> each.name().equals(cut.name()))
              .findFirst()
              .orElseThrow();
      scheduleRemoval(
          network.addLanPartition(getStations(lan.devices())), cut.atS() + cut.durationS());
    } else if (change instanceof Action.Jam jam) {
      network.jam(
          new Point(jam.xM(), jam.yM()),
          jam.radiusM(),
          jam.share(),
          Scenario.toMicroseconds(jam.durationS()));
    } else if (change instanceof Action.Cell cell) {
      network.setCell(CellParameters.applyChanges(network.getCell(cell.name()), cell.parameters()));
    } else if (change instanceof Action.Relay relay) {
      for (int station : getStations(relay.devices())) {
        network.setRelayKbps(station, relay.kbps());
      }
    }
  }

  private void scheduleRemoval(Partition partition, double timeS) {
    scheduleChange(Scenario.toMicroseconds(timeS), () -> network.removePartition(partition));
  }

  private void applyMove(Action.Move move) {
    int[] stations = getStations(move.devices());
    long durationUs = Scenario.toMicroseconds(move.durationS());
    List<Double> byM = move.byM();
    if (byM != null) {
      network.moveBy(stations, byM.get(0), byM.get(1), move.scatterM(), durationUs);
    } else {
      List<Double> towardM = Objects.requireNonNull(move.towardM());
      network.moveToward(
          stations,
          new Point(towardM.get(0), towardM.get(1)),
          Objects.requireNonNull(move.fraction()),
          move.scatterM(),
          durationUs);
    }
  }

  private int[] getStations(DeviceIds devices) {
    return devices.ids().stream().mapToInt(stationIndexes::get).toArray();
  }

  private void recordComponents() {
    isComponentUpdatePending = false;
    List<List<Integer>> current = network.findMinorComponents();
    if (!current.equals(components)) {
      components = current;
      List<List<Integer>> groups =
          current.stream()
              .map(
                  group -> group.stream().map(index -> scenario.devices().get(index).id()).toList())
              .toList();
      history.accept(new HistoryEvent.Components(clock.getTimeMs(), groups));
    }
  }

  private void recordAirtime() {
    AirtimeSample sample = network.sampleAirtime();
    history.accept(
        new HistoryEvent.Airtime(
            clock.getTimeMs(), sample.busyMean(), sample.busyMax(), sample.transmitMs()));
  }
}
