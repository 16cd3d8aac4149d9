package org.guardmesh.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.guardmesh.node.testing.LocalNodes.SCREEN_ID;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An isolated screen has suspended device 1. */
@Gate
final class StoredAssignmentsTest {
  @TempDir Path directory;
  private LocalNodes nodes;
  private JsonNode reply;
  private List<Path> snapshotsAtReply;

  @BeforeEach
  void suspendAndStop() throws Exception {
    nodes = new LocalNodes(directory);
    nodes.stopNode(1);
    nodes.stopNode(2);
    try (SocketClient client = nodes.connect(SCREEN_ID)) {
      reply = client.call("set_suspended", "device", 1).get("result");
      snapshotsAtReply = listSnapshots("");
    }
    nodes.stopNode(SCREEN_ID);
  }

  @AfterEach
  void stopNodes() throws InterruptedException {
    nodes.close();
  }

  @Test
  void repliesOnlyAfterBothCopiesAreWritten() {
    assertThat(reply.path("durable").asBoolean()).isTrue();
    assertThat(snapshotsAtReply).hasSize(2);
  }

  @Test
  void eachCopyRestoresTheOther() throws Exception {
    for (String name : List.of("data", "updates", "data")) {
      flipBits(name);
      nodes.startNode(SCREEN_ID);
      try (SocketClient client = nodes.connect(SCREEN_ID)) {
        assertThat(client.call("get_roster").at("/result/devices/0/suspended").asBoolean())
            .isTrue();
        assertThat(client.call("get_status").at("/result/awaiting_assignments").asBoolean())
            .isFalse();
        // The reply follows a write of both copies.
        client.call("sign_out");
      }
      nodes.stopNode(SCREEN_ID);
    }
  }

  @Test
  void reportsTheLossOfBothCopies() throws Exception {
    flipBits("");
    nodes.startNode(SCREEN_ID);
    try (SocketClient client = nodes.connect(SCREEN_ID)) {
      assertThat(client.call("get_status").at("/result/awaiting_assignments").asBoolean()).isTrue();
    }
  }

  private void flipBits(String subdirectory) throws IOException {
    for (Path snapshot : listSnapshots(subdirectory)) {
      byte[] bytes = Files.readAllBytes(snapshot);
      bytes[bytes.length / 2] ^= 1;
      Files.write(snapshot, bytes);
    }
  }

  private List<Path> listSnapshots(String subdirectory) throws IOException {
    Path root = nodes.getConfigFile(SCREEN_ID).getParent().resolve(subdirectory);
    try (Stream<Path> paths =
        Files.find(
            root,
            3,
            (path, attributes) -> path.getFileName().toString().startsWith("assignments-v1-"))) {
      return paths.toList();
    }
  }
}
