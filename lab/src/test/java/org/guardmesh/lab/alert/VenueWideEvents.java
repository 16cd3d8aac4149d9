package org.guardmesh.lab.alert;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.sim.Simulation;

/** Events that involve every device of a simulation, which scripted clients do not perform. */
final class VenueWideEvents {
  private static final long STEP_US = 100_000;
  private static final long SWITCH_STEP_US = 2_000;

  private final Scenario scenario;
  private final Simulation simulation;

  VenueWideEvents(Scenario scenario, Simulation simulation) {
    this.scenario = scenario;
    this.simulation = simulation;
  }

  /**
   * Gives an order, lets each guard confirm it at a random time in the next {@code spreadS}
   * seconds, and returns the seconds from the end of that period until a screen lists them all.
   */
  double confirmOrder(int spreadS) throws RefusedException {
    int screenId = listIds(Role.SCREEN).get(0);
    String orderId = submit(screenId, Kind.ORDER, "all");
    advance(10 * STEP_US);
    List<Integer> guardIds = new ArrayList<>(listIds(Role.GUARD));
    Collections.shuffle(guardIds, new Random(1));
    for (int guardId : guardIds) {
      submit(guardId, Kind.ACKNOWLEDGE, orderId);
      advance(spreadS * 1_000_000L / guardIds.size());
    }
    return runUntilAll(List.of(screenId), id -> listConfirmedIds(id).containsAll(guardIds));
  }

  /**
   * Revokes a guard through a screen, or through the last guard if there is none. Returns, in
   * ascending order, the milliseconds after which each other running device sent with the new key;
   * a device that never did is missing.
   */
  List<Long> revokeGuard(int guardId) throws RefusedException {
    VenueAuthority authority = scenario.createAuthority();
    int version = authority.getRoster().getVersion();
    authority.revoke(List.of(guardId));
    List<Integer> screenIds = listIds(Role.SCREEN);
    int entryId = screenIds.isEmpty() ? Collections.max(listIds(Role.GUARD)) : screenIds.get(0);
    byte[] update = authority.getRoster().getUpdates().get(version).toByteArray();
    getNode(entryId).getSecurity().submitUpdate(update);
    simulation.requestPoll(entryId);
    List<Device> pending = new ArrayList<>(scenario.devices());
    pending.removeIf(device -> device.id() == guardId);
    List<Long> delaysMs = new ArrayList<>();
    long startUs = getNowUs();
    while (!pending.isEmpty() && getNowUs() + SWITCH_STEP_US < scenario.getEndUs()) {
      advance(SWITCH_STEP_US);
      pending.removeIf(device -> getNode(device.id()) == null);
      int previousCount = pending.size();
      pending.removeIf(
          device -> getNode(device.id()).getSecurity().getKeyring().getSendEpoch() > 0);
      delaysMs.addAll(
          Collections.nCopies(previousCount - pending.size(), (getNowUs() - startUs) / 1000));
    }
    return delaysMs;
  }

  private Set<Integer> listConfirmedIds(int screenId) {
    return getNode(screenId).getAlerts().readAlerts("", Integer.MAX_VALUE).stream()
        .map(AlertApi.Entry::content)
        .filter(draft -> draft.kind() == Kind.CONFIRMED)
        .flatMap(draft -> Arrays.stream(draft.text().split(" ")))
        .map(Integer::valueOf)
        .collect(Collectors.toSet());
  }

  /** Returns the elapsed seconds, or infinity at the end of the scenario. */
  private double runUntilAll(List<Integer> deviceIds, IntPredicate condition) {
    long startUs = getNowUs();
    while (!deviceIds.stream().allMatch(condition::test)) {
      if (getNowUs() + STEP_US >= Scenario.toMicroseconds(scenario.durationS())) {
        return Double.POSITIVE_INFINITY;
      }
      advance(STEP_US);
    }
    return (getNowUs() - startUs) / 1e6;
  }

  private String submit(int deviceId, Kind kind, String subject) throws RefusedException {
    Draft draft = new Draft(kind, "", false, "", subject, null, 0);
    String id = getNode(deviceId).getAlerts().submitAlert(draft);
    simulation.requestPoll(deviceId);
    return id;
  }

  private List<Integer> listIds(Role role) {
    return scenario.devices().stream().filter(each -> each.role() == role).map(Device::id).toList();
  }

  private void advance(long durationUs) {
    simulation.runUntil(getNowUs() + durationUs);
  }

  private long getNowUs() {
    return simulation.getClock().getTimeUs();
  }

  private MeshNode getNode(int deviceId) {
    return (MeshNode) simulation.findNode(deviceId);
  }
}
