package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;

/** A random fault schedule. Half of its faults start shortly after a client's request. */
final class ChaosFaults {
  private static final double MAX_PAUSE_S = 6;

  /** A node repeats a failed write after 1 s, or after a pause. */
  private static final double MAX_WRITE_RETRY_S = 1.5 + MAX_PAUSE_S;

  private final Sampler sampler;
  private final ChaosVenue venue;
  private final List<Device> clientsByActivity;
  private final List<Action> requests;
  private final List<Action> faults = new ArrayList<>();

  ChaosFaults(
      Sampler sampler, ChaosVenue venue, List<Device> clientsByActivity, List<Action> requests) {
    this.sampler = sampler;
    this.venue = venue;
    this.clientsByActivity = clientsByActivity;
    this.requests = requests;
  }

  List<Action> generateActions() {
    for (int remaining = sampler.drawInt(3, 16); remaining > 0; remaining--) {
      if (sampler.drawBoolean(0.5)) {
        Action request = sampler.drawItem(requests);
        DeviceIds requesters =
            request instanceof Action.Alert alert
                ? alert.devices()
                : ((Action.Request) request).devices();
        // Delays of a few milliseconds reach the window between a write and its sync.
        addFault(
            Sampler.roundToThousandths(request.atS() + sampler.drawLogUniform(0.001, 1)),
            venue.devices().get(sampler.drawItem(requesters.ids()) - 1));
      } else {
        addFault(ChaosScenarios.drawTimeS(sampler), sampler.drawSkewedItem(clientsByActivity));
      }
    }
    for (int remaining = sampler.drawInt(0, 2); remaining > 0; remaining--) {
      addFullDisks(sampler.drawSkewedItem(clientsByActivity));
    }
    return faults;
  }

  /**
   * Omits devices that crash with a kept disk meanwhile. They lose what they have shown from
   * memory, which is a rollback that the history would not record.
   */
  private void addFullDisks(Device focus) {
    double atS = ChaosScenarios.drawTimeS(sampler);
    double durationS = sampler.drawLogUniform(0.1, 25);
    List<Integer> ids = new ArrayList<>(drawAffected(focus).ids());
    for (Action fault : faults) {
      if (fault instanceof Action.Crash crash
          && crash.disk() == Disk.KEEP
          && crash.atS() >= atS
          && crash.atS() <= atS + durationS + MAX_WRITE_RETRY_S) {
        ids.removeAll(crash.devices().ids());
      }
    }
    if (!ids.isEmpty()) {
      faults.add(new Action.FillDisk(atS, new DeviceIds(List.copyOf(ids)), durationS));
    }
  }

  private void addFault(double atS, Device focus) {
    switch (sampler.drawInt(0, 11)) {
      case 0, 1, 2 -> addCrash(atS, focus);
      case 3 ->
          faults.add(
              new Action.Crash(
                  atS,
                  ChaosVenue.toIds(venue.devices()),
                  sampler.drawLogUniform(0.05, 2),
                  Disk.KEEP));
      case 4, 5 ->
          faults.add(
              new Action.Pause(
                  atS, drawAffected(focus), sampler.drawLogUniform(0.05, MAX_PAUSE_S)));
      case 6, 7 ->
          faults.add(
              new Action.Partition(
                  atS,
                  drawAffected(focus),
                  sampler.drawLogUniform(0.2, 10),
                  sampler.drawBoolean(0.35)));
      case 8 ->
          faults.add(
              new Action.Jam(
                  atS,
                  focus.xM(),
                  focus.yM(),
                  sampler.drawInt(15, 80),
                  sampler.drawUniform(0.3, 0.9),
                  sampler.drawUniform(1, 8)));
      case 9 -> addMove(atS, focus);
      case 10 -> {
        double stepS = sampler.drawLogUniform(1, 400_000) * (sampler.drawBoolean(0.5) ? 1 : -1);
        faults.add(new Action.Clock(atS, drawAffected(focus), stepS));
      }
      default -> addUplinkFault(atS, focus);
    }
  }

  private void addCrash(double atS, Device focus) {
    Disk disk = sampler.drawItem(List.of(Disk.values()));
    if (sampler.drawBoolean(0.1)) {
      faults.add(new Action.Crash(atS, drawAffected(focus), null, disk));
      return;
    }
    double downS = sampler.drawLogUniform(0.02, 5);
    faults.add(new Action.Crash(atS, drawAffected(focus), downS, disk));
    if (sampler.drawBoolean(0.5)) {
      // The restarted device sends before it can have recovered its own log.
      double sendS = Sampler.roundToThousandths(atS + downS + sampler.drawLogUniform(0.002, 1));
      faults.add(
          new Action.Alert(sendS, DeviceIds.of(focus.id()), "Back on post", 3, 0.1, 0, false));
    }
  }

  private void addMove(double atS, Device focus) {
    List<Device> guards = venue.getDevices(Role.GUARD);
    DeviceIds crowd =
        ChaosVenue.toIds(
            ChaosVenue.findNearest(guards, focus, sampler.drawCount(guards.size() / 2)));
    double durationS = sampler.drawUniform(1, 3);
    double scatterM = sampler.drawInt(0, 12);
    if (sampler.drawBoolean(0.5)) {
      List<Double> byM = List.of(sampler.drawUniform(-30, 30), sampler.drawUniform(-30, 30));
      faults.add(new Action.Move(atS, crowd, durationS, byM, null, null, scatterM));
    } else {
      List<Double> towardM = List.of(focus.xM(), focus.yM());
      faults.add(
          new Action.Move(
              atS, crowd, durationS, null, towardM, sampler.drawUniform(0.2, 0.7), scatterM));
    }
  }

  private void addUplinkFault(double atS, Device focus) {
    if (venue.cells().isEmpty()) {
      addCrash(atS, focus);
    } else if (sampler.drawBoolean(0.7)) {
      faults.add(
          new Action.Cell(
              atS, sampler.drawItem(venue.cells()).name(), ChaosVenue.drawCellQuality(sampler)));
    } else {
      Device relay = sampler.drawItem(venue.getDevices(Role.RELAY));
      faults.add(
          new Action.Relay(atS, DeviceIds.of(relay.id()), (int) sampler.drawLogUniform(100, 5000)));
    }
  }

  /** Returns {@code focus} alone or with others, its neighbors alone, or a part of command. */
  private DeviceIds drawAffected(Device focus) {
    List<Device> all = venue.devices();
    int count = sampler.drawCount(all.size() / 2);
    List<Device> command = all.stream().filter(device -> device.role() != Role.GUARD).toList();
    return ChaosVenue.toIds(
        switch (sampler.drawInt(0, 5)) {
          case 0 -> ChaosVenue.findNearest(all, focus, count);
          case 1 -> ChaosVenue.findNearest(all, focus, count + 1).subList(1, count + 1);
          case 2 -> sampler.drawItems(all, count);
          case 3 ->
              command.isEmpty()
                  ? List.of(focus)
                  : sampler.drawItems(command, sampler.drawInt(1, 8));
          default -> List.of(focus);
        });
  }
}
