package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.testing.Gate;
import org.guardmesh.testing.RealTime;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@code run} and {@code demo} with real processes. No assertion depends on their speed. */
@Timeout(300)
@RealTime
class RunCommandTest {
  private static final String DEVICES =
      """
      id,name,role,x_m,y_m,radio,talkgroups
      1,near,guard,0,0,true,all
      2,middle,guard,15,0,true,all
      3,wall,screen,30,0,true,all
      """;
  private static final String SCENARIO =
      """
      name: line
      warmup_s: 6
      duration_s: 7
      devices: devices.csv
      events:
        - {at_s: 0.5, action: alert, devices: 1, text: Fight}
        - {at_s: 0.5, action: publish, devices: 1, duration_s: 6}
        - {at_s: 0.5, action: watch, devices: 2-3, source: 1, duration_s: 6}
        - {at_s: 1, action: talk, devices: 3, talkgroup: all, duration_s: 4}
        - {at_s: 1, action: ping, devices: 1, targets: 3, interval_s: 0.2, duration_s: 4}
        - {at_s: 0.5, action: wall, devices: 3, duration_s: 6}
        - {at_s: 1, action: emergency, devices: 2, duration_s: 3}
        - {at_s: 6, action: pause, devices: 2, duration_s: 3000}
      """;

  @TempDir private Path directory;
  private final StringWriter output = new StringWriter();
  private String scenarioFile;

  @BeforeEach
  void writeScenario() throws IOException {
    Files.writeString(directory.resolve("devices.csv"), DEVICES);
    scenarioFile = Files.writeString(directory.resolve("line.yaml"), SCENARIO).toString();
  }

  @Test
  @Gate
  void runCarriesEveryKindOfTrafficAndKeepsThePromises() throws IOException {
    int exitCode = execute("run", scenarioFile, "--output", directory.toString());
    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString()).contains("line: PASS", "Emulator lag");
    assertThat(Files.readString(directory.resolve("history.jsonl")))
        .contains("alert_saved", "video_show", "voice_play", "ping_receive", "airtime")
        .containsPattern("selected_voice_play.*\"device\":3,\"source\":2")
        .containsPattern("unwatch.*\"device\":3,\"source\":2");
    assertThat(directory.resolve("harness.json")).content().contains("cpu_share");
  }

  @Test
  void runCarriesTrafficThroughARepeaterAndAWiredRadio() throws IOException {
    String devices =
        DEVICES.replace("screen,30", "screen,500")
            + "4,stairs,repeater,30,0,true,\n5,gate,wired_radio,45,0,true,\n";
    Path devicesFile = Files.writeString(directory.resolve("planned.csv"), devices);

    int exitCode =
        execute(
            "run",
            scenarioFile,
            "--devices",
            devicesFile.toString(),
            "--output",
            directory.resolve("out").toString());

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(Files.readAllLines(directory.resolve("out/history.jsonl")))
        .anyMatch(line -> line.contains("alert_saved"))
        .anyMatch(line -> line.contains("video_show") && line.contains("\"device\":3,"))
        .anyMatch(line -> line.contains("voice_play") && line.contains("\"device\":1,"));
  }

  @Test
  void killedLauncherLeavesNoProcessBehind() throws IOException, InterruptedException {
    Files.writeString(
        Path.of(scenarioFile),
        SCENARIO.replace("duration_s: 7", "duration_s: 3600").replace("at_s: 6", "at_s: 0"));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    Process launcher =
        new ProcessBuilder(
                java,
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "run",
                scenarioFile,
                "--output",
                directory.toString())
            .redirectErrorStream(true)
            .start();
    try (BufferedReader lines = launcher.inputReader()) {
      assertThat(lines.lines().anyMatch(line -> line.matches(".*time [1-9]\\d* of 3600 s")))
          .isTrue();
      List<ProcessHandle> children = launcher.children().toList();
      assertThat(children).hasSizeGreaterThanOrEqualTo(3);
      launcher.destroyForcibly();
      // An orphan that nothing reaps stays alive as a zombie, which has no command.
      while (children.stream().anyMatch(child -> child.info().command().isPresent())) {
        Thread.sleep(100);
      }
    } finally {
      launcher.destroyForcibly();
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--hosts a|at least two hosts",
        "--dedicated-arbiter|at least two hosts",
        "--hosts a,a --host a|lists a host twice",
        "--hosts a,b|--host must be this machine's name",
        "--hosts a,b --host a --port 70000|--port must be from 1 to 65534"
      })
  @Gate
  void badHostOptionsAreNamed(String options, String message) {
    List<String> arguments =
        new ArrayList<>(List.of("run", scenarioFile, "--output", directory.toString()));
    arguments.addAll(List.of(options.split(" ")));
    assertThat(execute(arguments.toArray(String[]::new))).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains(message);
  }

  @Test
  void demoShowsEveryViewerThePicture() {
    int exitCode = execute("demo", "--devices", "8", "--output", directory.toString());
    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString())
        .contains(
            "/wall.html#token=",
            "4 of 4 viewers got the picture",
            "alert reached 7 devices",
            "100% is 30 frames");
    String staffFile = directory.resolve("demo-staff.csv").toString();
    String venue = directory.resolve("demo-venue").toString();
    assertThat(execute("venue", "staff", staffFile, "--venue", venue))
        .as(output.toString())
        .isZero();
  }

  private int execute(String... arguments) {
    PrintWriter writer = new PrintWriter(output, true);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }
}
