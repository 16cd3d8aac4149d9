package org.guardmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Base64;
import java.util.List;
import org.guardmesh.core.crypto.Credentials;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.input.CredentialsFile;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Device 1 has learned that device 2 is revoked, and restarts with only that device in reach. */
@Gate
final class LostDataDirectoryTest {
  @TempDir Path directory;
  private LocalNodes nodes;

  @BeforeEach
  void revokeAndStop() throws Exception {
    nodes = new LocalNodes(directory);
    nodes.stopNode(LocalNodes.SCREEN_ID);
    nodes.stopNode(1);
    renameFile("data", "old-data");
    nodes.startNode(1);
    nodes.getAuthority().revoke(List.of(2));
    try (SocketClient client = nodes.connect(1)) {
      for (VenueUpdate update : nodes.getAuthority().getRoster().getUpdates()) {
        client.call(
            "publish_venue_update",
            "update",
            Base64.getEncoder().encodeToString(update.toByteArray()));
      }
    }
    nodes.stopNode(1);
  }

  @AfterEach
  void stopNodes() throws InterruptedException {
    nodes.close();
  }

  @Test
  void keepsTheRevocationWhenTheDataDirectoryIsErasedOrRolledBack() throws Exception {
    renameFile("data", "erased-1");
    assertThat(bootAndGetKeyEpoch()).isOne();

    renameFile("data", "erased-2");
    renameFile("old-data", "data");
    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  @Test
  void eachCopyRestoresTheOther() throws Exception {
    renameFile("updates", "erased-1");
    assertThat(bootAndGetKeyEpoch()).isOne();
    renameFile("data", "erased-2");
    assertThat(bootAndGetKeyEpoch()).isOne();
    renameFile("updates", "erased-3");
    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  @Test
  void startsWithoutAUsableUpdatesDirectory() throws Exception {
    renameFile("updates", "erased");
    Files.createFile(nodes.getConfigFile(1).resolveSibling("updates"));

    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  @Test
  void startsInANewVenueDespiteTheOldOnesUpdates() throws Exception {
    VenueAuthority venue = VenueAuthority.create(new byte[] {1});
    venue.enroll(nodes.getAuthority().getRoster().listMembers());
    Files.write(
        nodes.getConfigFile(1).resolveSibling("credentials.bin"),
        venue.issueCredentials(1).encode());
    renameFile("data", "erased");

    assertThat(bootAndGetKeyEpoch()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archivesTheDataOfAnotherVenueAndRestoresItWithItsBundle(boolean isOfRelease050)
      throws Exception {
    String owner = nodes.getAuthority().getRoster().getVenueId() + "-1";
    if (isOfRelease050) {
      for (String name :
          List.of(
              "data/owner-" + owner,
              "updates/" + owner + "/venue-v1-membership-latest-2",
              "updates/" + owner + "/venue-v1-membership-reached-2")) {
        Files.deleteIfExists(nodes.getConfigFile(1).resolveSibling(name));
      }
    }
    VenueAuthority venue = VenueAuthority.create(new byte[] {1});
    venue.enroll(nodes.getAuthority().getRoster().listMembers());

    installCredentials(venue.issueCredentials(1));
    assertThat(bootAndGetKeyEpoch()).isZero();

    renameFile("updates", "erased");
    Files.copy(
        directory.resolve("original-credentials.bin"),
        nodes.getConfigFile(1).resolveSibling("credentials.bin"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "updates"})
  void keepsTheRevocationWithAnEarlierBundleOfAnotherId(String erasedName) throws Exception {
    renameFile(erasedName, "erased");
    installCredentials(
        CredentialsFile.read(
            nodes.getConfigFile(LocalNodes.SCREEN_ID).resolveSibling("credentials.bin")));

    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  @Test
  void doesNotLoadTheAlertsOfAnotherDeviceId() throws Exception {
    nodes.startNode(1);
    try (SocketClient client = nodes.connect(1)) {
      client.call("submit_alert", "text", "signed as device 1");
      Waits.waitUntil(
          "the alert is listed", () -> client.call("read_alerts").at("/result/alerts").size() == 1);
    }
    nodes.stopNode(1);
    nodes.stopNode(2);
    Path otherData = nodes.getConfigFile(LocalNodes.SCREEN_ID).resolveSibling("data");
    Files.move(otherData, otherData.resolveSibling("unused"));
    Files.move(nodes.getConfigFile(1).resolveSibling("data"), otherData);

    nodes.startNode(LocalNodes.SCREEN_ID);

    assertThat(
            nodes.connect(LocalNodes.SCREEN_ID).call("read_alerts").at("/result/alerts").toString())
        .isEqualTo("[]");
    assertThat(otherData.resolve("store." + nodes.getAuthority().getRoster().getVenueId() + "-1"))
        .isDirectoryContaining("glob:**.log");
  }

  @Test
  void recognizesAnotherVenuesLogWithoutAMarkerOrAnUpdatesDirectory() throws Exception {
    storeAlertAndChangeVenueWithoutAMarker();

    assertThat(bootAndGetKeyEpoch()).isZero();
    assertThat(bootAndReadAlerts()).isEqualTo("[]");
    assertThat(nodes.getConfigFile(1).resolveSibling("data/store.unknown-0"))
        .isDirectoryContaining("glob:**.log");
  }

  @Test
  void omitsAnotherVenuesAlertsThatRelease050HasAlreadyAdopted() throws Exception {
    String venueId = storeAlertAndChangeVenueWithoutAMarker();
    Files.createDirectories(nodes.getConfigFile(1).resolveSibling("updates/" + venueId + "-1"));

    assertThat(bootAndReadAlerts()).isEqualTo("[]");
  }

  @Test
  void archivesAnotherVenuesRecordingInAnExternalDirectory() throws Exception {
    nodes.stopNode(2);
    Path configFile = nodes.getConfigFile(LocalNodes.SCREEN_ID);
    Path recording = Files.createDirectory(directory.resolve("recording"));
    Files.writeString(recording.resolve("notes.txt"), "not a recording");
    Files.writeString(
        configFile, "\nrecord = true\nrecord_directory = " + recording, StandardOpenOption.APPEND);
    nodes.startNode(LocalNodes.SCREEN_ID);
    Path segment = recording.resolve("00000001.gmev");
    Waits.waitUntil("the recorder has a segment", () -> Files.exists(segment));
    nodes.stopNode(LocalNodes.SCREEN_ID);
    byte[] contents = Files.readAllBytes(segment);
    VenueAuthority venue = VenueAuthority.create(new byte[] {1});
    venue.enroll(nodes.getAuthority().getRoster().listMembers());
    Files.write(
        configFile.resolveSibling("credentials.bin"),
        venue.issueCredentials(LocalNodes.SCREEN_ID).encode());

    nodes.startNode(LocalNodes.SCREEN_ID);

    Path archive = recording.resolve("evidence." + nodes.getAuthority().getRoster().getVenueId());
    assertThat(archive.resolve(segment.getFileName())).hasBinaryContent(contents);
    assertThat(recording.resolve("notes.txt")).exists();
  }

  @Test
  void reportsAnUnusableUpdatesDirectoryAndKeepsTheSecondCopyElsewhere() throws Exception {
    renameFile("updates", "erased");
    Files.createFile(nodes.getConfigFile(1).resolveSibling("other-disk"));
    Files.writeString(
        nodes.getConfigFile(1), "\nupdates_directory = other-disk", StandardOpenOption.APPEND);
    nodes.startNode(1);
    assertThat(nodes.connect(1).call("get_status").at("/result/disk_error").asText())
        .contains("updates_directory");
    nodes.stopNode(1);

    renameFile("data", "erased-data");

    assertThat(bootAndGetKeyEpoch()).isOne();
  }

  /** Leaves the files as release 0.3.0 would, and returns the ID of the new venue. */
  private String storeAlertAndChangeVenueWithoutAMarker() throws Exception {
    nodes.startNode(1);
    try (SocketClient client = nodes.connect(1)) {
      client.call("submit_alert", "text", "of the old venue");
      Waits.waitUntil(
          "the alert is listed", () -> client.call("read_alerts").at("/result/alerts").size() == 1);
    }
    nodes.stopNode(1);
    renameFile(
        "data/owner-" + nodes.getAuthority().getRoster().getVenueId() + "-1", "erased-marker");
    renameFile("updates", "erased");
    VenueAuthority venue = VenueAuthority.create(new byte[] {1});
    venue.enroll(nodes.getAuthority().getRoster().listMembers());
    installCredentials(venue.issueCredentials(1));
    return venue.getRoster().getVenueId();
  }

  private String bootAndReadAlerts() throws Exception {
    nodes.startNode(1);
    return nodes.connect(1).call("read_alerts").at("/result/alerts").toString();
  }

  private void installCredentials(Credentials credentials) throws IOException {
    Path file = nodes.getConfigFile(1).resolveSibling("credentials.bin");
    Files.move(file, directory.resolve("original-credentials.bin"));
    Files.write(file, credentials.encode());
  }

  private int bootAndGetKeyEpoch() throws Exception {
    nodes.startNode(1);
    try (SocketClient client = nodes.connect(1)) {
      JsonNode status = client.call("get_status").get("result");
      assertThat(status.get("awaiting_key").asBoolean()).isFalse();
      return status.get("active_key_epoch").asInt();
    } finally {
      nodes.stopNode(1);
    }
  }

  private void renameFile(String name, String newName) throws IOException {
    Path configFile = nodes.getConfigFile(1);
    Files.move(configFile.resolveSibling(name), configFile.resolveSibling(newName));
  }
}
