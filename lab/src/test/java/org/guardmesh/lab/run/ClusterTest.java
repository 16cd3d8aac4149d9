package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;
import static org.assertj.core.api.Assertions.within;

import java.io.File;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Action;
import org.guardmesh.lab.scenario.DeviceIds;
import org.guardmesh.lab.scenario.Disk;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestVenue;
import org.guardmesh.node.client.ApiClient;
import org.guardmesh.testing.RealTime;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Applies each device fault to real processes. No assertion depends on the machine's speed. */
@Timeout(300)
@RealTime
class ClusterTest {
  private static final String ENDLESS = "warmup_s: 0\nduration_s: 3600\n";
  private static final List<String> HOST_NAMES = List.of("127.0.0.1", "localhost", "LOCALHOST");

  @TempDir private Path directory;
  private final List<HistoryEvent> history = new CopyOnWriteArrayList<>();

  @Test
  void crashKeepsEmptiesOrRestoresTheDisk() throws IOException {
    try (Cluster cluster = launch(new TestVenue().addGuard(0, 0), RunOptions.DEFAULTS)) {
      ApiClient node = cluster.getEndpoint(1).createClient();
      for (Disk disk : List.of(Disk.KEEP, Disk.OLD, Disk.EMPTY)) {
        submitAlert(cluster, 1);
        int restartCount = countEvents(HistoryEvent.Restart.class);
        cluster.scheduleAction(new Action.Crash(cluster.getTimeS(), DeviceIds.of(1), 0.0, disk));
        waitUntil(cluster, () -> countEvents(HistoryEvent.Restart.class) > restartCount);
        assertThat(countAlerts(node))
            .as("alerts after %s", disk)
            .isEqualTo(disk == Disk.KEEP ? 1 : 0);
      }
    }
  }

  @Test
  void restartedNodeServesBeforeItsWarmUpEnds() throws IOException {
    File logFile = DeviceFiles.of(directory, 1).getLogFile().toFile();
    Supplier<List<String>> readStages =
        () ->
            Pattern.compile("serves|warm-up has ended")
                .matcher(contentOf(logFile))
                .results()
                .map(MatchResult::group)
                .toList();
    try (Cluster cluster = launch(new TestVenue().addGuard(0, 0), RunOptions.DEFAULTS)) {
      cluster.scheduleAction(new Action.Crash(cluster.getTimeS(), DeviceIds.of(1), 0.0, Disk.KEEP));
      waitUntil(cluster, () -> readStages.get().size() == 4);
    }
    assertThat(readStages.get())
        .containsExactly("warm-up has ended", "serves", "serves", "warm-up has ended");
  }

  @Test
  void laterRunBootsFromKeptDisks() throws IOException {
    TestVenue venue = new TestVenue().addGuard(0, 0);
    RunOptions keepDisks = new RunOptions(Hosts.LOCAL, true, Map.of(), false);
    assertThatThrownBy(() -> launch(venue, keepDisks)).hasMessageContaining("no disk to keep");
    try (Cluster cluster = launch(venue, RunOptions.DEFAULTS)) {
      submitAlert(cluster, 1);
    }
    try (Cluster cluster = launch(venue, keepDisks)) {
      assertThat(countAlerts(cluster.getEndpoint(1).createClient())).isEqualTo(1);
    }
  }

  @Test
  void pausedNodeAnswersOnlyAfterItResumesAndItsWallClockSteps() throws IOException {
    try (Cluster cluster = launch(new TestVenue().addGuard(0, 0), RunOptions.DEFAULTS)) {
      ApiClient node = cluster.getEndpoint(1).createClient();
      double startS = cluster.getTimeS();
      cluster.scheduleAction(new Action.Clock(startS, DeviceIds.of(1), 3600));
      cluster.scheduleAction(new Action.Pause(startS, DeviceIds.of(1), 4));
      waitUntil(cluster, () -> cluster.getTimeS() > startS + 2);
      Number wallTimeMs = (Number) node.get("/clock", Map.of()).get("wall_time_ms");
      assertThat(cluster.getTimeS()).isGreaterThan(startS + 4);
      assertThat(wallTimeMs.longValue() - System.currentTimeMillis())
          .isCloseTo(3_600_000L, within(60_000L));
    }
  }

  @Test
  void nodeThatExitsIsRecordedAsCrashedAndClosingStopsEvenPausedNodes() throws IOException {
    List<ProcessHandle> earlier = listJavaChildren();
    List<ProcessHandle> nodes;
    try (Cluster cluster = launch(new TestVenue().addGuardGrid(2, 1, 10), RunOptions.DEFAULTS)) {
      nodes = listJavaChildren().stream().filter(child -> !earlier.contains(child)).toList();
      assertThat(nodes).hasSize(2);
      nodes.get(0).destroyForcibly();
      waitUntil(cluster, () -> countEvents(HistoryEvent.Crash.class) == 1);
      cluster.scheduleAction(
          new Action.Pause(cluster.getTimeS(), new DeviceIds(List.of(1, 2)), 3000));
      waitUntil(cluster, () -> countEvents(HistoryEvent.Pause.class) == 1);
    }
    assertThat(nodes).noneMatch(ProcessHandle::isAlive);
  }

  @Test
  void nodeThatCannotStartEndsTheRunAndNamesItsLog() {
    Scenario scenario = new TestVenue().addGuard(0, 0).parseScenario(ENDLESS);
    assertThatThrownBy(
            () -> Cluster.start(scenario, directory, Map.of(1, Map.of("no_such_key", "1"))))
        .hasMessageContainingAll("device 1 exited while starting", "node.log");
  }

