package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.cli.NodeCommandsTest.execute;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.node.evidence.Segments;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A recorder that is set up as documented, and the commands that read its recording. */
@Gate
class IncidentCommandTest {
  private static final int SCREEN = LocalNodes.SCREEN_ID;

  @TempDir Path directory;
  private LocalNodes nodes;
  private Path export;

  @BeforeEach
  void startNodes() throws Exception {
    nodes = new LocalNodes(directory);
  }

  @AfterEach
  void stopNodes() throws Exception {
    nodes.close();
  }

  private String getRecording() {
    return nodes.getConfigFile(SCREEN).resolveSibling("data").toString();
  }

  /** Returns the timeline of a new export, or the command's error. */
  private String exportTimeline(String option, String value) throws IOException {
    export = Files.createTempDirectory(directory, "export");
    NodeCommandsTest.Outcome outcome =
        execute("incident", "export", getRecording(), "--output", export.toString(), option, value);
    return outcome.exitCode() == 0
        ? Files.readString(export.resolve("timeline.csv"))
        : outcome.exitCode() + " " + outcome.output();
  }

  @Test
  void emergencyIsRecordedLiveBeyondTheFeedLimitWithBothSidesOfItsChannel() throws Exception {
    // Without a footage directory nothing is uploaded, so the export has live media alone.
    for (int id = 1; id <= SCREEN; id++) {
      Files.createFile(nodes.getConfigFile(id).resolveSibling("data/footage"));
    }
    nodes.restartNode(SCREEN, "record = true\nrecord_max_feeds = 1\nrecord_reserve_mib = 0");
    String id;
    try (MediaSource unusedRoutine = MediaSource.startCamera(nodes.connect(2), 100)) {
      waitForRow("--device", "2", "video\",\"2");
      id =
          nodes
              .connect(1)
              .call("submit_alert", "emergency", true, "text", "Knife\u001b[2J")
              .at("/result/id")
              .asText();
      try (MediaSource unusedCamera = MediaSource.startCamera(nodes.connect(1), 100)) {
        waitForRow("--alert", id, "video\",\"1");
      }
      for (int talker : List.of(1, SCREEN)) {
        try (SocketClient client = nodes.connect(talker);
            MediaSource unusedMicrophone = MediaSource.startMicrophone(client, "emergency-1")) {
          waitForRow("--alert", id, "voice\",\"" + talker);
        }
      }
    }

    assertThat(exportTimeline("--alert", id)).doesNotContain("Device 2");
    String venueId = nodes.getAuthority().getRoster().getVenueId();
    assertThat(execute("incident", "verify", export.toString(), "--venue", venueId).output())
        .startsWith("Verified")
        .contains("Device 3");
    assertThat(execute("incident", "verify", export.toString(), "--venue", "0123").exitCode())
        .isEqualTo(1);
    assertThat(execute("incident", "verify", export.resolve("timeline.csv").toString()).exitCode())
        .isEqualTo(2);
    assertThat(execute("incident", "list", getRecording()).output())
        .contains(id, "emergency", "Knife")
        .doesNotContain("\u001b");
    assertThat(exportTimeline("--device", "77"))
        .startsWith("2 guardmesh: the selection has no video");
    assertThat(nodes.connect(1).call("get_evidence").at("/result/footage/error").asText())
        .contains("footage");
  }

  @Test
  void privateCallIsRecordedOnlyIfTheRecorderTakesPart() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    SocketClient callee = nodes.connect(2);
    callee.call("listen");
    try (SocketClient caller = nodes.connect(1);
        MediaSource unusedMicrophone = MediaSource.startMicrophone(caller, "CALL-2")) {
      Waits.waitUntil("the callee has heard a second", () -> callee.getVoiceFrames().size() > 50);
    }
    try (SocketClient caller = nodes.connect(1);
        MediaSource unusedMicrophone = MediaSource.startMicrophone(caller, "call-3")) {
      waitForRow("--device", "1", "call-3");
      assertThat(caller.call("get_counters").at("/result/counters/footage_bytes_stored").asLong(-1))
          .isZero();
    }

