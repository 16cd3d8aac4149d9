package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.footage.FootageService;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.jspecify.annotations.Nullable;

/** A random crisis: many emergency presses, often with an evacuation or the loss of screens. */
final class ChaosCrisis {
  private static final int MAX_PRESS_COUNT = 60;
  private static final int MIN_PHOTO_BYTES = 1000;
  private static final double WALL_DURATION_S = 28;

  private final Sampler sampler;
  private final @Nullable Integer photoBytes;
  private final List<Device> guards;
  private final List<Device> screens;
  private final List<Action> actions = new ArrayList<>();

  /** {@code photoSampler} is separate, so that the photo leaves the rest of a seed unchanged. */
  ChaosCrisis(Sampler sampler, Sampler photoSampler, ChaosVenue venue) {
    photoBytes =
        photoSampler.drawBoolean(0.5)
            ? photoSampler.drawInt(MIN_PHOTO_BYTES, FootageService.MAX_PHOTO_BYTES)
            : null;
    this.sampler = sampler;
    guards = venue.getDevices(Role.GUARD);
    screens = venue.getDevices(Role.SCREEN);
  }

  List<Action> generateActions() {
    int gateCount = sampler.drawInt(1, 4);
    sampler.drawItems(guards, gateCount).forEach(gate -> addPresses(gate, gateCount));
    addListening();
    if (sampler.drawBoolean(0.5)) {
      addMuster();
    }
    if (!screens.isEmpty()) {
      addCommand();
    }
    return actions;
  }

  private void addPresses(Device gate, int gateCount) {
    int pressCount = sampler.drawInt(2, MAX_PRESS_COUNT / gateCount);
    List<Device> nearby = ChaosVenue.findNearest(guards, gate, 2 * pressCount);
    double durationS = sampler.drawUniform(4, 14);
    actions.add(
        new Action.Emergency(
            sampler.drawUniform(ChaosScenarios.FIRST_ACTION_S, 10),
            ChaosVenue.toIds(sampler.drawItems(nearby, pressCount)),
            durationS,
            sampler.drawUniform(0, durationS / 2),
            sampler.drawBoolean(0.2) ? 3 : 1));
  }

  private void addListening() {
    Device talker = sampler.drawItem(guards);
    String talkgroup = talker.getZone();
    double atS = ChaosScenarios.drawTimeS(sampler);
    actions.add(new Action.Talk(atS, DeviceIds.of(talker.id()), talkgroup, 6, false));
    actions.add(
        new Action.Listen(
            Sampler.roundToThousandths(atS + sampler.drawUniform(0, 3)),
            ChaosVenue.toIds(sampler.drawItems(guards, sampler.drawCount(20))),
            talkgroup,
            sampler.drawLogUniform(0.1, 6),
            sampler.drawBoolean(0.7)));
  }

  private void addMuster() {
    Device center = sampler.drawItem(guards);
    List<Device> nearby = ChaosVenue.findNearest(guards, center, guards.size() / 2);
    actions.add(
        new Action.Move(
            ChaosScenarios.FIRST_ACTION_S,
            ChaosVenue.toIds(sampler.drawItems(nearby, Math.max(1, 7 * nearby.size() / 10))),
            sampler.drawUniform(4, 10),
            null,
            List.of(center.xM(), center.yM()),
            1.0,
            sampler.drawInt(8, 14)));
  }

  private void addCommand() {
    actions.add(
        new Action.Wall(ChaosScenarios.FIRST_ACTION_S, ChaosVenue.toIds(screens), WALL_DURATION_S));
    if (sampler.drawBoolean(0.5)) {
      DeviceIds commander = DeviceIds.of(sampler.drawItem(screens).id());
      double atS = ChaosScenarios.drawTimeS(sampler);
      actions.add(new Action.Talk(atS, commander, Talkgroups.ALL, 6, true));
      actions.add(new Action.Order(atS, commander, "Evacuate", Talkgroups.ALL, 1, 6, photoBytes));
      actions.add(new Action.RollCall(Sampler.roundToThousandths(atS + 10), commander));
    }
    if (screens.size() > 1 && sampler.drawBoolean(0.4)) {
      DeviceIds lost = ChaosVenue.toIds(sampler.drawItems(screens, screens.size() / 2));
      actions.add(new Action.Crash(ChaosScenarios.drawTimeS(sampler), lost, null, Disk.KEEP));
    }
  }
}
