package org.guardmesh.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.service.alert.AlertApi;
import org.junit.jupiter.api.Test;

/** Each hundred of IDs is one incident. Alerts are created in ID order, unless a test says when. */
class WallSelectionTest {
  private final List<LogEntry> alerts = new ArrayList<>();
  private final Map<String, String> incidentIdsByAlertId = new HashMap<>();
  private final Set<Integer> camerasOn = new HashSet<>();

  @Test
  void showsAndHearsEachIncidentBeforeFurtherAngles() {
    IntStream.concat(IntStream.rangeClosed(1, 20), IntStream.of(101, 102, 201))
        .forEach(sender -> addAlert(sender, sender, true));

    WallSelection selection = select(List.of());

    assertThat(selection.tiles()).hasSize(12).startsWith(1, 101, 201, 2, 102, 3);
    assertThat(selection.channels()).isEqualTo(selection.tiles());
  }

  @Test
  void laterSpeakerOfAnIncidentTakesItsSecondTile() {
    IntStream.rangeClosed(1, 20).forEach(sender -> addAlert(sender, sender, true));
    addAlert(21, 10_001, true);

    assertThat(select(List.of()).tiles()).startsWith(1, 21, 2);
  }

  @Test
  void hearsTheNewestIncidentsThatHaveNoTile() {
    IntStream.rangeClosed(1, 20).forEach(index -> addAlert(100 * index, index, true));

    assertThat(select(List.of()).channels()).hasSize(16).endsWith(1200, 2000, 1900, 1800, 1700);
  }

  @Test
  void cameraThatIsOffFollowsPinsAndLiveReportsButIsHeard() {
    IntStream.of(1, 2, 101).forEach(sender -> addAlert(sender, sender, true));
    IntStream.of(201, 202).forEach(sender -> addAlert(sender, sender, false));
    camerasOn.removeAll(Set.of(1, 101, 202));

    WallSelection selection = select(List.of(9));

    assertThat(selection.tiles()).containsExactly(9, 2, 201, 101);
    assertThat(selection.channels()).containsExactly(2, 101, 1);
  }

  private WallSelection select(List<Integer> pinnedSources) {
    return WallSelection.select(
        alerts,
        incidentIdsByAlertId,
        new WallSelection.Cameras(camerasOn, camerasOn, pinnedSources));
  }

  private void addAlert(int sender, long createdAtMs, boolean isEmergency) {
    String id = "alert-" + sender;
    alerts.add(new LogEntry(id, sender, createdAtMs, AlertApi.Kind.ALERT, "", isEmergency, "", ""));
    incidentIdsByAlertId.put(id, "incident-" + sender / 100);
    camerasOn.add(sender);
  }
}
