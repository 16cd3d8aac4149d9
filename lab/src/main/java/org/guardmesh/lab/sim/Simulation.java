package org.guardmesh.lab.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.api.session.Sessions;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.emulator.LinkType;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.RadioModel;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.lab.airtime.AirtimeProbe;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.client.NetworkScript;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Runs a scenario's nodes, clients and network in virtual time. The scenario's seed determines the
 * history byte for byte, whatever the number of threads.
 *
 * <p>No node can affect another sooner than the processing delay. Time therefore advances in
 * windows of that length: first the {@link Shard}s run their nodes through a window, concurrently,
 * and then one thread applies their transmissions to the network at their exact times. A node reads
 * its interface signals as they were at the start of the window.
 */
public final class Simulation {
  private static final Medium[] MEDIA = Medium.values();

  private final Scenario scenario;
  private final HistorySink history;
  private final VirtualClock clock;
  private final Network<byte[]> network;
  private final List<Shard> shards;
  private final Map<Integer, Integer> stationIndexes;
  private final ProcessingDelay processingDelay;
  private final long windowUs;

  /** In time order, because every delivery has the same fixed delay. */
  private final ArrayDeque<Delivery> futureDeliveries = new ArrayDeque<>();

  private final List<Delivery> windowDeliveries = new ArrayList<>();
  private final List<Effect> effects = new ArrayList<>();

  /** The nodes have run every event before this time. */
  private long horizonUs;

  /** Prepares a run on the calling thread, with the model's processing delay. */
  public Simulation(Scenario scenario, Protocol.Factory factory, HistorySink history) {
    this(scenario, factory, history, ProcessingDelay.of(scenario.getProfile()), 1);
  }

  /** Prepares a run on the emulator's own radio model. */
  public Simulation(
      Scenario scenario,
      Protocol.Factory factory,
      HistorySink history,
      ProcessingDelay processingDelay,
      int threadCount) {
    this(scenario, factory, history, processingDelay, threadCount, null);
  }

  /**
   * Prepares a run in which every device runs the protocol of {@code factory}.
   *
   * @param radioFactory replaces the emulator's radio model, if present
   */
  public Simulation(
      Scenario scenario,
      Protocol.Factory factory,
      HistorySink history,
      ProcessingDelay processingDelay,
      int threadCount,
      RadioModel.@Nullable Factory<byte[]> radioFactory) {
    this.scenario = scenario;
    this.history = history;
    this.processingDelay = processingDelay;
    windowUs =
        Math.min(processingDelay.fixedUs(), ProcessingDelay.of(scenario.getProfile()).fixedUs());
    horizonUs = scenario.getStartUs();
    clock = new VirtualClock(horizonUs);
    network =
        new Network<>(
            scenario.createVenue(), scenario.seed(), horizonUs, this::queueDelivery, radioFactory);
    stationIndexes = scenario.createStationIndexes();
    NetworkScript script = new NetworkScript(scenario, network, clock, history);
    script.start();
    // Interleaving spreads each transmission's receivers, and so each hotspot, over all shards.
    int stationCount = scenario.devices().size();
    shards =
        IntStream.range(0, threadCount)
            .parallel()
            .mapToObj(
                first ->
                    IntStream.iterate(
                            first, next -> next < stationCount, next -> next + threadCount)
                        .toArray())
            .map(stations -> new Shard(scenario, stations, factory, network, script, history))
            .toList();
    new RouteTracer(scenario, this, history).scheduleTraces();
  }

  /** Runs to the end of the scenario, and records the end event. */
  public void run() {
    runUntil(scenario.getEndUs() + 1);
    history.accept(new HistoryEvent.End(scenario.getEndUs() / 1000.0));
  }

  /** Runs every event before {@code endUs} on the harness clock. */
  public void runUntil(long endUs) {
    List<Runnable> tasks = new ArrayList<>();
    for (Shard shard : shards) {
      tasks.add(() -> shard.runWindow(windowDeliveries, horizonUs, processingDelay.jitterUs()));
    }
    try (LockstepPool pool = new LockstepPool(tasks)) {
      for (long nextUs = getNextEventUs(); nextUs < endUs; nextUs = getNextEventUs()) {
        long windowStartUs = nextUs - Math.floorMod(nextUs, windowUs);
        prepareWindow(
            Math.max(horizonUs, windowStartUs), Math.min(windowStartUs + windowUs, endUs));
        pool.runRound();
        applyEffects();
      }
    }
    horizonUs = Math.max(horizonUs, endUs);
    network.advanceTo(horizonUs);
    clock.setTimeUs(horizonUs);
    synchronizeShardClocks();
  }

