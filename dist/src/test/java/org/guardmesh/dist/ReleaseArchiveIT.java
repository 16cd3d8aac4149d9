package org.guardmesh.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Runs the unpacked archive, from a path with a space, through a link in another directory. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleaseArchiveIT {
  private static final String VERSION = System.getProperty("release.version");

  @TempDir static Path directory;

  @BeforeAll
  static void unpackArchive() throws Exception {
    Path installation = Files.createDirectory(directory.resolve("with space"));
    Path archive = Path.of("target/guardmesh-" + VERSION + ".tar.gz").toAbsolutePath();
    runCommand("tar", "-xzf", archive.toString(), "-C", installation.toString());
    Files.createSymbolicLink(
        directory.resolve("guardmesh"),
        installation.resolve("guardmesh-" + VERSION + "/guardmesh"));
    Files.writeString(
        directory.resolve("roster.csv"),
        """
        id,name,role,x_m,y_m,radio,talkgroups
        1,Gate,guard,0,0,true,all
        2,Command,screen,10,0,true,all
        """);
  }

  @Test
  void simulatesAScenario() throws Exception {
    Files.writeString(
        directory.resolve("pilot.yaml"),
        """
        name: pilot
        warmup_s: 5
        duration_s: 6
        devices: roster.csv
        events: [{at_s: 0, action: alert, devices: 1, text: Test}]
        """);

    runCommand("./guardmesh", "sim", "pilot.yaml", "--output", "out");

    assertThat(directory.resolve("out/history.jsonl")).content().contains("alert_saved");
    assertThat(directory.resolve("with space/guardmesh-" + VERSION + "/scenarios/gate.yaml"))
        .exists();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void runsAnEnrolledNodeUntilItIsTerminated() throws Exception {
    runCommand("./guardmesh", "venue", "init");
    runCommand("./guardmesh", "venue", "enroll", "roster.csv");
    String config = "venue/bundles/1/node.conf";
    // A node waits for a missing interface, so this one sends nothing.
    Files.writeString(directory.resolve(config), "radio_interface = missing0\napi_port = 0\n");
    Process node = startCommand("./guardmesh", "node", "--config", config);
    try {
      assertThat(node.inputReader().lines().anyMatch(line -> line.startsWith("ready"))).isTrue();
      assertThat(runCommand("./guardmesh", "status", "--json", "--config", config))
          .contains("\"version\":\"" + VERSION);
      Process duplicate = startCommand("./guardmesh", "node", "--config", config);
      assertThat(duplicate.inputReader().lines())
          .singleElement()
          .asString()
          .contains("in use by another node");
      assertThat(duplicate.waitFor()).isEqualTo(2);
    } finally {
      node.destroy();
    }
    assertThat(node.waitFor()).isZero();
    assertStartsOnFullDisk(config);
    assertLaterStartUsesClassArchive(config);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsArgumentsAsUtf8InEveryLocaleAndRefusesOtherBytes() throws Exception {
    String script = "! LC_ALL=C ./guardmesh \"$0\" \"$(printf \"$1\")\"";

    assertThat(runCommand("bash", "-c", script, "status", "S\\303\\274d")).contains("Süd");
    assertThat(runCommand("bash", "-c", script, "alert", "S\\374d")).contains("not valid UTF-8");
  }

  @Test
  void writesAsciiDigitsInEveryLocale() throws Exception {
    String script =
        """
        export GUARDMESH_JAVA_OPTS='-Duser.language=ar -Duser.country=QA'
        mkdir arabic && cd arabic && ../guardmesh venue init
        ../guardmesh venue enroll ../roster.csv --phone-interface usb0
        """;

    runCommand("bash", "-ec", script);

    assertThat(directory.resolve("arabic/venue/bundles/1/guardmesh-phone.network"))
        .content(StandardCharsets.UTF_8)
        .contains("Address=10.46.0.1/15");
  }

  @Test
  void runsANodeWithoutTheOptimizingCompilerUnlessAnOptionSelectsIt() throws Exception {
    String script =
        """
        echo "$0" >compiler.conf
        export GUARDMESH_JAVA_OPTS="$1 -XX:+PrintFlagsFinal -version"
        ./guardmesh node --config compiler.conf | grep TieredStopAtLevel
        """;

    assertThat(runCommand("bash", "-ec", script, "phone_interface = usb0", "")).contains("= 1 ");
    assertThat(runCommand("bash", "-ec", script, "", "")).contains("= 1 ");
    assertThat(runCommand("bash", "-ec", script, "", "-XX:TieredStopAtLevel=4")).contains("= 4 ");
  }

  private static void assertLaterStartUsesClassArchive(String config) throws Exception {
    // Java 17 archives no class whose jar has a space in its path, so the test runs a copy.
    // This sleep command replaces the launcher's delay by a wait for the first node's exit.
    String script =
        """
        set -e
        cp -R 'with space'/guardmesh-* copy
        mkdir cache bin
        printf '#!/bin/sh\\ncat exited\\n' >bin/sleep
        chmod +x bin/sleep
        mkfifo exited
        export CACHE_DIRECTORY=$PWD/cache
        run_node() {
          coproc PATH=$PWD/bin:$PATH exec copy/guardmesh node --config "$0"
          grep -q ^ready <&"${COPROC[0]}"
          kill "$COPROC_PID"
          wait
        }
        run_node
        : >exited
        timeout 60 sh -c 'until ls cache/*.jsa; do sleep 0.2; done'
        GUARDMESH_JAVA_OPTS=-Xlog:class+load:file=classes.log run_node
        chmod u+w cache/*.jsa
        truncate --size=-4M cache/*.jsa
        run_node
        """;
    runCommand("bash", "-c", script, config);

    assertThat(directory.resolve("classes.log"))
        .content()
        .contains("org.guardmesh.core.api.MeshNode source: shared objects file");
  }

  /** A file size limit of 0 fails every write, in the temporary directory too. */
  private static void assertStartsOnFullDisk(String config) throws Exception {
    String port = Files.readString(directory.resolve(config).resolveSibling("data/api-port"));
    Files.writeString(directory.resolve(config), "radio_interface = missing0\napi_port = " + port);
    Process node =
        startCommand("bash", "-c", "ulimit -f 0; exec ./guardmesh node --config " + config);
    try {
      assertThat(node.inputReader().lines().anyMatch(line -> line.startsWith("ready"))).isTrue();
    } finally {
      node.destroy();
    }
    node.waitFor();
  }

  private static Process startCommand(String... command) throws Exception {
    return new ProcessBuilder(command)
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .start();
  }

  private static String runCommand(String... command) throws Exception {
    Process process = startCommand(command);
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
