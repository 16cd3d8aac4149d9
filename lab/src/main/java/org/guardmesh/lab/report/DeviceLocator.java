package org.guardmesh.lab.report;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.emulator.Point;
import org.guardmesh.lab.report.Interruption.Location;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.node.input.InputException;

/** Finds where devices were during a run. */
final class DeviceLocator {
  private final VenueSurvey survey;
  private final Map<Integer, Device> devicesById = new HashMap<>();

  DeviceLocator(Scenario scenario, VenueSurvey survey) {
    this.survey = survey;
    scenario.devices().forEach(device -> devicesById.put(device.id(), device));
  }

  Location locateDevice(int id, double timeS) {
    Device device = getDevice(id);
    Point position = survey.findPosition(device, timeS);
    return new Location(
        id, Math.rint(position.xM()), Math.rint(position.yM()), device.elevation().level());
  }

  /** Returns the positions of those of {@code ids} that have a radio. */
  List<Point> locateRadios(Collection<Integer> ids, double timeS) {
    return ids.stream()
        .map(this::getDevice)
        .filter(Device::hasRadio)
        .map(device -> survey.findPosition(device, timeS))
        .toList();
  }

  /** Returns the one of {@code ids} that is nearest to their center. */
  Location findCentralDevice(Collection<Integer> ids, double timeS) {
    List<Location> locations = ids.stream().map(id -> locateDevice(id, timeS)).toList();
    Point center =
        new Point(
            locations.stream().mapToDouble(Location::xM).average().orElseThrow(),
            locations.stream().mapToDouble(Location::yM).average().orElseThrow());
    return locations.stream()
        .min(Comparator.comparingDouble(each -> center.getDistanceM(each.xM(), each.yM())))
        .orElseThrow();
  }

  private Device getDevice(int id) {
    Device device = devicesById.get(id);
    if (device == null) {
      throw new InputException("the history names device " + id + ", which the scenario lacks");
    }
    return device;
  }
}
