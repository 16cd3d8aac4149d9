package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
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
import org.guardmesh.testing.Gate;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code doctor} fails a device that cannot work. */
@Gate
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
  void failsAnUnboundAddressAsHealthDoes() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      nodes.getNetwork().setBindErrors(List.of("cannot bind UDP 10.70.0.2:8702"));

      assertThat(runDoctor(nodes.getConfigFile(1)))
          .containsPattern("fail +node +address_unbound: cannot bind UDP 10.70.0.2:8702");
      HttpRequest request =
          HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + nodes.getPort(1) + "/health"))
              .build();
      assertThat(HttpClient.newHttpClient().send(request, BodyHandlers.ofString()).body())
          .contains("address_unbound");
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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rtp_video_codec = vp8\nrtp_video_input = PORT",
        "rtp_voice_talkgroup = north\nrtp_voice_input = PREVIOUS_PORT",
        "rtp_video_outputs = 2@PREVIOUS_PORT/PORT",
        "rtp_voice_outputs = north@PREVIOUS_PORT/PORT"
      })
  void failsAnRtpPortThatAnotherSocketHolds(String settings) throws Exception {
    try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      int port = socket.getLocalPort();
      String lines = settings.replace("PREVIOUS_PORT", "" + (port - 1)).replace("PORT", "" + port);

      assertThat(runDoctor(writeConfig(lines))).containsPattern("fail +rtp +cannot bind rtp_");
    }
  }

  @Test
  void failsAnRtpInputOnTheRtcpPortOfAnother() throws Exception {
    Path config =
        writeConfig(
            "rtp_video_codec = vp8\nrtp_video_input = 27501\n"
                + "rtp_voice_talkgroup = north\nrtp_voice_input = 27500");

    assertThat(runDoctor(config)).containsPattern("fail +rtp +cannot bind rtp_");
  }

  @ParameterizedTest
  @ValueSource(ints = {27502, 27503})
  void failsAnRtpOrRtcpPortThatEqualsTheMeshPort(int meshPort) throws Exception {
    Path config =
        writeConfig(
            "rtp_voice_talkgroup = north\nrtp_voice_input = 27502\nmesh_port = " + meshPort);

    assertThat(runDoctor(config)).containsPattern("fail +rtp +cannot bind rtp_voice_input");
  }

  @Test
  void failsARunningNodeUntilItHasBoundItsRtpPort() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory)) {
      Path config = nodes.getConfigFile(1);
      try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
        int port = socket.getLocalPort();
        nodes.stopNode(1);
        String output = "\nrtp_voice_outputs = call-1@%d/%d\n".formatted(port, port);
        Files.writeString(config, Files.readString(config) + output);
        nodes.startNode(1);

        assertThat(runDoctor(config)).containsPattern("fail +rtp +cannot bind UDP .*:" + port);
      }
      Waits.waitUntil("the node binds the port", () -> !runDoctor(config).contains("cannot bind"));
    }
  }

  @Test
  void failsAnRtpInputThatOnlyDiscards() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory);
        DatagramSocket gateway = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      InetSocketAddress input = new InetSocketAddress("127.93.0.1", gateway.getLocalPort());
      Path config = nodes.getConfigFile(1);
      nodes.stopNode(1);
      String lines = "\nrtp_voice_talkgroup = north\nrtp_voice_input = 127.93.0.1:";
      Files.writeString(config, Files.readString(config) + lines + input.getPort());
      nodes.startNode(1);
      byte[] g711Packet = new byte[172];
      g711Packet[0] = (byte) 0x80;

      gateway.send(new DatagramPacket(g711Packet, g711Packet.length, input));

      assertThat(runDoctor(config)).containsPattern("fail +rtp +rtp_voice_input: .*G.711");
    }
  }

  @Test
  void reportsARecordDirectoryAndAnUpdatesDirectoryInMemory() throws Exception {
    Path memory = Path.of("/dev/shm");
    assumeTrue(Files.isWritable(memory) && Files.getFileStore(memory).type().equals("tmpfs"));
    Path config =
        writeConfig("record = true\nrecord_directory = /dev/shm/a\nupdates_directory = /dev/shm/b");

    assertThat(runDoctor(config))
        .containsPattern("fail +disk +record_directory /dev/shm/a is in memory")
        .containsPattern("fail +disk +updates_directory /dev/shm/b is in memory");
  }

  @Test
  void failsABusyRtpPortThatWasAddedSinceTheNodeStarted() throws Exception {
    try (LocalNodes nodes = new LocalNodes(directory);
        DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      Path config = nodes.getConfigFile(1);
      int port = socket.getLocalPort();
      String output = "\nrtp_voice_outputs = call-1@%d/%d\n".formatted(port, port);
      Files.writeString(config, Files.readString(config) + output);

      String findings = runDoctor(config);

      KnownIssues.expectFailure(
          "commands-15", () -> assertThat(findings).containsPattern("fail +rtp"));
    }
  }

  @Test
  void failsAFloorPlanUntilItsFileExists() throws Exception {
    Path config = writeConfig("floor_plan = plan.png\nfloor_plan_bounds = 0 0 1 1");
    assertThat(runDoctor(config)).containsPattern("fail +floor_plan .*plan.png is not a file");

    Files.write(directory.resolve("plan.png"), new byte[8]);
    assertThat(runDoctor(config)).containsPattern("ok +floor_plan");
  }

  @Test
  void warnsAboutARecorderOfRelease030WhoseStatusHasNoState() throws Exception {
    byte[] status = "{\"version\": \"0.3.0\"}".getBytes(StandardCharsets.UTF_8);
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, status.length);
          exchange.getResponseBody().write(status);
          exchange.close();
        });
    server.start();
    try {
      Path config =
          Files.writeString(
              directory.resolve("node.conf"),
              "lan_interface = lo\nrecord = true\napi_token = 0123456789abcdef\napi_port = "
                  + server.getAddress().getPort());

      assertThat(runDoctor(config))
          .doesNotContain("not_recording")
          .containsPattern("warn +node +release 0.3.0 does not report whether it records");
    } finally {
      server.stop(0);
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

  private Path writeConfig(String lines) throws IOException {
    return Files.writeString(
        directory.resolve("node.conf"), "lan_interface = lo\napi_port = 0\n" + lines);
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
