package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data directories, a recording and a venue that release 0.3.0 wrote open whole. */
final class Release030FilesTest extends ReleaseFilesTestBase {
  Release030FilesTest() {
    super("release-0.3.0");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nodeWithoutPeersHasEveryEntryCursorAndRevocation(int deviceId) throws Exception {
    JsonNode expected = readJson("alerts-" + deviceId + ".json");
    try (LocalNodes nodes = createStoppedNodes()) {
      nodes.startNode(deviceId);
      SocketClient client = nodes.connect(deviceId);
      JsonNode actual = client.call("read_alerts").at("/result/alerts");
      assertThat(actual).hasSize(7);
      assertHasFields(actual, expected.get("alerts"));
      assertThat(
              client
                  .call("read_alerts", "cursor", expected.at("/alerts/5/cursor").asText())
                  .at("/result/alerts"))
          .containsExactly(actual.get(6));
      JsonNode status = client.call("get_status").get("result");
      assertThat(status.get("roster_version").asInt()).isEqualTo(3);
      assertThat(status.get("key_epoch").asInt()).isOne();
      assertThat(client.call("get_counters").at("/result/counters/alert_damaged_files").asInt())
          .isZero();
    }
  }

  @Test
  void venueEnrollsAndPublishesToItsOldNodesWhichContinueTheirLogs() throws Exception {
    try (LocalNodes nodes = createStoppedNodes()) {
      List.of(1, 2, 3).forEach(nodes::startNode);
      Path roster = directory.resolve("roster.csv");
      Files.writeString(roster, Files.readString(roster) + "5,Spare,guard,0,0,true,north\n");
      Path venue = directory.resolve("venue");
      runCommand("venue", "enroll", roster, "--venue", venue);
      assertThat(output.toString()).contains("1 new, 0 updated, 3 unchanged", "skipped id 4");
      runCommand("venue", "publish", "--config", nodes.getConfigFile(3), "--venue", venue);

      SocketClient guard = nodes.connect(1);
      Waits.waitUntil(
          "device 1 has the new roster",
          () -> guard.call("get_roster").findValuesAsText("name").contains("Spare"));
      String id = guard.call("submit_alert", "text", "Upgraded").at("/result/id").asText();
      SocketClient screen = nodes.connect(3);
      Waits.waitUntil(
          "the screen shows the alert",
          () -> screen.call("read_alerts").at("/result/alerts/7/id").asText().equals(id));
      assertThat(screen.call("read_alerts").findValuesAsText("late")).containsOnly("false");
    }
  }

  @Test
  void recordingExportsWithEveryAlertAndTheSameMedia() throws Exception {
    Path export = directory.resolve("new-export");
    runCommand("incident", "export", directory.resolve("device-3/data"), "--output", export);
    JsonNode alerts = readJson("alerts-3.json");
    assertThat(Files.readString(export.resolve("timeline.csv")))
        .contains(alerts.findValuesAsText("id"))
        .contains(alerts.findValuesAsText("text"))
        .contains("30 frames", "50 frames", "Gate");
    assertHasFrames(export.resolve("0001-20270108T143029Z-video-1.webm"), "video-frames.txt");
    assertHasFrames(export.resolve("0002-20270108T143029Z-voice-1.webm"), "voice-frames.txt");
  }
}
