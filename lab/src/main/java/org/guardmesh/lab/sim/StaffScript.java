package org.guardmesh.lab.sim;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.crypto.Directory;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.staff.StaffService;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.HistoryEvent.StaffReply;
import org.guardmesh.lab.history.HistoryEvent.StaffView;
import org.guardmesh.lab.history.HistorySink;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Scenario;

/**
 * Makes a scenario's staff requests as the node's API does, and records what each node reports of
 * the devices that they name. A baseline protocol has no staff service, and gets no request.
 */
final class StaffScript {
  private final List<Action> actions;
  private final Map<Integer, SimulatedDevice> devicesById;
  private final HarnessClock clock;
  private final HistorySink history;
  private final Set<Integer> subjectIds = new TreeSet<>();

  /** Creates the script of the devices in {@code devicesById}, which can be a part of the venue. */
  StaffScript(
      Scenario scenario,
      Map<Integer, SimulatedDevice> devicesById,
      HarnessClock clock,
      HistorySink history) {
    this.actions = scenario.events();
    this.devicesById = devicesById;
    this.clock = clock;
    this.history = history;
    for (Action action : actions) {
      if (action instanceof Action.MoveGuards move) {
        subjectIds.addAll(move.guards().ids());
      } else if (action instanceof Action.SetSuspended suspension) {
        subjectIds.add(suspension.guard());
      } else if (action instanceof Action.Staff request) {
        subjectIds.addAll(request.devices().ids());
      }
    }
  }

  void start() {
    for (int index = 0; index < actions.size(); index++) {
      if (actions.get(index) instanceof Action.Staff request) {
        int actionIndex = index;
        for (int id : request.devices()) {
          SimulatedDevice device = devicesById.get(id);
          if (device != null) {
            clock.schedule(
                Scenario.toMicroseconds(request.atS()), () -> sendRequest(device, actionIndex));
          }
        }
      }
    }
  }

  void onBoot(SimulatedDevice device) {
    if (!subjectIds.isEmpty() && device.getNode() instanceof MeshNode node) {
      ViewRecorder recorder =
          new ViewRecorder(device.getConfig().deviceId(), node.getKeyring().getDirectory());
      recorder.directory.addChangeListener(recorder::recordIfChanged);
      recorder.recordIfChanged();
    }
  }

  private void sendRequest(SimulatedDevice device, int index) {
    if (device.isPaused() || !(device.getNode() instanceof MeshNode node)) {
      return;
    }
    int id = device.getConfig().deviceId();
    history.accept(new HistoryEvent.StaffRequest(clock.getTimeMs(), id, index));
    try {
      perform(actions.get(index), node.getStaff());
      node.getStaff()
          .syncAssignments(
              failure ->
                  recordReply(
                      id, index, failure == null ? StaffReply.DURABLE : StaffReply.NOT_DURABLE));
    } catch (RefusedException refusal) {
      recordReply(id, index, refusal.getReason());
    }
    device.requestPoll();
  }

  private static void perform(Action action, StaffService staff) throws RefusedException {
    if (action instanceof Action.SignIn signIn) {
      staff.signIn(Scenario.toSignInCode(signIn.staffId()));
    } else if (action instanceof Action.MoveGuards move) {
      staff.moveGuards(new LinkedHashSet<>(move.guards().ids()), move.zone());
    } else if (action instanceof Action.SetSuspended suspension) {
      staff.setSuspended(suspension.guard(), suspension.suspended());
    } else {
      staff.signOut();
    }
  }

  private void recordReply(int deviceId, int index, String outcome) {
    history.accept(new StaffReply(clock.getTimeMs(), deviceId, index, outcome));
  }

  /** Follows one boot of one node. */
  private final class ViewRecorder {
    private final int deviceId;
    private final Directory directory;
    private List<?> recordedState = List.of();

    ViewRecorder(int deviceId, Directory directory) {
      this.deviceId = deviceId;
      this.directory = directory;
    }

    void recordIfChanged() {
      Map<Integer, String> holders = new TreeMap<>();
      Map<Integer, String> zones = new TreeMap<>();
      List<Integer> suspended = new ArrayList<>();
      for (int id : subjectIds) {
        Identity identity = directory.getIdentity(id);
        zones.put(id, identity.zone());
        if (!identity.staffId().isEmpty()) {
          holders.put(id, identity.staffId());
        }
        if (directory.isSuspended(id)) {
          suspended.add(id);
        }
      }
      List<?> state = List.of(holders, zones, suspended, directory.isIncomplete());
      if (!state.equals(recordedState)) {
        recordedState = state;
        history.accept(
            new StaffView(
                clock.getTimeMs(), deviceId, holders, zones, suspended, directory.isIncomplete()));
      }
    }
  }
}
