package org.guardmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The interface in these tests does not exist. tools/hwsim runs the command on radios. */
final class RadioCommandTest {
  private final StringWriter output = new StringWriter();
  private Path configFile;

  @BeforeEach
  void enrollDevice(@TempDir Path directory) throws IOException {
    Path roster =
        Files.writeString(
            directory.resolve("roster.csv"),
            "id,name,role,x_m,y_m,radio,talkgroups\n2400,Gate,guard,0,0,true,all\n");
    String venue = directory.resolve("venue").toString();
    assertThat(runCommand("venue", "init", "--venue", venue)).isZero();
    assertThat(runCommand("venue", "enroll", roster.toString(), "--venue", venue)).isZero();
    configFile = Path.of(venue, "bundles/2400/node.conf");
    Files.writeString(configFile, "radio_interface = missing0\nbroadcast_mbps = 12\n");
  }

  private int runCommand(String... arguments) {
    PrintWriter writer = new PrintWriter(output);
    return Main.createCommandLine().setOut(writer).setErr(writer).execute(arguments);
  }

  private int runSetup(String options) {
    List<String> arguments = new ArrayList<>(List.of("radio", "setup", "--config=" + configFile));
    arguments.addAll(List.of(options.split(" ")));
    return runCommand(arguments.toArray(String[]::new));
  }

  @Test
  void derivesAddressesFromTheDeviceId() {
    assertThat(runSetup("--country de --mode IBSS --channel 44 --dry-run")).isZero();

    assertThat(output.toString())
        .containsSubsequence(
            "reg set DE", "02:67:6d:01:09:60", "5220", "mcast-rate 12", "10.44.9.96/16");
  }

  @ParameterizedTest
  @CsvSource({
    "--country UK, such as GB or US",
    "--channel 36, Missing required option",
    "--country GB --channel 52, found 52",
    "--country GB, missing0 is not a Wi-Fi interface"
  })
  void errorNamesTheCause(String options, String expectedMessage) {
    assertThat(runSetup(options)).isEqualTo(Main.EXIT_BAD_INPUT);
    assertThat(output.toString()).contains(expectedMessage);
  }
}
