package org.guardmesh.lab.alert;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/**
 * Prints how long a revocation takes to reach each sender, and the others' traffic meanwhile,
 * beside a run without it. The system properties are {@code venue} (a scenario file), {@code at_s}
 * and {@code seed}. The first device of the scenario is revoked.
 */
final class RevocationBenchmark {
  /** The traffic that is created in this time after the revocation is measured. */
  private static final double WINDOW_S = 1;

  /** Includes the retirement of the old key. */
  private static final double RUN_ON_S = 4;

  private final double atS = Double.parseDouble(System.getProperty("at_s", "5"));
  private int revokedId;

  @Test
  void measureRevocation() throws Exception {
    Scenario scenario =
        ScenarioReader.readScenario(Path.of(System.getProperty("venue")))
            .withSeed(Long.getLong("seed", 1));
    revokedId = scenario.devices().get(0).id();
    printRevocation(scenario);
    printTraffic("without", new TestRun(scenario, MeshNode::new).runUntil(atS + RUN_ON_S));
  }

  private void printRevocation(Scenario scenario) throws RefusedException {
    TestRun run = new TestRun(scenario, MeshNode::new).runUntil(atS);
    List<Long> delaysMs = new VenueWideEvents(scenario, run.getSimulation()).revokeGuard(revokedId);
    assertThat(delaysMs).isNotEmpty();
    int count = delaysMs.size();
    System.out.printf(
        "%d of %d devices send with the new key: p50 %d ms, p99 %d ms, max %d ms%n",
        count,
        scenario.devices().size() - 1,
        delaysMs.get(count / 2),
        delaysMs.get(count * 99 / 100),
        delaysMs.get(count - 1));
    run.runUntil(Math.max(atS + RUN_ON_S, run.getSimulation().getClock().getTimeUs() / 1e6));
    printTraffic("with", run);
    run.getSimulation().getTotalCounters().entrySet().stream()
        .filter(counter -> counter.getKey().matches("venue_.*|datagram_epoch_drops"))
        .forEach(counter -> System.out.println("  " + counter));
  }

  private void printTraffic(String label, TestRun run) {
    Traffic voice = new Traffic();
    Traffic video = new Traffic();
    Traffic alerts = new Traffic();
    for (HistoryEvent event : run.getHistory()) {
      if (event instanceof HistoryEvent.VoiceCapture capture) {
        voice.addItem(List.of(capture.device(), capture.frame()), capture.timeMs());
      } else if (event instanceof HistoryEvent.VoicePlay play) {
        voice.addDelivery(List.of(play.source(), play.frame()), play.device(), play.timeMs());
      } else if (event instanceof HistoryEvent.VideoCapture capture) {
        video.addItem(List.of(capture.device(), capture.frame()), capture.timeMs());
      } else if (event instanceof HistoryEvent.VideoShow show) {
        video.addDelivery(List.of(show.source(), show.frame()), show.device(), show.timeMs());
      } else if (event instanceof HistoryEvent.AlertSend send) {
        alerts.addItem(send.key(), send.timeMs());
      } else if (event instanceof HistoryEvent.AlertShow show) {
        alerts.addDelivery(show.key(), show.device(), show.timeMs());
      }
    }
    System.out.printf(
        "%s revocation: voice %s; video %s; alerts %s%n", label, voice, video, alerts);
  }

  /** The deliveries, to devices that are not revoked, of the items created in the window. */
  private final class Traffic {
    private final Map<Object, Double> createdMsByKey = new HashMap<>();
    private final LongSummaryStatistics agesMs = new LongSummaryStatistics();

    void addItem(Object key, double timeMs) {
      if (timeMs >= 1000 * atS && timeMs < 1000 * (atS + WINDOW_S)) {
        createdMsByKey.put(key, timeMs);
      }
    }

    void addDelivery(Object key, int deviceId, double timeMs) {
      Double createdMs = createdMsByKey.get(key);
      if (createdMs != null && deviceId != revokedId) {
        agesMs.accept(Math.round(timeMs - createdMs));
      }
    }

    @Override
    public String toString() {
      return String.format(
          "%d delivered, age mean %.0f ms, max %d ms",
          agesMs.getCount(), agesMs.getAverage(), Math.max(0, agesMs.getMax()));
    }
  }
}
