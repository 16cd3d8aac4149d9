package org.guardmesh.system.console;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Measures the wall with a whole night's load and ten new alerts a second. It runs when named. */
class WallBenchmark {
  private static final int DURATION_S = 20;
  private static final int ALERT_INTERVAL_MS = 100;

  @Test
  void measureWall() throws Exception {
    try (StubNode node = new StubNode(StubNode.SCREEN_ID);
        Browser wall = new Browser(Browser.WALL, List.of())) {
      MatchNight night = new MatchNight(node);
      night.addHistory();
      node.openIn(wall);
      wall.waitForCount(".feed[data-state=live]", MatchNight.CAMERAS.size());
      long loadTimeMs = wall.evaluateLong("performance.now()");

      wall.evaluate(
          "void probe.measureRendering(%d).then(r => window.result = r)"
              .formatted(DURATION_S * 1000));
      for (int index = 0; index < DURATION_S * 1000 / ALERT_INTERVAL_MS; index++) {
        night.addLiveReport();
        Thread.sleep(ALERT_INTERVAL_MS);
      }
      wall.waitForCondition("'result' in window");
      assertThat(wall.getTexts(".feed[data-state=live]")).hasSize(MatchNight.CAMERAS.size());

      System.out.printf(
          Locale.ROOT,
          "loaded in %d ms; %.1f pictures/s in each tile; %s%n",
          loadTimeMs,
          wall.evaluateLong("result.pictureCount")
              / (double) DURATION_S
              / MatchNight.CAMERAS.size(),
          wall.getTexts("[data-slot=quality]").stream().distinct().toList());
      Percentiles.printDistribution(
          "animation frame interval", wall.evaluateNumbers("result.intervalsMs"));
      Percentiles.printDistribution(
          "search keystroke",
          IntStream.range(0, 20)
              .mapToDouble(index -> measureSearchMs(wall, "guard-" + index))
              .toArray());
    }
  }

  private static long measureSearchMs(Browser wall, String query) {
    return wall.evaluateLong(
        "probe.measureInput(document.getElementById('search'), '" + query + "')");
  }
}
