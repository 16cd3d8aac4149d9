package org.guardmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Device 1 has learned that device 2 is revoked, and restarts with only that device in reach. */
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
