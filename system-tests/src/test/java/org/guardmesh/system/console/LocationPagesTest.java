package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.run.Cluster;
import org.guardmesh.lab.run.Endpoint;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.node.evidence.export.IncidentExport;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes on the field profile: a guard calls for help at the far end of a concourse. */
class LocationPagesTest {
  private static final int RESPONDER = 6;
  private static final int CALLER = 10;
  private static final int SCREEN = 11;

  @TempDir Path directory;

  @Test
  void shouldShowAndDispatchToWhereTheGuardIs() throws Exception {
    try (Cluster cluster = startCluster();
        SocketClient caller = connect(cluster, CALLER);
        Browser wall = openConsole(cluster, SCREEN, Browser.LAPTOP);
        Browser responder = openConsole(cluster, RESPONDER, Browser.PHONE)) {
      cluster.scheduleAction(
          new Action.Move(
              cluster.getTimeS(), DeviceIds.of(CALLER), 1, List.of(-44.0, -5.0), null, null, 0));
      Waits.waitUntil(
          "the caller is located at the west gate",
          () -> {
            var position = caller.call("get_status").at("/result/position");
            return position.path("x_m").asDouble(99) < 8 && position.path("radius_m").asInt() < 10;
          });

      String alertId = caller.call("submit_alert", "emergency", true).at("/result/id").asText();

      responder.waitForText("#nearby", "west, near west-gate");
      wall.click("#emergencies [data-action=select]");
      wall.waitForText("#markers", "guard-10 ±");
      wall.waitForText("#map-caption", "heard by guard-");
      wall.waitForCount("#nearest li", CALLER - 1);
      assertThat(wall.getTexts("#nearest span").get(0)).matches("guard-[1-4]");
      wall.type("#dispatch-count", "9");
      wall.click("#dispatch-nearest");
      wall.hold("#send-order");
      responder.waitForText("#orders", "Go to guard-10 near west-gate");
      assertThat(exportTimeline(alertId))
          .containsPattern("mesh, 0 s old, 90% within \\d+ m, heard by");
    }
  }

  /** Starts two rows of five guards, 12 m apart, and a screen that records. */
  private Cluster startCluster() throws IOException {
    List<Device> devices = new ArrayList<>();
    Map<Integer, Map<String, String>> settingsById = new HashMap<>();
    for (int id = 1; id <= CALLER; id++) {
      int column = (id - 1) / 2;
      List<String> talkgroups = List.of(column < 2 ? "west-gate" : "east-stand", "all");
      devices.add(
          new Device(
              id, "guard-" + id, Role.GUARD, 12 * column, 10 * ((id - 1) % 2), true, talkgroups));
      settingsById.put(id, Map.of("map_origin", "53.48 -2.2"));
    }
    devices.add(new Device(SCREEN, "control", Role.SCREEN, 18, -4, true, List.of("all")));
    settingsById.put(
        SCREEN,
        Map.of(
            "record_directory",
            directory.resolve("recording").toString(),
            "record_reserve_mib",
            "0"));
    Scenario scenario =
        ScenarioReader.parseScenario(
            "{name: concourse, profile: field, warmup_s: 0, duration_s: 900, recorders: 11}",
            devices,
            List.of());
    return Cluster.start(scenario, directory.resolve("cluster"), settingsById);
  }

  private String exportTimeline(String alertId) throws Exception {
    new IncidentExport(directory.resolve("recording"))
        .writeExport(ExportSelection.ofAlert(alertId), directory.resolve("export"));
    return Files.readString(directory.resolve("export/timeline.csv"));
  }

  private static SocketClient connect(Cluster cluster, int deviceId) throws Exception {
    Endpoint endpoint = cluster.getEndpoint(deviceId);
    return new SocketClient(endpoint.port(), endpoint.token());
  }

  private static Browser openConsole(Cluster cluster, int deviceId, Browser.Viewport viewport)
      throws IOException {
    Browser browser = new Browser(viewport, VenueTestBase.DEVICE_ARGUMENTS);
    Endpoint endpoint = cluster.getEndpoint(deviceId);
    browser.openConsole(endpoint.port(), endpoint.token());
    return browser;
  }
}
