package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.guardmesh.cli.NodeCommandsTest.Outcome;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Gate
class FleetCommandTest {
  @Test
  @SuppressWarnings("try") // The camera runs until it is closed.
  void listsRunningNodesAndExitsWithTheVerdict(@TempDir Path directory) throws Exception {
    List<Member> members =
        List.of(
            new Member(1, "=Gate, north", Role.GUARD, new Position(0, 0), List.of()),
            new Member(2, "Spare", Role.GUARD, new Position(1, 0), List.of()),
            new Member(3, "Command", Role.SCREEN, new Position(2, 0), List.of()));
    try (LocalNodes nodes = new LocalNodes(directory, members, id -> "lan_interface = lo")) {
      nodes.stopNode(2);
      SocketClient guard = nodes.connect(1);
      guard.call("subscribe_alerts");
      try (MediaSource camera = MediaSource.startCamera(guard, 500, false)) {
        Waits.waitUntil(
            "the guard has footage",
            () -> guard.call("get_evidence").at("/result/footage/clip_count").asInt() > 0);
      }
      guard.call("set_battery", "percent", 40);
      Path screen = nodes.getConfigFile(3);
      Waits.waitUntil(
          "the battery is reported",
          () -> runFleet(screen, "--exclude=2").output().contains("(1 low_battery)"));

      Outcome json = runFleet(screen, "--json", "--not-ready");
      assertThat(json.exitCode()).isEqualTo(1);
      assertThat(json.parseJson().findValuesAsText("id")).containsExactly("1", "2");
      JsonNode device = json.parseJson().at("/devices/0");
      assertThat(device.get("pending_footage_mib").asInt()).isPositive();
      assertThat(device.get("roster_version"))
          .isEqualTo(guard.call("get_status").at("/result/roster_version"));
      Outcome csv = runFleet(screen, "--csv", "--exclude=1-2");
      assertThat(csv.exitCode()).isZero();
      assertThat(runFleet(screen, "--exclude=2", "--min-battery=40").exitCode()).isZero();
      assertThat(csv.output()).hasLineCount(4).contains("1,\"'=Gate, north\",\"guard\",");
      for (String option :
          List.of("--exclude=9", "--exclude=2-1", "--exclude=1-3", "--min-battery=101", "--json")) {
        Outcome refusal = runFleet(screen, "--csv", option);
        assertThat(refusal.exitCode()).isEqualTo(2);
        assertThat(refusal.output()).hasLineCount(1).contains(option.replaceAll("=.*", ""));
      }
      assertThat(runFleet(nodes.getConfigFile(1)).output()).contains("only a screen");
    }
  }

  @Test
  void batteryIsTheLowerOfTheDevicesAndItsClients(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("capacity"), "35\n");
    List<Member> members =
        List.of(
            new Member(1, "Command 1", Role.SCREEN, new Position(0, 0), List.of()),
            new Member(2, "Command 2", Role.SCREEN, new Position(1, 0), List.of()));
    try (LocalNodes nodes =
        new LocalNodes(directory, members, id -> "lan_interface = lo\nbattery_file = " + file)) {
      nodes.connect(1).call("set_battery", "percent", 90);
      Path screen = nodes.getConfigFile(1);
      Waits.waitUntil(
          "both report 35%",
          () ->
              runFleet(screen, "--json")
                  .parseJson()
                  .findValuesAsText("battery_percent")
                  .equals(List.of("35", "35")));

      Files.writeString(file, "Full");
      assertThat(NodeCommandsTest.execute("doctor", "--config=" + screen).output())
          .containsPattern("fail +battery .*expected an integer from 0 to 100");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "guard, in_contact, false, out_of_contact",
    "guard, page_open, false, page_closed",
    "repeater, page_open, false,",
    "wired_radio, on_lan, false, off_lan",
    "guard, on_lan, false,",
    "guard, health_age_ms, null, awaiting_health",
    "guard, health_age_ms, 66001, awaiting_health",
    "guard, version, '\"0.4.0\"', other_version",
    "guard, roster_version, 6, old_roster",
    "guard, battery_percent, 49, low_battery",
    "guard, battery_percent, null,",
    "guard, disk, '\"low\"', disk_low",
    "screen, healthy, false, unhealthy",
    "guard, pending_footage_mib, 900,"
  })
  void eachDeviationHasItsProblem(String role, String field, String value, String expectedProblem)
      throws Exception {
    Map<String, Object> contact =
        new HashMap<>(
            Map.of(
                "id",
                1,
                "in_contact",
                true,
                "page_open",
                true,
                "on_lan",
                true,
                "health_age_ms",
                0,
                "version",
                "0.5.0",
                "roster_version",
                7,
                "battery_percent",
                50,
                "disk",
                "ok",
                "healthy",
                true));
    contact.putAll(
        Json.decode("{\"%s\": %s}".formatted(field, value).getBytes(StandardCharsets.UTF_8)));
    Fleet fleet =
        new Fleet(
            Map.of("version", "0.5.0", "roster_version", 7),
            List.of(Map.of("id", 1, "role", role), Map.of("id", 2, "suspended", true)),
            List.of(contact));

    assertThat(fleet.assessDevices(50, List.of()).problemCounts())
        .isEqualTo(expectedProblem == null ? Map.of() : Map.of(expectedProblem, 1));
  }

  private static Outcome runFleet(Path configFile, String... options) {
    List<String> arguments = new ArrayList<>(List.of("fleet", "--config=" + configFile));
    arguments.addAll(List.of(options));
    return NodeCommandsTest.execute(arguments.toArray(String[]::new));
  }
}
