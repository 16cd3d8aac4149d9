package org.guardmesh.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.lab.scenario.Device;
import org.junit.jupiter.api.Test;

/** Each hundred of IDs is one gate, 200 m from the next. Alerts are created in ID order. */
class WallSelectionTest {
  @Test
  void showsAndHearsEachIncidentBeforeFurtherAngles() {
    List<Integer> senders = new ArrayList<>(IntStream.rangeClosed(1, 20).boxed().toList());
    senders.addAll(List.of(101, 102, 201));

    WallSelection selection =
        select(
            senders.stream().map(sender -> createAlert(sender, true)).toList(),
            Set.copyOf(senders),
            List.of());

    assertThat(selection.tiles()).hasSize(12).startsWith(1, 101, 201, 2, 102, 3);
    assertThat(selection.channels()).hasSize(16).containsAll(selection.tiles());
  }

  @Test
  void ordersPinsThenLiveCamerasThenDeadCamerasThenLiveReports() {
    List<LogEntry> alerts =
        List.of(
            createAlert(1, true),
            createAlert(2, true),
            createAlert(3, false),
            createAlert(4, false));

    WallSelection selection = select(alerts, Set.of(2, 3), List.of(9));

    assertThat(selection.tiles()).containsExactly(9, 2, 1, 3);
    assertThat(selection.channels()).containsExactly(2, 1);
  }

  private static WallSelection select(
      List<LogEntry> alerts, Set<Integer> liveSources, List<Integer> pinnedSources) {
    return WallSelection.select(
        alerts,
        liveSources,
        pinnedSources,
        id -> new Device(id, "guard", Role.GUARD, 2.0 * (id - id % 100), 0, true, List.of()));
  }

  private static LogEntry createAlert(int sender, boolean isEmergency) {
    return new LogEntry(
        "id-" + sender, sender, sender, AlertApi.Kind.ALERT, "", isEmergency, "", "");
  }
}