    assertThat(exportTimeline("--device", "1")).doesNotContainIgnoringCase("call-2", "pending");
  }

  @Test
  void exportWarnsOnlyOfAGuardThatDoesNotAnswer() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    nodes.waitForRoutes();
    String id = nodes.connect(1).call("submit_alert", "text", "Spill").at("/result/id").asText();
    waitForRow("--alert", id, "Spill");
    assertThat(exportTimeline("--alert", id)).doesNotContain("pending");

    nodes.stopNode(1);
    assertThat(exportTimeline("--alert", id)).contains("pending", "may hold footage");
  }

  @Test
  void fullRecorderMarksWhatItCannotStore() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    String id = nodes.connect(1).call("submit_alert", "text", "Fight").at("/result/id").asText();
    waitForRow("--alert", id, "Fight");
    Path config = nodes.getConfigFile(SCREEN);
    Files.writeString(
        config,
        Files.readString(config).replace("reserve_mib = 0", "reserve_mib = " + Integer.MAX_VALUE));
    nodes.restartNode(SCREEN, "");

    assertThat(exportTimeline("--alert", id))
        .contains("no working recorder could ask it", "nothing later is recorded");
  }

  @Test
  void exportGivesPriorityToTheFootageThatItLacks() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    SocketClient guard = nodes.connect(1);
    String id = guard.call("submit_alert", "text", "Spill").at("/result/id").asText();
    try (MediaSource unusedCamera = MediaSource.startCamera(nodes.connect(1), 100)) {
      Waits.waitUntil(
          "the guard has marked a clip as awaited",
          () ->
              exportTimeline("--alert", id).contains("pending")
                  && guard.call("get_counters").at("/result/counters/footage_clips_awaited").asInt()
                      > 0);
    }
  }

  @Test
  void restartedRecorderStoresOnlyTheAlertsThatItLacks() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    nodes.connect(1).call("submit_alert", "text", "Before");
    waitForRow("--device", "1", "Before");
    nodes.stopNode(SCREEN);
    nodes.connect(1).call("submit_alert", "text", "During");
    nodes.startNode(SCREEN);
    waitForRow("--device", "1", "During");
    nodes.restartNode(SCREEN, "");
    nodes.connect(1).call("submit_alert", "text", "After");
    waitForRow("--device", "1", "After");

    List<String> texts = new ArrayList<>();
    Segments.readRecording(
        Path.of(getRecording(), "evidence"), (record, address) -> texts.addAll(record.texts()));
    assertThat(texts).containsOnlyOnce("Before", "During", "After");
  }

  @Test
  void reportTimesAnEmergencyAndKeepsItsTextAsText() throws Exception {
    Path output = directory.resolve("report");
    String[] command = {"incident", "report", getRecording(), "--output", output.toString()};
    assertThat(execute(command).output()).contains("record = true");
    assertThat(output).doesNotExist();

    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 0");
    String id =
        nodes
            .connect(1)
            .call("submit_alert", "emergency", true, "text", "<script>100%s")
            .at("/result/id")
            .asText();
    try (MediaSource unusedCamera = MediaSource.startCamera(nodes.connect(1), 100)) {
      waitForRow("--alert", id, "video\",\"1");
    }
    assertThat(execute(command).output()).contains("live picture: 1 of 1", "acknowledged: 0 of 1");
    nodes
        .connect(SCREEN)
        .call(
            "submit_alert", "kind", "incident", "type", "note", "subject", id, "text", "<b>medics");
    nodes.connect(SCREEN).call("submit_alert", "kind", "acknowledge", "subject", id);
    Waits.waitUntil(
        "the report has the acknowledgement",
        () -> execute(command).output().contains("acknowledged: 1 of 1"));

    assertThat(output.resolve("event.html"))
        .content()
        .contains(id, "&lt;script>100%s", "Device 1", "Device 3", "note <bdi>&lt;b>medics")
        .doesNotContain("<script");
    assertThat(exportTimeline("--whole-incident", "--alert=" + id)).contains("<b>medics");
    assertThat(output.resolve("event.json")).content().contains("\"picture\" : \"shown\"");
  }

  private void waitForRow(String option, String value, String text) throws Exception {
    Waits.waitUntil("the export has " + text, () -> exportTimeline(option, value).contains(text));
  }

  @Test
  void recorderWithoutDiskSpaceIsUnhealthy() throws Exception {
    nodes.restartNode(SCREEN, "record = true\nrecord_reserve_mib = 2000000000");
    SocketClient guard = nodes.connect(1);

    Waits.waitUntil(
        "the guard learns it",
        () ->
            guard
                .call("get_evidence")
                .at("/result/recorders/0/state")
                .asText()
                .equals("disk_full"));

    assertThat(execute("status", "--config", nodes.getConfigFile(SCREEN).toString()).output())
        .matches("(?s)FAIL: [^\n]*not_recording.*")
        .containsPattern("recorder +disk_full");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + nodes.getPort(SCREEN) + "/health"))
            .build();
    HttpResponse<String> health =
        HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(health.statusCode()).isEqualTo(503);
    assertThat(health.body()).contains("not_recording");
  }
}
