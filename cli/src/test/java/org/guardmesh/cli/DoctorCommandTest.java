package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code doctor} fails a device that cannot work. */
final class DoctorCommandTest {
  @TempDir Path directory;

  @Test
  void failsARevokedDeviceWhetherOrNotItsNodeRuns() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      nodes.getAuthority().revoke(List.of(1));
      publishUpdates(nodes, 1);
      assertThat(runDoctor(nodes.getConfigFile(1))).containsPattern("fail +node +revoked");

      nodes.stopNode(1);
      assertThat(runDoctor(nodes.getConfigFile(1)))
          .containsPattern("fail +credentials +device 1 is revoked");
    }
  }

  @Test
  void failsAMeshPortThatAnotherSocketHolds() throws Exception {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      Path config =
          Files.writeString(
              directory.resolve("node.conf"),
              "lan_interface = lo\napi_port = 0\nmesh_port = " + socket.getLocalPort());

      assertThat(runDoctor(config)).containsPattern("fail +lan +cannot bind mesh_port");
    }
  }

  @Test
  void failsARecorderWithoutFreeSpaceBeyondItsReserve() throws Exception {
    Path config =
        Files.writeString(
            directory.resolve("node.conf"),
            "lan_interface = lo\napi_port = 0\nrecord = true\nrecord_reserve_mib = "
                + Integer.MAX_VALUE);

    assertThat(runDoctor(config)).containsPattern("fail +disk +record_directory .* MiB free");
  }

  @Test
  void failsARecorderUntilItsNodeRestartsWithTheSetting() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      Path config = nodes.getConfigFile(LocalNodes.SCREEN_ID);
      Files.writeString(config, Files.readString(config) + "\nrecord = true\n");
      assertThat(runDoctor(config)).containsPattern("fail +node +not_recording.*restart it");

      nodes.stopNode(LocalNodes.SCREEN_ID);
      nodes.startNode(LocalNodes.SCREEN_ID);
      assertThat(runDoctor(config)).contains("the node is running").doesNotContain("restart it");
    }
  }

  @Test
  void failsADeviceWithABundleOfAnOlderAuthority() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      VenueAuthority restored = VenueAuthority.decode(nodes.getAuthority().encode());
      restored.declareTalkgroup("south", false);
      nodes.getAuthority().revoke(List.of(2));
      Path config = nodes.getConfigFile(1);
      nodes.stopNode(1);
      Files.write(config.resolveSibling("credentials.bin"), restored.issueCredentials(1).encode());
      nodes.startNode(1);
      publishUpdates(nodes, LocalNodes.SCREEN_ID);
      ApiClient client = ApiClient.forNode(NodeSettings.read(config));
      Waits.waitUntil(
          "device 1 has the new key",
          () -> ((Number) client.get("/status", Map.of()).get("key_epoch")).intValue() == 1);

      assertThat(runDoctor(config)).containsPattern("fail +node +second_history");
    }
  }

  private static void publishUpdates(LocalNodes nodes, int deviceId) throws IOException {
    ApiClient client = ApiClient.forNode(NodeSettings.read(nodes.getConfigFile(deviceId)));
    for (VenueUpdate update : nodes.getAuthority().getRoster().getUpdates()) {
      client.post(
          "/venue-updates",
          Map.of("update", Base64.getEncoder().encodeToString(update.toByteArray())));
    }
  }

  private static String runDoctor(Path config) {
    return NodeCommandsTest.execute("doctor", "--config", config.toString()).output();
  }
}
