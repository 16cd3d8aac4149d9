package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchCommandTest {
  private final ObjectMapper mapper = new ObjectMapper();
  private final StringWriter out = new StringWriter();
  private final StringWriter err = new StringWriter();

  @TempDir Path directory;

  @Test
  void continuesAfterABadScenarioAndRepeatsAHistoryExactly() throws IOException {
    Files.writeString(
        directory.resolve("devices.csv"),
        """
        id,name,role,x_m,y_m,radio,talkgroups
        1,a,guard,0,0,true,all
        2,b,screen,9,0,true,all
        """);
    Files.writeString(
        directory.resolve("good.yaml"),
        """
        name: good
        warmup_s: 3
        duration_s: 2
        profile: field
        devices: devices.csv
        events: [{at_s: 0, action: talk, devices: 1, talkgroup: all, duration_s: 1}]
        """);

    int exitCode =
        runBatch(
            formatSim("good.yaml", "first")
                + formatSim("missing.yaml", "none")
                + formatSim("good.yaml", "second"));

    assertThat(exitCode).isZero();
    List<JsonNode> replies =
        mapper.readerFor(JsonNode.class).<JsonNode>readValues(out.toString()).readAll();
    assertThat(replies).extracting(each -> each.get("exit_code").asInt()).containsExactly(0, 2, 0);
    assertThat(replies.get(0).get("stdout").asText()).contains("good: PASS");
    assertThat(replies.get(1).get("stderr").asText()).contains("missing.yaml");
    assertThat(directory.resolve("second/history.jsonl"))
        .hasSameBinaryContentAs(directory.resolve("first/history.jsonl"))
        .content()
        .contains("voice_play");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sim x.yaml", "[]", "null", "[\"sim\", null]", "[\"node\"]", " "})
  void rejectsAMalformedLine(String line) {
    assertThat(runBatch(line)).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(err.toString()).contains("line 1: expected a JSON array of strings");
  }

  private String formatSim(String scenarioName, String outputName) throws IOException {
    String scenario = directory.resolve(scenarioName).toString();
    String output = directory.resolve(outputName).toString();
    return mapper.writeValueAsString(List.of("sim", scenario, "--output", output)) + "\n";
  }

  private int runBatch(String input) {
    return Main.createCommandLine(
            new BatchCommand(new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8))))
        .setOut(new PrintWriter(out, true))
        .setErr(new PrintWriter(err, true))
        .execute();
  }
}
