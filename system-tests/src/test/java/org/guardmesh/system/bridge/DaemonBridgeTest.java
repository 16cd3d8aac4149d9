package org.guardmesh.system.bridge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Role;
import org.guardmesh.lab.bridge.DaemonRun;
import org.guardmesh.lab.scenario.Device;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.system.testing.Programs;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs on a chain of four devices, each of which hears only the adjacent ones. */
class DaemonBridgeTest {
  @TempDir Path directory;

  @BeforeEach
  void requireNamespaces() {
    List.of("cc", "ip", "unshare").forEach(Programs::findProgram);
    assumeTrue(
        (System.getProperty("user.name").equals("root") && Files.exists(Path.of("/dev/net/tun")))
            || "true".equals(System.getenv("CI")),
        "network namespaces with TAP interfaces need Linux and root");
  }

  private String runProbes(String daemonCommand, int durationS) throws Exception {
    List<Device> chain =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new Device(id, "Device " + id, Role.GUARD, 16 * id, 0, true, List.of()))
            .toList();
    String yaml =
        String.format(
            "{name: chain, warmup_s: 0, duration_s: %d, radio: {one_way_share: 0}, events:"
                + " [{at_s: 0, action: ping, devices: 1, targets: 4, interval_s: 0.1, duration_s: %d}]}",
            durationS, durationS);
    DaemonRun.execute(
        ScenarioReader.parseScenario(yaml, chain, List.of()),
        daemonCommand,
        directory,
        new PrintWriter(Writer.nullWriter()));
    return Files.readString(directory.resolve("history.jsonl"));
  }

  @Test
  void babeldRoutesProbesOverThreeHops() throws Exception {
    assertThat(runProbes(Programs.findProgram("babeld") + " -I '' -S '' -h 0.2 -w radio0", 8))
        .contains("ping_receive");
  }

  @Test
  void probesStayWithinRadioRangeWithoutDaemon() throws Exception {
    assertThat(runProbes("sleep 600", 2)).contains("ping_send").doesNotContain("ping_receive");
    assertThat(directory.resolve("daemons.log"))
        .as("compiler warnings and script errors")
        .isEmptyFile();
  }

  /** A probe that precedes the script's last line leaves an incomplete neighbor entry. */
  @Test
  void staticNeighborsReplaceAnIncompleteEntry() throws Exception {
    runProbes("sleep 600", 1);

    Programs.runProgram(
        "unshare",
        "--net",
        "sh",
        "-ec",
        """
        ip tuntap add radio0 mode tap
        ip link set radio0 up
        ip neighbor add 10.44.0.4 dev radio0 nud incomplete
        ip -batch "$0"
        """,
        directory.resolve("neighbors.txt").toString());
  }

  @Test
  void exitingDaemonEndsTheRunWithTheLogsName() {
    assertThatThrownBy(() -> runProbes("true", 60)).hasMessageContaining("daemons.log");
  }
}
