package org.guardmesh.lab.chaos;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;

/** Random client requests, in which a few devices and talkgroups are far busier than the rest. */
final class ChaosWorkload {
  private final Sampler sampler;
  private final ChaosVenue venue;
  private final List<Action> actions = new ArrayList<>();

  /** The clients, from the busiest to the least busy. */
  private final List<Device> clients;

  ChaosWorkload(Sampler sampler, ChaosVenue venue) {
    this.sampler = sampler;
    this.venue = venue;
    this.clients = sampler.drawItems(venue.getClients(), Integer.MAX_VALUE);
  }

  List<Device> getClientsByActivity() {
    return clients;
  }

  List<Action> generateActions() {
    repeat(sampler.drawInt(4, 20), this::addAlert);
    repeat(sampler.drawInt(0, 1), this::addAlertStorm);
    repeat(sampler.drawBoolean(0.2) ? 1 : 0, this::addRollCall);
    repeat(sampler.drawCount(6), this::addFeed);
    repeat(sampler.drawInt(1, 10), this::addTalk);
    repeat(sampler.drawInt(0, 3), this::addPing);
    return actions;
  }

  private static void repeat(int count, Runnable task) {
    for (int index = 0; index < count; index++) {
      task.run();
    }
  }

  private void addAlert() {
    int count = sampler.drawCount(25);
    actions.add(
        new Action.Alert(
            ChaosScenarios.drawTimeS(sampler),
            DeviceIds.of(sampler.drawSkewedItem(clients).id()),
            "Status report",
            count,
            sampler.drawBoolean(0.3) ? 0 : sampler.drawLogUniform(0.002, 4.0 / count),
            0,
            count < 4 && sampler.drawBoolean(0.3)));
  }

  private void addAlertStorm() {
    List<Device> senders =
        ChaosVenue.findNearest(clients, sampler.drawItem(clients), sampler.drawCount(100));
    actions.add(
        new Action.Alert(
            ChaosScenarios.drawTimeS(sampler),
            ChaosVenue.toIds(senders),
            "Crush at my post",
            1,
            0,
            sampler.drawUniform(0, 2),
            sampler.drawBoolean(0.5)));
  }

  private void addRollCall() {
    actions.add(
        new Action.Alert(
            ChaosScenarios.drawTimeS(sampler),
            ChaosVenue.toIds(clients),
            "Present",
            1,
            0,
            sampler.drawUniform(0.5, 4),
            false));
  }

  private void addFeed() {
    Device source = sampler.drawSkewedItem(clients);
    DeviceIds sourceId = DeviceIds.of(source.id());
    double atS = ChaosScenarios.drawTimeS(sampler);
    double durationS = sampler.drawUniform(2, 16);
    if (sampler.drawBoolean(0.5)) {
      actions.add(new Action.Alert(atS, sourceId, "Fight, need backup", 1, 0, 0, true));
    }
    actions.add(new Action.Publish(atS, sourceId, durationS, sampler.drawBoolean(0.2) ? 3 : 1));
    List<Device> others = clients.stream().filter(client -> !client.equals(source)).toList();
    List<Device> screens = venue.getDevices(Role.SCREEN);
    for (int remaining = sampler.drawInt(1, 3); remaining > 0; remaining--) {
      List<Device> viewers = new ArrayList<>(sampler.drawItems(others, sampler.drawCount(5)));
      if (sampler.drawBoolean(0.6)) {
        viewers.addAll(ChaosVenue.findNearest(others, source, sampler.drawCount(60)));
        viewers.addAll(screens.stream().filter(others::contains).toList());
      }
      double watchS = Math.max(ChaosScenarios.FIRST_ACTION_S, atS + sampler.drawUniform(-2, 4));
      actions.add(
          new Action.Watch(
              Sampler.roundToThousandths(watchS),
              ChaosVenue.toIds(viewers),
              source.id(),
              sampler.drawUniform(1, durationS + 3),
              sampler.drawUniform(0, 0.5)));
    }
    if (!screens.isEmpty() && sampler.drawBoolean(0.2)) {
      actions.add(
          new Action.Pin(
              atS, DeviceIds.of(sampler.drawItem(screens).id()), source.id(), durationS));
    }
  }

  private void addTalk() {
    Device talker = sampler.drawSkewedItem(clients);
    List<Device> talkers = new ArrayList<>(List.of(talker));
    if (sampler.drawBoolean(0.25)) {
      talkers.addAll(sampler.drawItems(clients, sampler.drawCount(4)));
    }
    actions.add(
        new Action.Talk(
            ChaosScenarios.drawTimeS(sampler),
            ChaosVenue.toIds(talkers),
            sampler.drawItem(talker.talkgroups()),
            sampler.drawLogUniform(0.1, 8),
            sampler.drawBoolean(0.2)));
  }

  private void addPing() {
    List<Device> pair = sampler.drawItems(clients, 2);
    actions.add(
        new Action.Ping(
            ChaosScenarios.drawTimeS(sampler),
            DeviceIds.of(pair.get(0).id()),
            DeviceIds.of(pair.get(1).id()),
            0.2,
            sampler.drawInt(2, 6)));
  }
}
