package org.guardmesh.lab.timing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.guardmesh.emulator.FieldParameters;
import org.guardmesh.emulator.LinkDelivery;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.history.Timeline;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.TestVenue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JoinLimitsTest {
  private static final String HEADER = "duration_s: 10\n";
  private static final String FIELD = HEADER + "profile: field\n";

  /** One lossless hop, and three symbols. */
  private static final double TRANSFER_MS = 1.5 + 3 * 0.63;

  private final Timeline timeline = new Timeline();

  @BeforeEach
  void recordCamera() {
    for (int frame = 0; frame < 50; frame++) {
      timeline.accept(new HistoryEvent.VideoCapture(100.0 * frame, 1, frame, 0, null, 3 * 1344));
    }
    timeline.accept(new HistoryEvent.Restart(3030, 2));
  }

  @Test
  void deliveryWithoutShadowingIsThatOfRayleighFading() {
    Scenario scenario =
        new TestVenue()
            .addGuard(0, 0)
            .parseScenario(FIELD + "radio: {shadow_sigma_db: 0, nakagami_m: 1}");

    assertThat(new LinkDelivery((FieldParameters) scenario.radio()).computeProbability(-82))
        .isCloseTo(Math.exp(-1), within(1e-3));
  }

  @ParameterizedTest
  @CsvSource({
    "2, 0, 0",
    // The LAN.
    "3, 0, 1.7",
    // The request, and the wait for the capture at 2,100 ms.
    "2, 2030, 70",
    // The keys after a restart, 150 ms in all.
    "2, 3030, 146.61"
  })
  void addsEachWaitToTheTransfer(int viewer, double watchMs, double addedMs) {
    Scenario scenario =
        new TestVenue()
            .addGuard(0, 0)
            .addGuard(1, 0)
            .addScreen(2, 0)
            .parseScenario(FIELD + "radio: {shadow_sigma_db: 0, nakagami_m: 3}");

    assertThat(
            new JoinLimits(scenario, timeline)
                .findLimit(1, viewer, watchMs, 300)
                .orElseThrow()
                .timeMs())
        .isCloseTo(TRANSFER_MS + addedMs, within(1e-6));
  }

  @Test
  void distantHopsOfALongRouteSendAtOnce() {
    Scenario scenario =
        new TestVenue()
            .addGuardGrid(6, 1, 20)
            .parseScenario(FIELD + "radio: {shadow_sigma_db: 0, nakagami_m: 0}");

    JoinLimits.Limit limit =
        new JoinLimits(scenario, timeline).findLimit(1, 6, 0, 50).orElseThrow();

    assertThat(limit.hopCount()).isEqualTo(5);
    assertThat(limit.timeMs()).isCloseTo(5 * 1.5 + 0.63 * (5 + 2 * 3), within(1e-6));
  }

  @Test
  void hasNoLimitWithoutARouteOrOnTheIdealProfile() {
    TestVenue venue = new TestVenue().addGuard(0, 0).addGuard(1, 0).addGuard(500, 0);

    assertThat(new JoinLimits(venue.parseScenario(FIELD), timeline).findLimit(1, 3, 0, 50))
        .isEmpty();
    assertThat(new JoinLimits(venue.parseScenario(HEADER), timeline).findLimit(1, 2, 0, 50))
        .isEmpty();
  }
}
