package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.FileKind;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Adds what concerns a device's stored records to a scenario: staff requests, recorders, and faults
 * aimed at them. The additions have their own random stream and follow the scenario's other events,
 * whose indexes seed their own randomness.
 */
final class ChaosRecords {
  private final Sampler sampler;
  private final ChaosVenue venue;
  private final Scenario scenario;
  private final List<Device> screens;

  /** Few, so that requests meet on one device. The first are the most frequent. */
  private final List<Device> handhelds;

  private final List<Action> actions = new ArrayList<>();
  private final Set<Integer> corruptedIds = new HashSet<>();

  ChaosRecords(Sampler sampler, ChaosVenue venue, Scenario scenario) {
    this.sampler = sampler;
    this.venue = venue;
    this.scenario = scenario;
    this.screens = venue.getDevices(Role.SCREEN);
    this.handhelds = sampler.drawItems(venue.getDevices(Role.GUARD), 8);
  }

  Scenario extendScenario() {
    for (int remaining = sampler.drawInt(0, 8); remaining > 0; remaining--) {
      addShift();
    }
    DeviceIds recorders = DeviceIds.NONE;
    if (!screens.isEmpty()) {
      for (int remaining = sampler.drawInt(0, 3); remaining > 0; remaining--) {
        addMove();
      }
      sampler.drawItems(handhelds, sampler.drawInt(0, 3)).forEach(this::addSuspension);
      recorders = ChaosVenue.toIds(sampler.drawItems(screens, sampler.drawInt(0, 2)));
    }
    for (Action action : scenario.events()) {
      if (action instanceof Action.Publish publish && !recorders.ids().isEmpty()) {
        double endS = Math.min(publish.atS() + publish.durationS(), ChaosScenarios.LAST_ACTION_S);
        double atS = sampler.drawUniform(Math.min(publish.atS(), endS), endS);
        maybeAddFault(atS, publish.devices().ids().get(0), FileKind.FOOTAGE);
      }
    }
    for (Device device : sampler.drawItems(venue.getClients(), sampler.drawInt(0, 3))) {
      addCorruption(ChaosScenarios.drawTimeS(sampler), device.id(), FileKind.ALERTS);
    }
    actions.sort(Comparator.comparingDouble(Action::atS));
    return scenario
        .withRecorders(recorders)
        .withEvents(Stream.concat(scenario.events().stream(), actions.stream()).toList());
  }

  private void addShift() {
    DeviceIds handheld = DeviceIds.of(sampler.drawSkewedItem(handhelds).id());
    double atS = ChaosScenarios.drawTimeS(sampler);
    addRequest(new Action.SignIn(atS, handheld, "S" + sampler.drawInt(1, 8)));
    if (sampler.drawBoolean(0.4)) {
      addRequest(new Action.SignOut(addDelay(atS, 3), handheld));
    }
  }

  private void addMove() {
    List<String> zones =
        venue.getDevices(Role.GUARD).stream()
            .flatMap(guard -> guard.talkgroups().stream())
            .filter(name -> !name.equals(Talkgroups.ALL))
            .distinct()
            .toList();
    addRequest(
        new Action.MoveGuards(
            ChaosScenarios.drawTimeS(sampler),
            DeviceIds.of(sampler.drawSkewedItem(screens).id()),
            ChaosVenue.toIds(sampler.drawItems(handhelds, sampler.drawCount(4))),
            sampler.drawItem(Stream.concat(zones.stream(), Stream.of("reserve")).toList())));
  }

  private void addSuspension(Device guard) {
    double atS = ChaosScenarios.drawTimeS(sampler);
    DeviceIds screen = DeviceIds.of(sampler.drawSkewedItem(screens).id());
    addRequest(new Action.SetSuspended(atS, screen, guard.id(), true));
    maybeAddFault(atS, guard.id(), FileKind.ASSIGNMENTS);
    maybeAddFault(atS, sampler.drawItem(venue.getClients()).id(), FileKind.ASSIGNMENTS);
    actions.add(new Action.Alert(addDelay(atS, 1), screen, "Handheld missing", 3, 0.3, 0, false));
    if (sampler.drawBoolean(0.3)) {
      actions.add(new Action.SetSuspended(addDelay(atS, 4), screen, guard.id(), false));
    }
  }

  private void addRequest(Action.Staff request) {
    actions.add(request);
    maybeAddFault(request.atS(), request.devices().ids().get(0), FileKind.ASSIGNMENTS);
  }

  /** Gives a device, in about half of the calls, a fault that spans or follows {@code atS}. */
  private void maybeAddFault(double atS, int deviceId, FileKind files) {
    DeviceIds device = DeviceIds.of(deviceId);
    double startS = Sampler.roundToThousandths(Math.max(ChaosScenarios.FIRST_ACTION_S, atS - 0.5));
    switch (sampler.drawInt(0, 9)) {
      case 0 -> addRestart(addDelay(atS, 0.2), device);
      case 1 -> actions.add(new Action.Partition(startS, device, sampler.drawUniform(1, 5), false));
      case 2 -> {
        actions.add(new Action.FillDisk(startS, device, sampler.drawUniform(0.6, 4)));
        addRestart(addDelay(atS, 1), device);
      }
      case 3 -> addCorruption(addDelay(atS, 1), deviceId, files);
      case 4 -> {
        Disk disk = sampler.drawItem(List.of(Disk.values()));
        actions.add(new Action.Crash(startS, device, sampler.drawUniform(0.4, 3), disk));
      }
      default -> {}
    }
  }

  /** One flip at most for each device: the alert log's two copies promise no more. */
  private void addCorruption(double atS, int deviceId, FileKind files) {
    if (corruptedIds.add(deviceId)) {
      actions.add(new Action.FlipBit(atS, DeviceIds.of(deviceId), files));
      addRestart(addDelay(atS, 1), DeviceIds.of(deviceId));
    }
  }

  private void addRestart(double atS, DeviceIds device) {
    actions.add(new Action.Crash(atS, device, sampler.drawLogUniform(0.02, 1), Disk.KEEP));
  }

  private double addDelay(double atS, double maxDelayS) {
    return Sampler.roundToThousandths(atS + sampler.drawLogUniform(0.005, maxDelayS));
  }
}
