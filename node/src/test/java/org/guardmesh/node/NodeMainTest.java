package org.guardmesh.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.loop.Watchdog;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.node.testing.SocketClient;
import org.guardmesh.node.testing.Waits;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Gate
class NodeMainTest {
  @TempDir Path directory;
  private Process process;

  /** An event loop that stalls while it holds the log's lock. */
  public static final class StalledLoop {
    private StalledLoop() {}

    public static void main(String[] arguments) throws InterruptedException {
      synchronized (System.err) {
        Watchdog.start(() -> 0, 100, 70).join();
      }
    }
  }

  @AfterEach
  void stopProcess() {
    process.destroyForcibly().onExit().join();
  }

  @Test
  void stalledEventLoopEndsTheProcess() throws Exception {
    startJava(StalledLoop.class.getName());

    assertThat(process.waitFor(Waits.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isTrue();
    assertThat(process.exitValue()).isEqualTo(70);
  }

  @Test
  void oneThreadRunsAllStaticInitializersOfLibraries() throws Exception {
    Path configFile;
    try (LocalNodes nodes = new LocalNodes(directory)) {
      configFile = nodes.getConfigFile(1);
    }
    Files.writeString(
        configFile, "lan_interface = absent0\napi_port = 0\napi_token = " + LocalNodes.TOKEN);
    Path classLog = directory.resolve("classes.log");

    startJava(
        "-XX:TieredStopAtLevel=1", // As under the launcher.
        "-XX:+UseSerialGC",
        "-Xlog:class+init:file=" + classLog + ":tid",
        NodeMain.class.getName(),
        configFile.toString());
    int port = Integer.parseInt(process.inputReader().readLine().replace("ready api_port=", ""));
    new SocketClient(port, LocalNodes.TOKEN).close();
    Path log = directory.resolve("node.log");
    // A serving node spends a fifth of its time on the warm-up, so a busy host needs minutes.
    Waits.waitUntil(
        "the warm-up ends",
        Waits.TIMEOUT.multipliedBy(5),
        () -> Files.readString(log).contains("the warm-up has ended"));

    assertThat(log).content().doesNotContain("ERROR");
    // The JVM pads a thread ID to the width of the longest one that it has logged.
    assertThat(
            Files.readAllLines(classLog).stream()
                .filter(line -> line.matches(".* Initializing '(io/netty|com/fasterxml)/.*"))
                .filter(line -> !line.contains("(no method)"))
                .map(line -> line.substring(0, line.indexOf(']')).strip())
                .distinct())
        .as("thread IDs")
        .hasSize(1);
  }

  private void startJava(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    process =
        new ProcessBuilder(command).redirectError(directory.resolve("node.log").toFile()).start();
  }
}
