package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that call a running node, and {@code doctor}. */
@Gate
class NodeCommandsTest {
  private static LocalNodes nodes;

  record Outcome(int exitCode, String output) {
    JsonNode parseJson() throws IOException {
      return SocketClient.JSON.readTree(output);
    }
  }

  @BeforeAll
  static void startNodes(@TempDir Path directory) throws Exception {
    nodes = new LocalNodes(directory);
  }

  @AfterAll
  static void stopNodes() throws Exception {
    nodes.close();
  }

  @Test
  void alertWaitsUntilSavedAndItsTextStaysText() throws Exception {
    Outcome sent =
        executeOn(1, "alert", "Smoke", "\u001b[2J\nin block 12", "--emergency", "--json");
    assertThat(sent.exitCode()).isZero();
    String id = sent.parseJson().get("id").asText();

    Waits.waitUntil(
        "device 2 lists the alert", () -> executeOn(2, "alert", "--list").output().contains(id));

    assertThat(executeOn(2, "alert", "--list").output())
        .contains("EMERGENCY", "Smoke ?[2J?in block 12")
        .hasLineCount(1);
    assertThat(executeOn(2, "alert", "--list", "--json").parseJson().get("text").asText())
        .isEqualTo("Smoke \u001b[2J\nin block 12");
  }

  @Test
  void tablesAndJsonDescribeTheMesh() throws Exception {
    assertThat(executeOn(1, "status").output())
        .matches("(?s)OK: [^\n]* reaches command .*")
        .containsPattern("command_reachable +yes");
    assertThat(executeOn(1, "neighbors").output()).containsPattern("\n2 +lan +yes");
    assertThat(executeOn(1, "routes", "--json").parseJson().findValuesAsText("destination"))
        .containsExactly("2", "3");
  }

  @Test
  void consoleLinkNamesTheNode() throws Exception {
    String link = executeOn(2, "status", "--link").output().strip();
    assertThat(execute("status", "--url", link, "--json").parseJson().get("id").asInt())
        .isEqualTo(2);
    assertThat(execute("status", "--url", link + "x").output())
        .startsWith("guardmesh: unauthorized");
  }

  @Test
  void pingExitCodeTellsWhetherTheTargetReplied() {
    assertThat(executeOn(1, "ping", "3", "--count", "1", "--timeout-ms", "10000").exitCode())
        .isZero();
    assertThat(executeOn(1, "ping", "77", "--count", "1", "--timeout-ms", "50").exitCode())
        .isEqualTo(1);
    assertThat(executeOn(1, "ping", "0"))
        .isEqualTo(
            new Outcome(
                2, "guardmesh: invalid_field: target must be an integer from 1 to 65535, not 0\n"));
  }

  @Test
  void doctorReportsEachFault(@TempDir Path directory) throws Exception {
    Files.writeString(directory.resolve("credentials.bin"), "truncated");
    Files.writeString(directory.resolve("data"), "not a directory");
    Path config =
        Files.writeString(
            directory.resolve("node.conf"),
            "radio_interface = missing0\napi_port = " + nodes.getPort(1));

    Outcome outcome = execute("doctor", "--config", config.toString(), "--json");

    assertThat(outcome.exitCode()).isEqualTo(1);
    assertThat(outcome.parseJson().findValuesAsText("check"))
        .containsExactly("credentials", "radio", "disk", "api");
    assertThat(outcome.parseJson().findValuesAsText("verdict")).containsOnly("fail");
  }

  private static Outcome executeOn(int deviceId, String... arguments) {
    return execute(
        Stream.concat(
                Arrays.stream(arguments),
                Stream.of("--config", nodes.getConfigFile(deviceId).toString()))
            .toArray(String[]::new));
  }

  static Outcome execute(String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    int exitCode = Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
    return new Outcome(exitCode, output.toString());
  }
}
