package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.guardmesh.system.console.ZoneVenue.ANA;
import static org.guardmesh.system.console.ZoneVenue.BACKUP;
import static org.guardmesh.system.console.ZoneVenue.BEN;
import static org.guardmesh.system.console.ZoneVenue.CONTROL;
import static org.guardmesh.system.console.ZoneVenue.EVE;
import static org.guardmesh.system.console.ZoneVenue.JOSE;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.guardmesh.gateway.Gateway;
import org.guardmesh.node.doctor.Doctor;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.system.testing.Gateways;
import org.guardmesh.system.testing.TakServer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Incidents that the wall shares, as a TAK server receives them from another screen's gateway. */
class TakSharingTest extends VenueTestBase {
  private TakServer server;

  @Override
  String createSettings() {
    return "map_origin = 53.48, -2.2, 90";
  }

  @BeforeEach
  void startServer() throws Exception {
    server = new TakServer(directory);
  }

  @AfterEach
  void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @Test
  void serverGetsOnlyTheSharedIncidentUntilItCloses() throws Exception {
    try (Gateway gateway = readGateway("client.p12", "takserver", "server.pem")) {
      gateway.start();
      Browser wall = openConsole(CONTROL);
      String otherId = venue.raiseEmergency(EVE, "secret report");
      String id =
          venue.submit(
              BEN,
              "emergency",
              true,
              "text",
              "secret fight",
              "position",
              Map.of("x_m", -100, "y_m", 0, "radius_m", 5));
      venue.startCamera(BEN);
      venue.submit(ANA, "kind", "incident", "type", "on_way", "subject", otherId);
      venue.submit(JOSE, "kind", "incident", "type", "on_way", "subject", id);
      wall.click(selectEmergency(BEN) + " [data-action=select]");
      wall.click("#enlarge-detail");
      wall.waitForText("#responders", "José");
      assertThat(server.getLines()).isEmpty();

      wall.hold("#share-incident");

      wall.waitForText("#share-status", "released this incident");
      JsonNode incident =
          waitForFeature(feature -> !feature.at("/properties/video").isMissingNode());
      assertThat(incident.at("/properties/video/url").asText())
          .isEqualTo("rtsp://police:pass&word@video.example:8554/device/" + BEN);
      // With the y axis to the east, the x axis points south.
      assertThat(incident.at("/geometry/coordinates/0").asDouble()).isCloseTo(-2.2, within(1e-6));
      assertThat(incident.at("/geometry/coordinates/1").asDouble())
          .isCloseTo(53.48 + 100 / 111_296.0, within(1e-6));
      waitForRemarks("on way");
      venue.submit(JOSE, "kind", "incident", "type", "on_scene", "subject", id);
      server.closeConnections();
      waitForRemarks("on scene");

      venue.resolve(CONTROL, id);
      for (String uid : List.of("guardmesh-" + id, "guardmesh-" + id + "-" + JOSE)) {
        waitForFeature(feature -> feature.path("deletedUid").asText().equals(uid));
      }
      Waits.waitUntil(
          "the share has ended",
          () -> venue.call(BACKUP, "read_alerts").toString().contains("unshare"));
      int lineCount = server.getLines().size();
      venue.raiseEmergency(BEN, "secret again");
      venue.submit(CONTROL, "kind", "incident", "type", "share", "subject", otherId);
      waitForFeature(feature -> feature.path("id").asText().equals("guardmesh-" + otherId));

      List<String> lines = List.copyOf(server.getLines());
      assertThat(lines.subList(0, lineCount)).allMatch(line -> line.contains(id));
      assertThat(lines.subList(lineCount, lines.size())).allMatch(line -> line.contains(otherId));
      assertThat(String.join("", lines)).doesNotContain("secret", "Ben", "José", "north");
    }
  }

  @Test
  void screenThatIsCutOffLetsItsMarkersGoStale() throws Exception {
    try (Gateway gateway = readGateway("client.p12", "takserver", "server.pem")) {
      gateway.start();
      venue.submit(
          CONTROL,
          "kind",
          "incident",
          "type",
          "share",
          "subject",
          venue.raiseEmergency(BEN, "fight"));
      waitForRemarks("Shared");

      for (int id = ANA; id <= CONTROL; id++) {
        venue.nodes.stopNode(id);
      }
      Waits.waitUntil(
          "it is cut off",
          () -> venue.call(BACKUP, "get_status").path("alerts_sync_age_ms").asLong() > 12_000);
      int lineCount = server.getLines().size();
      Waits.waitUntil(
          "a refresh is overdue",
          () -> venue.call(BACKUP, "get_status").path("alerts_sync_age_ms").asLong() > 24_000);

      assertThat(server.getLines()).hasSize(lineCount);
    }
  }

  @Test
  void refusesAVideoUrlThatOpensEveryCamera() throws IOException {
    readGateway("client.p12", "takserver", "server.pem");
    Path nodeFile = venue.nodes.getConfigFile(BACKUP);
    String yaml =
        Files.readString(nodeFile.resolveSibling("gateway.yaml"))
            + "rtsp: {users: [{name: police, password: pass&word, access: %s}]}";

    Gateways.readGateway(nodeFile, yaml.formatted("shared"));

    assertThatThrownBy(() -> Gateways.readGateway(nodeFile, yaml.formatted("all")))
        .hasMessageContaining("access: shared");
  }

  @Test
  void doctorNamesEachFaultOfTls() throws Exception {
    assertThat(listFailures("client.p12", "takserver", "server.pem")).isEmpty();
    assertThat(listFailures("client.p12", "elsewhere", "server.pem"))
        .singleElement()
        .asString()
        .contains("server_name");
    assertThat(listFailures("client.p12", "takserver", "other.pem"))
        .singleElement()
        .asString()
        .contains("ca_certificate");
    assertThat(listFailures("other.p12", "takserver", "server.pem"))
        .singleElement()
        .asString()
        .contains("tak: server");
    assertThatThrownBy(() -> readGateway("client.pem", "takserver", "server.pem"))
        .hasMessageContaining("PKCS #12");
    assertThatThrownBy(() -> readGateway("client.p12", "takserver", "client.p12"))
        .hasMessageContaining("PEM");
    assertThatThrownBy(() -> readGateway("absent.p12", "takserver", "server.pem"))
        .hasMessageContaining("cannot read");
    assertThat(server.getLines()).isEmpty();
  }

  private List<Doctor.Finding> listFailures(String keystore, String serverName, String authority)
      throws IOException {
    return readGateway(keystore, serverName, authority).examine().stream()
        .filter(finding -> finding.verdict() != Doctor.Verdict.OK)
        .toList();
  }

  private Gateway readGateway(String keystore, String serverName, String authority)
      throws IOException {
    return Gateways.readGateway(
        venue.nodes.getConfigFile(BACKUP),
        """
        tak:
          server: %d
          server_name: %s
          ca_certificate: ../%s
          client_keystore: ../%s
          keystore_password: %s
          video_url: rtsp://police:pass&word@video.example:8554/
        """
            .formatted(
                server.getPort(), serverName, authority, keystore, TakServer.KEYSTORE_PASSWORD));
  }

  private void waitForRemarks(String expected) throws Exception {
    waitForFeature(feature -> feature.at("/properties/remarks").asText().contains(expected));
  }

  private JsonNode waitForFeature(Predicate<JsonNode> condition) throws Exception {
    Waits.waitUntil("an event matches", () -> server.listFeatures().stream().anyMatch(condition));
    return server.listFeatures().stream().filter(condition).findFirst().orElseThrow();
  }
}
