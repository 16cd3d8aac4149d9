package org.guardmesh.lab.demo;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.emulator.Cell;
import org.guardmesh.emulator.Patrol;
import org.guardmesh.emulator.RadioParameters;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;

/**
 * A stretch of concourse in three zones: the command post at its west end, and the fight at its
 * east end.
 */
final class DemoVenue {
  static final String CELL_NAME = "stadium";
  static final String TALKGROUP = "concourse";
  static final double DURATION_S = 86_400;

  static final Cell WORKING_CELL =
      new Cell(CELL_NAME, 0, 0, 5_000, 50_000, 150_000, 25, 10, 300, 0.002);
  static final Cell CHOKED_CELL = new Cell(CELL_NAME, 0, 0, 5_000, 200, 600, 250, 300, 3_000, 0.1);

  private static final double COLUMN_SPACING_M = 11;
  private static final double ROW_SPACING_M = 9;
  private static final int ASPECT_RATIO = 3;
  private static final int MAX_NEARBY_VIEWERS = 150;
  private static final List<String> TALKGROUPS = List.of(TALKGROUP, "all");
  private static final List<String> ZONES = List.of("west-gate", "food-court", "east-stand");

  private final List<Device> guards = new ArrayList<>();
  private final List<Device> screens;
  private final Device relay;

  /** Lays out {@code deviceCount} devices: two screens, one relay, and guards on a grid. */
  DemoVenue(int deviceCount) {
    int guardCount = deviceCount - 3;
    int rowCount = (int) Math.max(Math.round(Math.sqrt((double) guardCount / ASPECT_RATIO)), 2);
    for (int index = 0; index < guardCount; index++) {
      int column = index / rowCount;
      double xM = (column + 1) * COLUMN_SPACING_M;
      double yM = (index % rowCount - (rowCount - 1) / 2.0) * ROW_SPACING_M;
      List<String> talkgroups =
          List.of(ZONES.get(index * ZONES.size() / guardCount), TALKGROUP, "all");
      guards.add(
          new Device(index + 1, "guard-" + (index + 1), Role.GUARD, xM, yM, true, talkgroups));
    }
    screens =
        List.of(
            new Device(guardCount + 1, "screen-1", Role.SCREEN, 0, 0, true, TALKGROUPS),
            new Device(guardCount + 2, "screen-2", Role.SCREEN, -3, 0, false, TALKGROUPS));
    relay = new Device(guardCount + 3, "relay-1", Role.RELAY, -3, 3, false, List.of());
  }

  /** Returns the venue with a choked cell and no events; the demo adds those as it goes. */
  Scenario createScenario(boolean hasRecorder) {
    return new Scenario(
        "demo",
        1,
        0,
        DURATION_S,
        listDevices(),
        List.of(),
        RadioParameters.DEFAULTS,
        new Patrol(1, 2),
        List.of(CHOKED_CELL),
        List.of(),
        List.of(),
        Map.of(),
        Map.of(),
        hasRecorder ? DeviceIds.of(getRecorder().id()) : DeviceIds.NONE);
  }

  List<Device> listDevices() {
    return Stream.of(guards, screens, List.of(relay)).flatMap(List::stream).toList();
  }

  /** Returns the device with a name or an ID, or throws an {@link InputException}. */
  Device getDevice(String nameOrId) {
    return listDevices().stream()
        .filter(each -> each.name().equals(nameOrId) || nameOrId.equals(String.valueOf(each.id())))
        .findFirst()
        .orElseThrow(
            () ->
                new InputException(
                    "No such device; expected guard-1 to guard-%d, screen-1, screen-2 or relay-1."
                        .formatted(guards.size())));
  }

  /** Returns the guards other than the source and the {@link #listHandhelds handhelds}. */
  List<Device> listScriptedGuards() {
    List<Device> handhelds = listHandhelds();
    return guards.stream()
        .filter(guard -> !guard.equals(getSource()) && !handhelds.contains(guard))
        .toList();
  }

  List<Device> getGuards() {
    return guards;
  }

  /** Returns the guard who raises the alert and goes live. */
  Device getSource() {
    return guards.get(guards.size() - 1);
  }

  /**
   * Returns the guards whose pages the user opens: the first of each zone, and one beside the
   * fight.
   */
  List<Device> listHandhelds() {
    return Stream.concat(
            ZONES.stream()
                .flatMap(
                    zone ->
                        guards.stream()
                            .filter(guard -> guard.talkgroups().contains(zone))
                            .limit(1)),
            Stream.of(guards.get(guards.size() - 2)))
        .filter(guard -> !guard.equals(getSource()))
        .distinct()
        .toList();
  }

  List<Device> getScreens() {
    return screens;
  }

  Device getRecorder() {
    return screens.get(0);
  }

  /** Returns the half of the guards that is nearest to the fight, nearest first. */
  List<Device> listNearbyGuards() {
    Device source = getSource();
    return guards.stream()
        .sorted(Comparator.comparingDouble(guard -> guard.getDistanceM(source.xM(), source.yM())))
        .skip(1)
        .limit(Math.min(guards.size() / 2, MAX_NEARBY_VIEWERS))
        .toList();
  }

  List<Device> listViewers() {
    return Stream.concat(listNearbyGuards().stream(), screens.stream()).toList();
  }

  static DeviceIds getIds(List<Device> devices) {
    return new DeviceIds(devices.stream().map(Device::id).toList());
  }
}
