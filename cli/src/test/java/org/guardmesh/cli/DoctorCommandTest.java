package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.crypto.VenueUpdate;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.node.config.NodeSettings;
import org.guardmesh.node.testing.LocalNodes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code doctor} fails a device that cannot work. */
final class DoctorCommandTest {
  @TempDir Path directory;

  @Test
  void failsARevokedDeviceWhetherOrNotItsNodeRuns() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      nodes.getAuthority().revoke(List.of(1));
      ApiClient client = ApiClient.forNode(NodeSettings.read(nodes.getConfigFile(1)));
      for (VenueUpdate update : nodes.getAuthority().getRoster().getUpdates()) {
        client.post(
            "/venue-updates",
            Map.of("update", Base64.getEncoder().encodeToString(update.toByteArray())));
      }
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

  private static String runDoctor(Path config) {
    return NodeCommandsTest.execute("doctor", "--config", config.toString()).output();
  }
}
