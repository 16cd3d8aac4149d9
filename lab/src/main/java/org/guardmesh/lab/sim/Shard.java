package org.guardmesh.lab.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.guardmesh.core.api.Protocol;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Datagram;
import org.guardmesh.core.platform.NodeConfig;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Network;
import org.guardmesh.emulator.PowerState;
import org.guardmesh.emulator.Receptions;
import org.guardmesh.lab.client.DeviceControl;
import org.guardmesh.lab.client.NetworkScript;
import org.guardmesh.lab.client.ScenarioDriver;
import org.guardmesh.lab.client.TraceMedia;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;
import org.jspecify.annotations.Nullable;

/**
 * A subset of the devices, with their nodes, disks and clients. Shards share no mutable object, not
 * even a decoded datagram or a roster, so they can run a window concurrently.
 */
final class Shard implements DeviceControl {
  final VirtualClock clock;
  final WakeupQueue wakeups;

  /** Only read while the shard runs; changes go through {@link #addEffect}. */
  final Network<byte[]> network;

  private final NetworkScript networkScript;
  private final Protocol.Factory factory;
  private final ScenarioDriver driver;
  private final StaffScript staffScript;
  private final List<SimulatedDevice> devices = new ArrayList<>();
  private final Map<Integer, SimulatedDevice> devicesById = new HashMap<>();
  private final @Nullable SimulatedDevice[] devicesByStation;
  private final List<Effect> effects = new ArrayList<>();

  /** Creates the shard that holds the devices at the indexes {@code stations} of the scenario. */
  Shard(
      Scenario scenario,
      int[] stations,
      Protocol.Factory factory,
      Network<byte[]> network,
      NetworkScript networkScript,
      HistorySink history) {
    this.factory = factory;
    this.network = network;
    this.networkScript = networkScript;
    clock = new VirtualClock(scenario.getStartUs());
    wakeups = new WakeupQueue(stations.length);
    devicesByStation = new SimulatedDevice[scenario.devices().size()];
    createDevices(scenario, stations);
    HistorySink deviceHistory = event -> addEffect(event.device(), () -> history.accept(event));
    staffScript = new StaffScript(scenario, devicesById, clock, deviceHistory);
    driver =
        new ScenarioDriver(
            scenario,
            devicesById::containsKey,
            new TraceMedia(scenario.seed()),
            clock,
            this,
            deviceHistory);
    clock.schedule(
        0,
        () -> devices.forEach(device -> device.listDisks().forEach(SimulatedDisk::takeSnapshot)));
    driver.start();
    staffScript.start();
    scheduleBitFlips(scenario);
  }

  long getNextEventUs() {
    return Math.min(wakeups.getNextTimeUs(), clock.getNextTaskUs());
  }

  /**
   * Runs every event before {@code endUs}.
   *
   * @param deliveries the window's transmissions in time order, with the receivers of all shards
   * @param jitterUs the mean of each datagram's additional delay
   */
  void runWindow(List<Delivery> deliveries, long endUs, long jitterUs) {
    for (Delivery delivery : deliveries) {
      runTimersBefore(delivery.timeUs() + 1);
      clock.setTimeUs(delivery.timeUs());
      deliver(delivery, jitterUs);
    }
    runTimersBefore(endUs);
  }

  void addEffect(int deviceId, Runnable action) {
    effects.add(new Effect(clock.getTimeUs(), deviceId, action));
  }

  void drainEffectsTo(List<Effect> destination) {
    if (!effects.isEmpty()) {
      destination.addAll(effects);
      effects.clear();
    }
  }

  SimulatedDevice getDevice(int deviceId) {
    return Objects.requireNonNull(devicesById.get(deviceId));
  }

  @Override
  public void boot(int deviceId) {
    setPowerState(deviceId, PowerState.RUNNING);
    SimulatedDevice device = getDevice(deviceId);
    InProcessSession session = device.boot(factory);
    if (!device.getConfig().role().isAttended()) {
      driver.reportUnattendedReady(deviceId);
    } else {
      session.setClient(driver.connectClient(deviceId, session));
      staffScript.onBoot(device);
    }
  }

  @Override
  public void crash(int deviceId, Disk disk) {
    getDevice(deviceId).crash(disk);
    setPowerState(deviceId, PowerState.OFF);
  }

  @Override
  public void pause(int deviceId) {
    getDevice(deviceId).pause();
    setPowerState(deviceId, PowerState.PAUSED);
  }

  @Override
  public void resume(int deviceId) {
    setPowerState(deviceId, PowerState.RUNNING);
    getDevice(deviceId).resume();
  }

  @Override
  public void fillDisk(int deviceId, long endUs) {
    getDevice(deviceId).fillDisks(endUs);
  }

  @Override
  public void stepWallClock(int deviceId, long stepMs) {
    getDevice(deviceId).stepWallClock(stepMs);
  }

  private void scheduleBitFlips(Scenario scenario) {
    for (Action action : scenario.events()) {
      if (!(action instanceof Action.FlipBit flip)) {
        continue;
      }
      long atUs = Scenario.toMicroseconds(flip.atS());
      for (int id : flip.devices()) {
        if (devicesById.containsKey(id)) {
          SplittableRandom random =
              Seeds.createRandom(scenario.seed(), Seeds.Stream.BIT_FLIP, id, atUs);
          clock.schedule(atUs, () -> getDevice(id).flipBit(flip.files(), random));
        }
      }
    }
  }

  private void setPowerState(int deviceId, PowerState state) {
    int station = getDevice(deviceId).getStation();
    addEffect(deviceId, () -> networkScript.setPowerState(station, state));
  }

  private void runTimersBefore(long endUs) {
    for (long nextUs = getNextEventUs(); nextUs < endUs; nextUs = getNextEventUs()) {
      clock.setTimeUs(nextUs);
      if (nextUs == clock.getNextTaskUs()) {
        clock.runNextTask();
      } else {
        devices.get(wakeups.getNextIndex()).wakeUp();
      }
    }
  }

  /** The shard's receivers share one {@link Datagram}, so that it is decoded once. */
  private void deliver(Delivery delivery, long jitterUs) {
    Datagram datagram = delivery.datagram().createThreadCopy();
    Receptions receptions = delivery.receptions();
    for (int index = 0; index < receptions.getCount(); index++) {
      SimulatedDevice device = devicesByStation[receptions.getStation(index)];
      if (device != null) {
        device.receiveDatagram(
            delivery.medium(),
            delivery.sender(),
            datagram,
            receptions.getSignalDbm(index),
            jitterUs);
      }
    }
  }

  private void createDevices(Scenario scenario, int[] stations) {
    List<Device> rows = scenario.devices();
    List<Long> relayAddresses =
        IntStream.range(0, rows.size())
            .filter(station -> rows.get(station).role() == Role.RELAY)
            .mapToObj(Long::valueOf)
            .toList();
    VenueAuthority authority = scenario.createAuthority();
    for (int station : stations) {
      Device row = rows.get(station);
      NodeConfig config =
          new NodeConfig(
              row.id(),
              row.name(),
              row.role(),
              row.talkgroups(),
              new Position(row.xM(), row.yM()),
              row.getMedia(),
              relayAddresses);
      SimulatedDevice device =
          new SimulatedDevice(
              config,
              authority.issueCredentials(row.id()),
              station,
              scenario,
              this,
              devices.size());
      devices.add(device);
      devicesById.put(row.id(), device);
      devicesByStation[station] = device;
    }
  }
}