  @Test
  void hostsShareTheMeshAndTheHistoryAndOutliveALostOne() throws IOException {
    Scenario scenario = new TestVenue().addGuardGrid(3, 1, 8).parseScenario(ENDLESS);
    int port = findFreePorts();
    try (Cluster first = launchHost(scenario, 0, port)) {
      try (Cluster mismatchedHost = launchHost(scenario.withSeed(2), 1, port)) {
        assertThatThrownBy(mismatchedHost::waitForNodes)
            .hasMessageContaining("seeds or host options differ");
      }
      try (Cluster third = launchHost(scenario, 2, port)) {
        try (Cluster second = launchHost(scenario, 1, port)) {
          sendAlert(second, 2);
          waitForAlerts(first, 1, 1);
          waitForAlerts(third, 3, 1);
        }
        waitUntil(first, () -> countEvents(HistoryEvent.Crash.class) == 1);
        sendAlert(third, 3);
        waitForAlerts(first, 1, 2);
      }
    }
    assertThat(history).isSortedAccordingTo(Comparator.comparingDouble(HistoryEvent::timeMs));
    assertThat(history)
        .anyMatch(event -> event instanceof HistoryEvent.Crash crash && crash.device() == 2);
  }

  @Test
  void fieldProfileGivesNodesTheSignalStrengthOfOtherHosts() throws IOException {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(3, 1, 10)
            .parseScenario(ENDLESS + "profile: field\nradio: {shadow_sigma_db: 0, nakagami_m: 0}");
    int port = findFreePorts();
    try (Cluster first = launchHost(scenario, 0, port);
        Cluster second = launchHost(scenario, 1, port);
        Cluster third = launchHost(scenario, 2, port)) {
      sendAlert(first, 1);
      waitForAlerts(second, 2, 1);
      waitForAlerts(third, 3, 1);
      Map<String, ?> status = second.getEndpoint(2).createClient().get("/status", Map.of());
      Number signalDbm = (Number) ((Map<?, ?>) status.get("radio_signals")).get("signal_dbm");
      assertThat(signalDbm.intValue()).isBetween(-71, -65);
    }
  }

  @Test
  void apiPortStaysReservedWhileItsNodeIsDown() throws IOException {
    try (Cluster cluster = launch(new TestVenue().addGuard(0, 0), RunOptions.DEFAULTS);
        Socket other = new Socket()) {
      InetSocketAddress address = new InetSocketAddress(cluster.getEndpoint(1).port());
      cluster.scheduleAction(
          new Action.Crash(cluster.getTimeS(), DeviceIds.of(1), null, Disk.KEEP));
      waitUntil(cluster, () -> listJavaChildren().isEmpty());
      assertThatThrownBy(() -> other.bind(address)).isInstanceOf(BindException.class);
    }
  }

  private Cluster launch(TestVenue venue, RunOptions options) throws IOException {
    Cluster cluster =
        Cluster.launch(venue.parseScenario(ENDLESS), directory, options, history::add);
    try {
      cluster.waitForNodes();
      return cluster;
    } catch (IOException failure) {
      cluster.close();
      throw failure;
    }
  }

  private Cluster launchHost(Scenario scenario, int index, int port) throws IOException {
    Hosts hosts = new Hosts(HOST_NAMES, index, port, false);
    return Cluster.launch(
        scenario,
        directory.resolve("host-" + index),
        new RunOptions(hosts, false, Map.of(), false),
        history::add);
  }

  /** Sends an alert, and waits until its sender shows it, which means that it is on disk. */
  private void submitAlert(Cluster cluster, int deviceId) throws IOException {
    int sendCount = countEvents(HistoryEvent.AlertSend.class);
    cluster.scheduleAction(
        new Action.Alert(cluster.getTimeS(), DeviceIds.of(deviceId), "Test", 1, 0, 0, false));
    String key = deviceId + "." + (sendCount + 1);
    waitUntil(
        cluster,
        () ->
            history.stream()
                .anyMatch(
                    event ->
                        event instanceof HistoryEvent.AlertShow show && show.key().equals(key)));
  }

  private static List<ProcessHandle> listJavaChildren() {
    return ProcessHandle.current()
        .children()
        .filter(child -> child.info().command().orElse("").endsWith("java"))
        .toList();
  }

  private int countEvents(Class<? extends HistoryEvent> kind) {
    return (int) history.stream().filter(kind::isInstance).count();
  }

  private static int countAlerts(ApiClient node) throws IOException {
    return ((List<?>) node.get("/alerts", Map.of()).get("alerts")).size();
  }

  private static void sendAlert(Cluster cluster, int deviceId) throws IOException {
    cluster.getEndpoint(deviceId).createClient().post("/alerts", Map.of("text", "Test"));
  }

  private static void waitForAlerts(Cluster cluster, int deviceId, int count) throws IOException {
    ApiClient node = cluster.getEndpoint(deviceId).createClient();
    waitUntil(cluster, () -> countAlerts(node) == count);
  }

  /** Returns the first of a free port for each host, below the range that the system assigns. */
  private static int findFreePorts() {
    int port = 10_000 + new SplittableRandom().nextInt(5_000);
    for (int index = 0; index < HOST_NAMES.size(); index++) {
      try {
        new ServerSocket(port + index, 1, InetAddress.getLoopbackAddress()).close();
      } catch (IOException inUse) {
        return findFreePorts();
      }
    }
    return port;
  }

  private interface Condition {
    boolean isMet() throws IOException;
  }

  private static void waitUntil(Cluster cluster, Condition condition) throws IOException {
    while (!condition.isMet()) {
      cluster.waitForEnd(Duration.ofMillis(50));
    }
  }
}
