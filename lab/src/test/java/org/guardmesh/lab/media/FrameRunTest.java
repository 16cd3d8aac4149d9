package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The consecutive frames that a screen shows of a feed three hops away. */
class FrameRunTest {
  private static final String WORKLOAD =
      """
      seed: %d
      warmup_s: 8
      duration_s: 40
      radio: {one_way_share: 0}
      events:
        - {at_s: 0, action: publish, devices: 1, duration_s: 40}
        - {at_s: 0, action: watch, devices: 4, source: 1, duration_s: 40}
        - {at_s: 20, action: jam, x_m: 25, y_m: 0, radius_m: 100, share: 0.7, duration_s: 20}
      """;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void showsEveryFrameAndUnderAJamShedsOnlyEnhancement(int seed) {
    TestRun run =
        new TestVenue().addGuardGrid(3, 1, 16).addScreen(48, 0).simulate(WORKLOAD.formatted(seed));
    run.assertPassed();
    Set<Long> shown =
        run.getEvents(HistoryEvent.VideoShow.class).stream()
            .map(HistoryEvent.VideoShow::frame)
            .collect(Collectors.toSet());
    List<HistoryEvent.VideoCapture> captures = run.getEvents(HistoryEvent.VideoCapture.class);

    String layers =
        captures.stream()
            .map(capture -> shown.contains(capture.frame()) ? "" + capture.layer() : "-")
            .collect(Collectors.joining());

    assertThat(layers).containsPattern("[012]{60}.*(0-[1-]-){20}");
  }
}
