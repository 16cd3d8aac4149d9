package org.guardmesh.lab.client;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.Seeds;

/**
 * Plays a scenario's boots, client requests and device faults, and records them. The simulator and
 * the real-process harness share it. Every method runs on the thread of the {@link HarnessClock}.
 */
public final class ScenarioDriver {
  private static final long BOOT_WINDOW_US = 1_000_000;

  private enum State {
    DOWN,
    BOOTING,
    RUNNING,
    PAUSED
  }

  /** A request that the client issues again after a restart between the two times. */
  private record DurableRequest(Action.Request request, long startUs, long endUs) {}

  private static final class DeviceState {
    final int id;
    final ScriptedClient client;
    final List<DurableRequest> durableRequests = new ArrayList<>();
    State state = State.DOWN;
    boolean hasCrashed;
    long bootTimeUs;
    long resumeTimeUs;

    DeviceState(int id, ScriptedClient client) {
      this.id = id;
      this.client = client;
    }
  }

  private final Scenario scenario;
  private final IntPredicate isLocal;
  private final Set<String> alertMessages = new HashSet<>();
  private final HarnessClock clock;
  private final DeviceControl control;
  private final HistorySink history;
  private final Map<Integer, DeviceState> devices = new LinkedHashMap<>();

  /** Creates a driver for the devices whose IDs {@code isLocal} accepts: those of one host. */
  public ScenarioDriver(
      Scenario scenario,
      IntPredicate isLocal,
      ScriptedMedia media,
      HarnessClock clock,
      DeviceControl control,
      HistorySink history) {
    this.scenario = scenario;
    this.clock = clock;
    this.control = control;
    this.history = history;
    this.isLocal = isLocal;
    for (Action action : scenario.events()) {
      if (action instanceof Action.Alert alert) {
        alertMessages.add(alert.text());
      }
    }
    Map<Integer, Device> roster =
        scenario.devices().stream().collect(Collectors.toMap(Device::id, device -> device));
    for (Device device : scenario.devices()) {
      ClientContext context = new ClientContext(device, roster, scenario, media, clock, history);
      devices.put(
          device.id(), new DeviceState(device.id(), new ScriptedClient(context, alertMessages)));
    }
  }

  /** Schedules the boots and every action other than an {@link Action.NetworkChange}. */
  public void start() {
    SplittableRandom bootRandom = Seeds.createRandom(scenario.seed(), Seeds.Stream.BOOT_TIME);
    for (DeviceState device : devices.values()) {
      scheduleBoot(device, scenario.getStartUs() + bootRandom.nextLong(BOOT_WINDOW_US));
    }
    for (int index = 0; index < scenario.events().size(); index++) {
      scheduleAction(
          scenario.events().get(index),
          Seeds.createRandom(scenario.seed(), Seeds.Stream.SPREAD, index));
    }
  }

  /**
   * Reports that a booted guard or screen answers its API, and starts its client. The client makes
   * requests before this method returns.
   *
   * @return the receiver of the session's events
   */
  public NodeEvents connectClient(int deviceId, NodeSession session) {
    DeviceState device = markRunning(deviceId);
    NodeEvents events = device.client.connect(session);
    for (DurableRequest durable : device.durableRequests) {
      if (durable.startUs() < clock.getTimeUs()) {
        device.client.issueRequest(durable.request(), durable.endUs());
      }
    }
    return events;
  }

  /** Reports that a booted device without a client answers its API. */
  public void reportUnattendedReady(int deviceId) {
    markRunning(deviceId);
  }

  /** Reports that a node exited by itself. It is recorded as a crash, and is not restarted. */
  public void reportExit(int deviceId) {
    crashDevice(getDevice(deviceId), Disk.KEEP, Long.MAX_VALUE);
  }

  private DeviceState markRunning(int deviceId) {
    DeviceState device = getDevice(deviceId);
    device.state = State.RUNNING;
    if (device.hasCrashed) {
      history.accept(new HistoryEvent.Restart(clock.getTimeMs(), deviceId));
    }
    return device;
  }

  /** Schedules one more action while the run is in progress. */
  public void scheduleAction(Action action) {
    if (action instanceof Action.Alert alert) {
      alertMessages.add(alert.text());
    }
    scheduleAction(
        action, Seeds.createRandom(scenario.seed(), Seeds.Stream.SPREAD, clock.getTimeUs()));
  }

