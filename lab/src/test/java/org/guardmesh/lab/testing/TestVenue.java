package org.guardmesh.lab.testing;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;

/** Builds a small venue for an inline scenario. IDs count from 1 in the order of the calls. */
public final class TestVenue {
  private final List<Device> devices = new ArrayList<>();

  /** Adds a guard that listens to the talkgroup {@code all}. */
  public TestVenue addGuard(double xM, double yM) {
    return addDevice(Role.GUARD, xM, yM, true);
  }

  /** Adds guards in rows, from the origin towards positive x and y. */
  public TestVenue addGuardGrid(int columnCount, int rowCount, double spacingM) {
    for (int index = 0; index < columnCount * rowCount; index++) {
      int rowIndex = index / columnCount;
      addGuard(index % columnCount * spacingM, rowIndex * spacingM);
    }
    return this;
  }

  /** Adds a screen that has a radio. */
  public TestVenue addScreen(double xM, double yM) {
    return addDevice(Role.SCREEN, xM, yM, true);
  }

  public TestVenue addRelay() {
    return addDevice(Role.RELAY, 0, 0, false);
  }

  public TestVenue addDevice(Role role, double xM, double yM, boolean hasRadio) {
    int id = devices.size() + 1;
    List<String> talkgroups = role.isAttended() ? List.of("all") : List.of();
    devices.add(new Device(id, "device-" + id, role, xM, yM, hasRadio, talkgroups));
    return this;
  }

  /** Parses a scenario that has no {@code name}, {@code devices} and {@code walls} keys. */
  public Scenario parseScenario(String yaml) {
    return ScenarioReader.parseScenario("name: test\n" + yaml, List.copyOf(devices), List.of());
  }

  /** Simulates {@link #parseScenario} to its end, with guardmesh nodes. */
  public TestRun simulate(String yaml) {
    return new TestRun(parseScenario(yaml), MeshNode::new).finish();
  }
}
