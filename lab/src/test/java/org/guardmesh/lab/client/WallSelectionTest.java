package org.guardmesh.lab.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.guardmesh.core.service.alert.AlertApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each hundred of IDs is one incident. Alerts are created in ID order, unless a test says when. */
class WallSelectionTest {
  private final List<LogEntry> alerts = new ArrayList<>();
  private final Map<String, String> incidentIdsByAlertId = new HashMap<>();
  private final Set<Integer> camerasOn = new HashSet<>();
  private final Set<Integer> failedCameras = new HashSet<>();

  /** See wall-selection.test.js, which runs the same cases on the page's code. */
  record PageCase(
      List<List<Integer>> alerts,
      List<Integer> off,
      List<Integer> failed,
      List<Integer> pins,
      List<Integer> tiles,
      List<Integer> channels) {}

  static List<PageCase> readPageCases() throws IOException {
    return new ObjectMapper()
        .readerFor(PageCase.class)
        .<PageCase>readValues(
            Files.readString(Path.of("../node/src/test/js/wall-selection-cases.jsonl")))
        .readAll();
  }

  @ParameterizedTest(name = "line {index}")
  @MethodSource("readPageCases")
  void selectsTheSameTilesAndChannelsAsThePage(PageCase situation) {
    for (List<Integer> alert : situation.alerts()) {
      String id = String.valueOf(100 + alerts.size());
      addAlert(id, alert.get(0), 1000L * alert.get(1), alert.get(2) > 0);
      incidentIdsByAlertId.put(id, "incident-" + alert.get(2));
    }
    camerasOn.removeAll(situation.off());
    failedCameras.addAll(situation.failed());

    assertThat(select(situation.pins()))
        .isEqualTo(new WallSelection(situation.tiles(), situation.channels()));
  }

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
        new WallSelection.Cameras(camerasOn, camerasOn, failedCameras, pinnedSources));
  }

  private void addAlert(int sender, long createdAtMs, boolean isEmergency) {
    addAlert("alert-" + sender, sender, createdAtMs, isEmergency);
  }

  private void addAlert(String id, int sender, long createdAtMs, boolean isEmergency) {
    alerts.add(
        new LogEntry(id, sender, createdAtMs, AlertApi.Kind.ALERT, "", isEmergency, "", "", null));
    incidentIdsByAlertId.put(id, "incident-" + sender / 100);
    camerasOn.add(sender);
  }
}