  private void scheduleAction(Action action, SplittableRandom random) {
    long atUs = Scenario.toMicroseconds(action.atS());
    if (action instanceof Action.Alert alert) {
      for (int id : alert.devices()) {
        scheduleAlert(getDevice(id), alert, atUs + drawDelayUs(random, alert.spreadS()), 0);
      }
    } else if (action instanceof Action.Emergency emergency) {
      alertMessages.add(Action.Emergency.TEXT);
      for (int id : emergency.devices()) {
        scheduleEmergency(getDevice(id), emergency, drawDelayUs(random, emergency.spreadS()));
      }
    } else if (action instanceof Action.Order order) {
      scheduleOrder(order, atUs, random);
    } else if (action instanceof Action.RollCall call) {
      scheduleForEach(atUs, call.devices(), each -> each.client.getOrders().requestRollCall());
    } else if (action instanceof Action.Request request) {
      double spreadS = request instanceof Action.Watch watch ? watch.spreadS() : 0;
      long endUs = atUs + Scenario.toMicroseconds(request.durationS());
      for (int id : request.devices()) {
        scheduleRequest(getDevice(id), request, atUs + drawDelayUs(random, spreadS), endUs);
      }
    } else if (action instanceof Action.Crash crash) {
      Double downS = crash.downS();
      long bootTimeUs = downS == null ? Long.MAX_VALUE : atUs + Scenario.toMicroseconds(downS);
      scheduleForEach(atUs, crash.devices(), each -> crashDevice(each, crash.disk(), bootTimeUs));
    } else if (action instanceof Action.Pause pause) {
      long endUs = atUs + Scenario.toMicroseconds(pause.durationS());
      scheduleForEach(atUs, pause.devices(), each -> pauseDevice(each, endUs));
    } else if (action instanceof Action.FillDisk fill) {
      long endUs = atUs + Scenario.toMicroseconds(fill.durationS());
      scheduleForEach(atUs, fill.devices(), each -> control.fillDisk(each.id, endUs));
    } else if (action instanceof Action.Clock step) {
      long stepMs = Math.round(step.stepS() * 1000);
      scheduleForEach(atUs, step.devices(), each -> control.stepWallClock(each.id, stepMs));
    }
  }

  private static long drawDelayUs(SplittableRandom random, double spreadS) {
    return Scenario.toMicroseconds(random.nextDouble() * spreadS);
  }

  private void scheduleForEach(long atUs, DeviceIds ids, Consumer<DeviceState> task) {
    clock.schedule(
        atUs, () -> ids.ids().stream().filter(isLocal::test).map(this::getDevice).forEach(task));
  }

  private void scheduleAlert(DeviceState device, Action.Alert alert, long firstUs, int index) {
    clock.schedule(
        firstUs + Scenario.toMicroseconds(index * alert.intervalS()),
        () -> {
          device.client.sendAlert(alert);
          if (index + 1 < alert.count()) {
            scheduleAlert(device, alert, firstUs, index + 1);
          }
        });
  }

  private void scheduleOrder(Action.Order order, long atUs, SplittableRandom random) {
    alertMessages.add(order.text());
    for (Device guard : scenario.devices()) {
      if (guard.role() == Role.GUARD
          && (order.talkgroup().equals(Talkgroups.ALL)
              || guard.talkgroups().contains(order.talkgroup()))) {
        long reactionUs =
            Scenario.toMicroseconds(order.confirmAfterS())
                + drawDelayUs(random, order.confirmSpreadS());
        OrderClient client = getDevice(guard.id()).client.getOrders();
        clock.schedule(
            atUs, () -> client.setReactionUs(order.text(), order.talkgroup(), reactionUs));
      }
    }
    scheduleForEach(atUs, order.devices(), each -> each.client.sendOrder(order));
  }

  private void scheduleEmergency(DeviceState device, Action.Emergency emergency, long delayUs) {
    long atUs = Scenario.toMicroseconds(emergency.atS());
    long endUs = atUs + Scenario.toMicroseconds(emergency.durationS());
    Action.Publish camera = emergency.toCameraRequest();
    clock.schedule(
        atUs + delayUs,
        () -> {
          if (device.client.pressEmergency(camera, endUs)) {
            device.durableRequests.add(new DurableRequest(camera, atUs + delayUs, endUs));
          }
        });
  }

  private void scheduleRequest(
      DeviceState device, Action.Request request, long startUs, long endUs) {
    clock.schedule(startUs, () -> device.client.issueRequest(request, endUs));
    if (!(request instanceof Action.Talk)) {
      device.durableRequests.add(new DurableRequest(request, startUs, endUs));
    }
  }

  private void scheduleBoot(DeviceState device, long bootTimeUs) {
    device.bootTimeUs = bootTimeUs;
    if (bootTimeUs == Long.MAX_VALUE || !isLocal.test(device.id)) {
      return;
    }
    clock.schedule(
        bootTimeUs,
        () -> {
          if (device.state == State.DOWN && device.bootTimeUs == bootTimeUs) {
            device.state = State.BOOTING;
            control.boot(device.id);
          }
        });
  }

  /** Crashes a device. If it is already down, it stays down until the later restart time. */
  private void crashDevice(DeviceState device, Disk disk, long bootTimeUs) {
    device.state = State.DOWN;
    device.hasCrashed = true;
    history.accept(new HistoryEvent.Crash(clock.getTimeMs(), device.id, disk));
    device.client.crash(disk);
    control.crash(device.id, disk);
    scheduleBoot(device, Math.max(device.bootTimeUs, bootTimeUs));
  }

  /** Pauses a running device. If it is already paused, it resumes at the later time. */
  private void pauseDevice(DeviceState device, long endUs) {
    if (device.state == State.RUNNING) {
      device.state = State.PAUSED;
      device.resumeTimeUs = endUs;
      history.accept(new HistoryEvent.Pause(clock.getTimeMs(), device.id));
      device.client.pause();
      control.pause(device.id);
    }
    device.resumeTimeUs = Math.max(device.resumeTimeUs, endUs);
    clock.schedule(
        endUs,
        () -> {
          if (device.state == State.PAUSED && device.resumeTimeUs == endUs) {
            device.state = State.RUNNING;
            history.accept(new HistoryEvent.Resume(clock.getTimeMs(), device.id));
            control.resume(device.id);
            device.client.resume();
          }
        });
  }

  private DeviceState getDevice(int id) {
    return Objects.requireNonNull(devices.get(id));
  }
}
