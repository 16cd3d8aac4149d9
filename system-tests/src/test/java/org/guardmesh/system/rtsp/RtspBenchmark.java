package org.guardmesh.system.rtsp;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.guardmesh.core.crypto.Member;
import org.guardmesh.core.platform.Position;
import org.guardmesh.core.platform.Role;
import org.guardmesh.node.testing.LocalNodes;
import org.guardmesh.system.testing.Gateways;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Measures the figures of docs/operating/rtsp.md. The gateway is a process of its own. */
class RtspBenchmark {
  private static final String PASSWORD = "vms-password";
  private static final int JOIN_COUNT = 20;
  private static final int OUTPUT_COUNT = 32;
  private static final int FEED_COUNT = Integer.getInteger("feeds", 4);
  private static final int KBPS = Integer.getInteger("kbps", 1200);
  private static final int DURATION_S = 8;

  private final List<AutoCloseable> resources = new ArrayList<>();
  @TempDir private Path directory;
  private LocalNodes nodes;
  private Process gateway;
  private int port;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  /** Guard 1 is three radio hops from the screen, and its clip has a keyframe every 5 s. */
  @ParameterizedTest
  @ValueSource(strings = {"h264", "vp9"})
  void measureFirstPicture(String codec) throws Exception {
    Clip clip = Clip.encode(directory, codec, "testsrc2=s=1280x720", 150, 600);
    startVenue(3, "radio_interface = radio");
    resources.add(0, new ClipCamera(nodes.connect(1), clip));
    printResult("first picture of an unwatched feed in " + codec, measureJoins());
    RtspClient holder = play(1);
    resources.add(0, holder);
    new Thread(new FutureTask<>(() -> measureAges(holder, 3600))).start();
    printResult("first picture of a played feed in " + codec, measureJoins());
  }

  private List<Double> measureJoins() throws Exception {
    Random random = new Random(1);
    List<Double> delaysMs = new ArrayList<>();
    for (int count = 0; count < JOIN_COUNT; count++) {
      Thread.sleep(1000 + random.nextInt(1500));
      long startNs = System.nanoTime();
      try (RtspClient client = play(1)) {
        delaysMs.add((client.readVideo().arrivalNs() - startNs) / 1e6);
      }
    }
    return delaysMs;
  }

  @Test
  void measureOutputs() throws Exception {
    Clip clip = Clip.encode(directory, "h264", "testsrc2=s=1280x720", 60, KBPS);
    startVenue(FEED_COUNT, "lan_interface = lan");
    for (int id = 1; id <= FEED_COUNT; id++) {
      resources.add(0, new ClipCamera(nodes.connect(id), clip));
    }
    ExecutorService readers = Executors.newCachedThreadPool();
    resources.add(0, readers::shutdownNow);
    // The first round warms up.
    for (int stalledCount : new int[] {0, 0, 8, 0, 8, 0, 8}) {
      List<RtspClient> clients = new ArrayList<>();
      List<Callable<List<Double>>> tasks = new ArrayList<>();
      for (int index = 0; index < OUTPUT_COUNT + stalledCount; index++) {
        RtspClient client = play(1 + index % FEED_COUNT);
        clients.add(client);
        tasks.add(() -> measureAges(client, DURATION_S));
      }
      Duration cpuTime = gateway.info().totalCpuDuration().orElseThrow();
      long startNs = System.nanoTime();
      List<Double> agesMs = new ArrayList<>();
      for (Future<List<Double>> result : readers.invokeAll(tasks.subList(0, OUTPUT_COUNT))) {
        agesMs.addAll(result.get());
      }
      printResult(
          "age with %d stalled clients, %.1f%% of frames, %.0f%% of a core"
              .formatted(
                  stalledCount,
                  100.0 * agesMs.size() / (OUTPUT_COUNT * DURATION_S * 30),
                  100.0
                      * gateway.info().totalCpuDuration().orElseThrow().minus(cpuTime).toNanos()
                      / (System.nanoTime() - startNs)),
          agesMs);
      for (RtspClient client : clients) {
        client.close();
      }
    }
  }

  /**
   * Returns each picture's age from its capture, which its timestamp states on the monotonic clock.
   */
  private static List<Double> measureAges(RtspClient client, int durationS) throws Exception {
    long startNs = System.nanoTime() + 2_000_000_000L;
    long endNs = startNs + durationS * 1_000_000_000L;
    List<Double> agesMs = new ArrayList<>();
    for (RtspClient.Picture picture = client.readVideo();
        picture.arrivalNs() < endNs;
        picture = client.readPicture()) {
      if (picture.arrivalNs() >= startNs) {
        agesMs.add(((int) (picture.arrivalNs() / 1_000_000 * 90) - picture.timestamp()) / 90.0);
      }
    }
    return agesMs;
  }

  private static void printResult(String label, List<Double> valuesMs) {
    List<Double> sorted = valuesMs.stream().sorted().toList();
    assertThat(sorted).isNotEmpty();
    System.out.printf(
        "RESULT %s: median %.0f ms, p99 %.0f ms, max %.0f ms%n",
        label,
        sorted.get(sorted.size() / 2),
        sorted.get(sorted.size() * 99 / 100),
        sorted.get(sorted.size() - 1));
  }

  private RtspClient play(int deviceId) throws Exception {
    RtspClient client = new RtspClient(port, "vms", PASSWORD);
    assertThat(client.play("/device/" + deviceId)).isEqualTo("200 OK");
    return client;
  }

  private void startVenue(int guardCount, String nodeSettings) throws Exception {
    int screenId = guardCount + 1;
    List<Member> members =
        IntStream.rangeClosed(1, screenId)
            .mapToObj(
                id ->
                    new Member(
                        id,
                        "Device " + id,
                        id == screenId ? Role.SCREEN : Role.GUARD,
                        new Position(40 * id, 0),
                        List.of()))
            .toList();
    nodes = new LocalNodes(directory, members, id -> nodeSettings);
    resources.add(0, nodes);
    nodes.waitForRoutes();
    port = Gateways.findFreePort();
    Path file =
        Files.writeString(
            nodes.getConfigFile(screenId).resolveSibling("gateway.yaml"),
            "rtsp: {listen: %d, users: [{name: vms, password: %s}]}".formatted(port, PASSWORD));
    gateway =
        new ProcessBuilder(
                "java",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "org.guardmesh.cli.Main",
                "gateway",
                file.toString())
            .redirectError(directory.resolve("gateway.log").toFile())
            .start();
    resources.add(0, () -> gateway.toHandle().destroy());
    assertThat(gateway.inputReader().readLine()).isEqualTo("ready");
    Thread.sleep(3000);
  }
}
