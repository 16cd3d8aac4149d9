package org.guardmesh.system.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.crypto.VenueAuthority;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.NodeMain;
import org.guardmesh.node.config.ApiSettings;
import org.guardmesh.node.testing.MediaSource;
import org.guardmesh.node.testing.SocketClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures one {@code guardmesh node} process on real interfaces, with 40 neighbor processes and a
 * roster of 2,462: its start-up, and its CPU and memory when idle and when it forwards a feed. It
 * is the camera's only neighbor, and one of the others watches. It needs root:
 *
 * <pre>
 * mvn test -pl system-tests -am -Dtest=NodeCostBenchmark -Dsurefire.failIfNoSpecifiedTests=false
 * </pre>
 *
 * {@code -DjvmOptions=A;B} measures the node once with each list of extra JVM options, {@code
 * -Dlayered} lets the 1.2 Mbps feed shed layers, and {@code -Dalerts} adds a phase with 10,000
 * retained alerts.
 */
class NodeCostBenchmark {
  private static final int MEASURED = 1;
  private static final int CAMERA = 2;
  private static final int SCREEN = 3;
  private static final int DEVICE_COUNT = 41;
  private static final int ROSTER_SIZE = 2_462;
  private static final int FRAME_BYTES = 5_000;
  private static final long PHASE_MS = 1_000L * Integer.getInteger("phaseSeconds", 60);
  private static final String TOKEN = "token-for-benchmark";

  @TempDir Path directory;

  @Test
  void measureNode() throws Exception {
    try (Namespaces namespaces = new Namespaces()) {
      startNeighbors(namespaces);
      int cameraPort = namespaces.forwardPort(String.valueOf(CAMERA), ApiSettings.DEFAULT_PORT);
      int screenPort = namespaces.forwardPort(String.valueOf(SCREEN), ApiSettings.DEFAULT_PORT);
      for (String options : System.getProperty("jvmOptions", "").split(";", -1)) {
        long startNs = System.nanoTime();
        Process node =
            namespaces.startProgram(
                String.valueOf(MEASURED),
                directory.resolve("log"),
                List.of(
                    "env",
                    "GUARDMESH_JAVA_OPTS=" + options,
                    "../guardmesh",
                    "node",
                    "--config",
                    getConfigFile(MEASURED)));
        assertThat(node.inputReader().lines().anyMatch(line -> line.startsWith("ready"))).isTrue();
        System.out.printf(
            "cost: options [%s], ready after %d ms%n",
            options, (System.nanoTime() - startNs) / 1_000_000);
        measurePhase("idle", node);
        try (SocketClient camera = new SocketClient(cameraPort, TOKEN);
            SocketClient screen = new SocketClient(screenPort, TOKEN);
            MediaSource source =
                MediaSource.startCamera(camera, FRAME_BYTES, Boolean.getBoolean("layered"))) {
          screen.call("watch", "source", CAMERA);
          measurePhase("forwarding", node);
          System.out.printf(
              "cost: %.1f frames/s arrived%n", screen.getVideoFrames().size() * 500.0 / PHASE_MS);
          System.out.printf(
              "cost: busy share %.2f at the camera, %.2f at the screen%n",
              camera.call("get_status").at("/result/busy_share").asDouble(),
              screen.call("get_status").at("/result/busy_share").asDouble());
          MediaSource.assertDecodable(screen.getVideoFrames());
        }
        if (Boolean.getBoolean("alerts")) {
          submitAlerts(namespaces);
          measurePhase("idle with 10,000 alerts", node);
        }
        node.destroy();
        assertThat(node.waitFor()).isZero();
      }
    }
  }

  private void startNeighbors(Namespaces namespaces) throws Exception {
    VenueAuthority authority = VenueAuthority.create(new byte[32]);
    authority.enroll(
        IntStream.rangeClosed(1, ROSTER_SIZE)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "Guard " + id,
                        id == SCREEN ? Role.SCREEN : Role.GUARD,
                        new Position(id, 0),
                        List.of("sector-" + id % 40, "all")))
            .toList());
    List<int[]> links = new ArrayList<>();
    for (int id = 1; id <= DEVICE_COUNT; id++) {
      namespaces.add(String.valueOf(id));
      Files.write(directory.resolve(id + ".bin"), authority.issueCredentials(id).encode());
      Files.writeString(
          Path.of(getConfigFile(id)),
          "radio_interface = wlan0\ncredentials = %d.bin\ndata_directory = %1$d\napi_token = %s"
              .formatted(id, TOKEN));
      for (int peerId = 1; peerId < id; peerId++) {
        if (peerId != CAMERA) {
          links.add(new int[] {peerId, id});
        }
      }
    }
    namespaces.addRadio(links);
    // Otherwise the kernel copies each broadcast to 40 receivers on the sender's CPU time.
    namespaces.runScript("air", "echo 1 >/sys/class/net/port" + MEASURED + "/queues/rx-0/rps_cpus");
    for (int id = CAMERA; id <= DEVICE_COUNT; id++) {
      Process node =
          namespaces.startJava(
              String.valueOf(id), directory.resolve("log"), NodeMain.class, getConfigFile(id));
      assertThat(node.inputReader().readLine()).startsWith("ready");
    }
  }

  private static void submitAlerts(Namespaces namespaces) throws Exception {
    for (int id = CAMERA; id <= DEVICE_COUNT; id++) {
      try (SocketClient client =
          new SocketClient(
              namespaces.forwardPort(String.valueOf(id), ApiSettings.DEFAULT_PORT), TOKEN)) {
        for (int index = 0; index < 250; index++) {
          assertThat(
                  client
                      .call(
                          "submit_alert", "text", "Crowd pressure is rising at turnstile " + index)
                      .has("result"))
              .isTrue();
        }
      }
    }
  }

  private String getConfigFile(int deviceId) {
    return directory.resolve(deviceId + ".conf").toString();
  }

  /** Reports the first period, which includes compilation, and the second. */
  private static void measurePhase(String name, Process node) throws Exception {
    double firstShare = measureCpuShare(node);
    double secondShare = measureCpuShare(node);
    String memory =
        Files.readAllLines(Path.of("/proc/" + node.pid() + "/status")).stream()
            .filter(line -> line.matches("(VmHWM|VmRSS|RssAnon):.*"))
            .map(line -> line.replaceAll("\\s+", " "))
            .collect(Collectors.joining(", "));
    System.out.printf(
        "cost: %s: %.2f%% then %.2f%% of a core, %s%n",
        name, 100 * firstShare, 100 * secondShare, memory);
  }

  private static double measureCpuShare(Process node) throws InterruptedException {
    Duration before = node.info().totalCpuDuration().orElseThrow();
    Thread.sleep(PHASE_MS);
    return node.info().totalCpuDuration().orElseThrow().minus(before).toMillis()
        / (double) PHASE_MS;
  }
}