  /** Starts to attribute airtime to purposes. Call it before the run. */
  public AirtimeProbe startAirtimeProbe() {
    AirtimeProbe probe = new AirtimeProbe(scenario, network, clock);
    stationIndexes.forEach((id, station) -> getDevice(id).setLabels(probe.getLabels(station)));
    return probe;
  }

  /** Returns the clock on which an observer can schedule tasks. No node runs during a task. */
  public HarnessClock getClock() {
    return clock;
  }

  /** Returns the emulator. A device's station index is its index in {@link Scenario#devices}. */
  public Network<byte[]> getNetwork() {
    return network;
  }

  /** Returns a device's node for inspection, or null while the device is down. */
  public @Nullable Protocol findNode(int deviceId) {
    return getDevice(deviceId).getNode();
  }

  /** Returns the client sessions of a running device. */
  public Sessions getSessions(int deviceId) {
    return getDevice(deviceId).getSessions();
  }

  /** Makes a device's node run now. A caller that makes requests to the node calls this next. */
  public void requestPoll(int deviceId) {
    getDevice(deviceId).requestPoll();
  }

  /** Returns a device's counters by name, summed over its boots. */
  public Map<String, Long> getCounters(int deviceId) {
    return getDevice(deviceId).getCounters();
  }

  /** Returns the counters by name, summed over all devices and boots. */
  public Map<String, Long> getTotalCounters() {
    Map<String, Long> totals = new TreeMap<>();
    for (Device device : scenario.devices()) {
      getCounters(device.id()).forEach((name, value) -> totals.merge(name, value, Long::sum));
    }
    return totals;
  }

  /** Audits the footage of each device. A scenario without a recorder stores none. */
  public List<FootageAudit> auditFootage() {
    Map<Integer, FootageLedger> recordersById = new TreeMap<>();
    List<SimulatedFootage> stores = new ArrayList<>();
    for (Device device : scenario.devices()) {
      SimulatedFootage store = getDevice(device.id()).getFootage();
      if (store != null) {
        stores.add(store);
        if (store.isRecorder()) {
          recordersById.put(device.id(), store.ledger());
        }
      }
    }
    return stores.stream().map(store -> store.ledger().audit(store.disk(), recordersById)).toList();
  }

  /** Returns the time of the next event, or a time in the same window. */
  private long getNextEventUs() {
    long nextUs = Math.min(clock.getNextTaskUs(), network.getNextEventUs());
    if (!futureDeliveries.isEmpty()) {
      nextUs = Math.min(nextUs, futureDeliveries.element().timeUs());
    }
    if (Math.floorDiv(nextUs, windowUs) == Math.floorDiv(horizonUs, windowUs)) {
      return horizonUs; // This saves reading other cores' cache lines.
    }
    for (Shard shard : shards) {
      nextUs = Math.min(nextUs, shard.getNextEventUs());
    }
    return nextUs;
  }

  private void prepareWindow(long startUs, long endUs) {
    horizonUs = startUs;
    runTasksBefore(startUs + 1);
    network.advanceTo(startUs);
    // This updates the positions, which the shards' concurrent queries would otherwise do lazily.
    network.getPosition(0);
    horizonUs = endUs;
    windowDeliveries.clear();
    while (!futureDeliveries.isEmpty() && futureDeliveries.element().timeUs() < endUs) {
      windowDeliveries.add(futureDeliveries.remove());
    }
  }

  private void applyEffects() {
    for (Shard shard : shards) {
      shard.drainEffectsTo(effects);
    }
    Collections.sort(effects);
    for (Effect effect : effects) {
      runTasksBefore(effect.timeUs());
      clock.setTimeUs(effect.timeUs());
      network.advanceTo(effect.timeUs());
      effect.action().run();
    }
    effects.clear();
    runTasksBefore(horizonUs);
    network.advanceTo(horizonUs - 1);
  }

  private void runTasksBefore(long endUs) {
    while (clock.getNextTaskUs() < endUs) {
      clock.setTimeUs(clock.getNextTaskUs());
      network.advanceTo(clock.getTimeUs());
      synchronizeShardClocks();
      clock.runNextTask();
    }
  }

  private void synchronizeShardClocks() {
    shards.forEach(shard -> shard.clock.setTimeUs(horizonUs));
  }

  private void queueDelivery(LinkType linkType, int sender, byte[] bytes, Receptions receptions) {
    futureDeliveries.add(
        new Delivery(
            network.getTimeUs() + processingDelay.fixedUs(),
            MEDIA[linkType.ordinal()],
            sender,
            new Datagram(bytes),
            receptions.copy()));
  }

  private SimulatedDevice getDevice(int deviceId) {
    int station = Objects.requireNonNull(stationIndexes.get(deviceId), "unknown device ID");
    return shards.get(station % shards.size()).getDevice(deviceId);
  }
}
