package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expected failures: media is lost that outranks what is carried, or that should be refused. */
class LossOrderKnownIssuesTest {
  @ParameterizedTest
  @CsvSource({
    "sim-2, room-talkers, voice_worst_talker_share, 150",
    "row-7, room-talkers, voice_emergency_share, 150",
    "row-3, jammed-cameras-voice, voice_share, 10",
    "row-5, weak-cell-admission, video_served_feed_count, 20",
    "row-6, wide-sense-admission, video_served_feed_count, 20",
    "row-32, jam-inversion, shed_inversion_s, 20"
  })
  void missesTheLimitOnSomeSeed(String bugId, String name, String metric, int seedCount) {
    new SeedSweep("regressions/" + name).expectMiss(bugId, seedCount, metric);
  }

  @Test
  void losesVoiceBehindAFadingLinkWhileVideoIsLive() {
    new SeedSweep("regressions/fading-link-voice")
        .expectFailure(
            "row-4",
            60,
            result ->
                SeedSweep.missesLimit(result, "voice_worst_talker_share")
                    && !SeedSweep.missesLimit(result, "video_live_share"));
  }

  @Test
  void servesNoFeedBehindASlowReceiver() {
    ReceiverBottleneck bottleneck = new ReceiverBottleneck(64);
    bottleneck.setRateKbps(800);

    new SeedSweep(SeedSweep.readScenario("regressions/slow-receiver"), bottleneck)
        .expectMiss("known-15", 20, "video_served_feed_count");
  }
}
