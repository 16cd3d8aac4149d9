package org.guardmesh.lab.sim;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.ReportedPosition;
import org.guardmesh.core.service.presence.PresenceService.Contact;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.history.LocationGroup;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.jspecify.annotations.Nullable;

/**
 * Compares the positions that nodes report with the emulator's, and adds the errors to the history
 * that passes through it. Where a node has no position, the post counts, with a radius of 0.
 */
public final class LocationProbe implements HistorySink {
  private static final int PERIOD_S = 2;

  /** The past samples that tell a walk from a patrol. */
  private static final int TRACK_LENGTH = 8;

  private static final double MIN_DISPLACEMENT_M = 30;
  private static final double MIN_WALK_M = 8;
  private static final double MIN_RUNNING_STEP_M = 3.0 * PERIOD_S;
  private static final double MIN_CROWD_DISPLACEMENT_M = 10;
  private static final double CROWD_RADIUS_M = 15;
  private static final int MIN_CROWD_COUNT = 50;

  private final List<Device> devices;
  private final Map<Integer, Integer> stationIndexes;
  private final HistorySink history;
  private final Map<String, Double> emergencyTimesMsByKey = new HashMap<>();

  /** The true positions of all stations, newest first. */
  private final ArrayDeque<List<Point>> tracks = new ArrayDeque<>();

  private @Nullable Simulation simulation;

  public LocationProbe(Scenario scenario, HistorySink history) {
    this.devices = scenario.devices();
    this.stationIndexes = scenario.createStationIndexes();
    this.history = history;
  }

  /** Starts to sample {@code observed}, whose history this probe must receive. */
  public void start(Simulation observed) {
    simulation = observed;
    observed.getClock().schedulePeriodically(0, PERIOD_S * 1_000_000L, this::sampleGuards);
  }

  @Override
  public void accept(HistoryEvent event) {
    history.accept(event);
    if (event instanceof HistoryEvent.AlertSend send
        && send.emergency()
        && getDevice(send.device()).role() == Role.GUARD) {
      emergencyTimesMsByKey.put(send.key(), send.timeMs());
    } else if (event instanceof HistoryEvent.AlertShow show
        && emergencyTimesMsByKey.containsKey(show.key())
        && getDevice(show.device()).role() == Role.SCREEN) {
      sampleEmergency(show, show.timeMs() - emergencyTimesMsByKey.remove(show.key()));
    }
  }

  private void sampleEmergency(HistoryEvent.AlertShow show, double delayMs) {
    if (!(getSimulation().findNode(show.device()) instanceof MeshNode screen)) {
      return;
    }
    for (AlertApi.Entry entry :
        screen.getAlerts().readUrgentAlerts("", 0, Integer.MAX_VALUE).entries()) {
      if (entry.id().equals(show.id())) {
        ReportedPosition position = entry.content().position();
        recordSample(
            show.timeMs(),
            getDevice(entry.sender()),
            LocationGroup.EMERGENCY,
            true,
            position == null ? null : position.addAge(Math.round(delayMs)));
      }
    }
  }

  private void sampleGuards() {
    Simulation observed = getSimulation();
    tracks.addFirst(
        IntStream.range(0, devices.size()).mapToObj(observed.getNetwork()::getPosition).toList());
    if (tracks.size() > TRACK_LENGTH + 1) {
      tracks.removeLast();
    }
    double timeMs = observed.getClock().getTimeUs() / 1000.0;
    Map<Integer, Contact> contactsById = null;
    for (int station = 0; station < devices.size(); station++) {
      Device guard = devices.get(station);
      LocationGroup group = guard.role() == Role.GUARD ? findGroup(station) : null;
      if (group != null && observed.findNode(guard.id()) instanceof MeshNode node) {
        contactsById = contactsById == null ? readContacts() : contactsById;
        Contact contact = contactsById.get(guard.id());
        recordSample(timeMs, guard, group, false, node.getPresence().findOwnPosition());
        recordSample(timeMs, guard, group, true, contact == null ? null : contact.position());
      }
    }
  }

  /** Returns the roll call of the first screen that runs. */
  private Map<Integer, Contact> readContacts() {
    Map<Integer, Contact> contactsById = new HashMap<>();
    for (Device device : devices) {
      if (device.role() == Role.SCREEN
          && getSimulation().findNode(device.id()) instanceof MeshNode screen) {
        screen.getPresence().getContacts().forEach(each -> contactsById.put(each.deviceId(), each));
        break;
      }
    }
    return contactsById;
  }

  private @Nullable LocationGroup findGroup(int station) {
    Point point = tracks.getFirst().get(station);
    double displacementM = point.getDistanceM(devices.get(station).xM(), devices.get(station).yM());
    if (displacementM < MIN_CROWD_DISPLACEMENT_M) {
      return null;
    }
    List<Point> track = tracks.stream().map(points -> points.get(station)).toList();
    int lastRunIndex =
        IntStream.range(1, track.size())
            .filter(
                index -> getDistanceM(track.get(index - 1), track.get(index)) > MIN_RUNNING_STEP_M)
            .findFirst()
            .orElse(0);
    if (lastRunIndex != 1
        && tracks.getFirst().stream()
                .filter(other -> getDistanceM(point, other) <= CROWD_RADIUS_M)
                .count()
            >= MIN_CROWD_COUNT) {
      return LocationGroup.CROWD;
    }
    if (displacementM < MIN_DISPLACEMENT_M) {
      return null;
    }
    if (lastRunIndex > 0) {
      return LocationGroup.RUNNING;
    }
    return getDistanceM(point, track.get(track.size() - 1)) >= MIN_WALK_M
        ? LocationGroup.WALKING
        : LocationGroup.STANDING;
  }

  private void recordSample(
      double timeMs,
      Device guard,
      LocationGroup group,
      boolean isAtCommand,
      @Nullable ReportedPosition position) {
    Point truth =
        getSimulation()
            .getNetwork()
            .getPosition(Objects.requireNonNull(stationIndexes.get(guard.id())));
    double errorM =
        position == null
            ? truth.getDistanceM(guard.xM(), guard.yM())
            : truth.getDistanceM(position.position().xM(), position.position().yM());
    history.accept(
        new HistoryEvent.Location(
            timeMs,
            guard.id(),
            group,
            isAtCommand,
            Math.round(10 * errorM) / 10.0,
            position == null ? 0 : position.radiusM(),
            position == null || position.position().level() == guard.elevation().level(),
            position == null ? null : position.ageMs()));
  }

  private static double getDistanceM(Point first, Point second) {
    return first.getDistanceM(second.xM(), second.yM());
  }

  private Device getDevice(int deviceId) {
    return devices.get(Objects.requireNonNull(stationIndexes.get(deviceId)));
  }

  private Simulation getSimulation() {
    return Objects.requireNonNull(simulation, "start has not been called");
  }
}
