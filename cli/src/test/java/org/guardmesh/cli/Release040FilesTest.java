package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The alerts, staff, assignments, pins, footage and recording of release 0.4.0 open whole. */
final class Release040FilesTest extends ReleaseFilesTestBase {
  Release040FilesTest() {
    super("release-0.4.0");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void nodeWithoutPeersHasEveryEntryHolderMoveAndSuspension(int deviceId) throws Exception {
    JsonNode expected = readJson("alerts-" + deviceId + ".json").get("alerts");
    try (LocalNodes nodes = createStoppedNodes()) {
      nodes.startNode(deviceId);
      SocketClient client = nodes.connect(deviceId);
      Waits.waitUntil(
          "the node shows its alerts",
          () -> !client.call("read_alerts").at("/result/alerts").isEmpty());
      assertHasFields(client.call("read_alerts").at("/result/alerts"), expected);
      assertThat(
              client
                  .call("read_alerts", "cursor", expected.at("/3/cursor").asText())
                  .at("/result/alerts"))
          .hasSize(expected.size() - 4);
      JsonNode roster = client.call("get_roster").get("result");
      assertHasFields(roster.get("devices"), readJson("roster.json").get("devices"));
      assertThat(roster.get("staff_count").asInt()).isEqualTo(3);
      JsonNode status = client.call("get_status").get("result");
      assertThat(status.get("roster_version").asInt()).isEqualTo(5);
      assertThat(status.get("key_epoch").asInt()).isOne();
      assertThat(status.get("disk_error").isNull()).isTrue();
    }
  }

  @Test
  void screenWithoutPeersHasItsPinsContactsAndPhoto() throws Exception {
    try (LocalNodes nodes = createStoppedNodes()) {
      nodes.startNode(3);
      SocketClient screen = nodes.connect(3);
      assertThat(screen.call("get_feeds").at("/result/pinned_sources")).hasToString("[1]");
      assertThat(screen.call("get_contacts").findValuesAsText("id")).contains("1", "2", "4");
      String subject = readJson("alerts-3.json").at("/alerts/0/subject").asText();
      assertThat(
              screen
                  .call("get_photo", "subject", subject, "sender", 1)
                  .at("/result/jpeg")
                  .binaryValue())
          .isEqualTo(Files.readAllBytes(directory.resolve("photo-1.jpg")));
    }
  }

  @Test
  void venuePublishesStaffToItsOldNodesWhoseCodesStillWork() throws Exception {
    Path venue = directory.resolve("venue");
    String codeRow = Files.readAllLines(venue.resolve("sign-in-codes.csv")).get(1);
    String generatedCode = codeRow.substring(codeRow.lastIndexOf(',') + 1).replace("\"", "");
    try (LocalNodes nodes = createStoppedNodes()) {
      List.of(1, 2, 3).forEach(nodes::startNode);
      Path staff = directory.resolve("staff.csv");
      Files.writeString(staff, "1044,New steward,north,730591\n", StandardOpenOption.APPEND);
      runCommand("venue", "staff", staff, "--config", nodes.getConfigFile(3), "--venue", venue);
      assertThat(output.toString()).contains("1 new, 3 kept, 0 removed");

      SocketClient guard = nodes.connect(1);
      Waits.waitUntil(
          "device 1 has the new staff list",
          () -> guard.call("get_roster").at("/result/staff_count").asInt() == 4);
      JsonNode status = guard.call("get_status").get("result");
      assertThat(status.get("staff_id").asText()).isEqualTo("1041");
      assertThat(status.get("zone").asText()).isEqualTo("south");
      assertThat(guard.call("sign_in", "code", generatedCode).at("/result/staff_id").asText())
          .isEqualTo("1043");
      assertThat(guard.call("sign_in", "code", "204816").at("/result/staff_id").asText())
          .isEqualTo("1041");
    }
  }

  @Test
  void recordingExportsWithEveryAlertAndTheSameMedia() throws Exception {
    Path export = directory.resolve("new-export");
    runCommand("incident", "export", directory.resolve("device-3/data"), "--output", export);
    JsonNode alerts = readJson("alerts-3.json");
    assertThat(Files.readString(export.resolve("timeline.csv")))
        .contains(
            alerts.get("alerts").valueStream().map(entry -> entry.get("id").asText()).toList())
        .contains("Fight at gate 4", "Close the Tribüne", "Spill on stair 2")
        .contains("1 Gate steward", "2 Shift supervisor", "1041", "south");
    assertHasMedia(export, 1);
  }

  @Test
  void oldExportVerifies() {
    runCommand("incident", "verify", directory.resolve("export"), "--venue", "51a40893c0d31fcc");
    assertThat(output.toString()).contains("Verified 4 files");
  }

  @Test
  void footageOnTheGuardsDiskIsUploadedIntoTheOldRecording() throws Exception {
    Path export = directory.resolve("new-export");
    try (LocalNodes nodes = createStoppedNodes()) {
      Files.writeString(nodes.getConfigFile(3), "\nrecord = true", StandardOpenOption.APPEND);
      nodes.startNode(2);
      SocketClient guard = nodes.connect(2);
      assertThat(guard.call("get_evidence").at("/result/footage/clip_count").asInt()).isEqualTo(2);
      List.of(1, 3).forEach(nodes::startNode);
      SocketClient screen = nodes.connect(3);
      Waits.waitUntil(
          "the recorder has the guard's footage and emergency",
          () ->
              guard.call("get_evidence").at("/result/footage/clip_count").asInt() == 0
                  && screen.call("read_alerts").toString().contains("Crush at the barrier"));
      nodes.stopNode(3);
      runCommand(
          "incident", "export", nodes.getConfigFile(3).resolveSibling("data"), "--output", export);
    }
    assertHasMedia(export, 1);
    assertHasMedia(export, 2);
  }

  private void assertHasMedia(Path export, int device) throws IOException {
    for (String kind : List.of("video", "voice")) {
      assertHasFrames(
          findFile(export, kind + "-" + device + ".webm"), kind + "-frames-" + device + ".txt");
    }
    assertThat(findFile(export, "photo-" + device + ".jpg"))
        .hasSameBinaryContentAs(directory.resolve("photo-" + device + ".jpg"));
  }

  private static Path findFile(Path export, String suffix) throws IOException {
    try (Stream<Path> files = Files.list(export)) {
      return files.filter(file -> file.toString().endsWith(suffix)).findFirst().orElseThrow();
    }
  }
}
