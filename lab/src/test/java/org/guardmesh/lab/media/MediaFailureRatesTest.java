package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How often the known issues of video, voice and routes miss a scenario's limit. */
@SeedSearch
class MediaFailureRatesTest {
  @ParameterizedTest
  @CsvSource({
    "cells-2, regressions/shallow-cell-buffer, 20, voice_share",
    "cells-2, regressions/shallow-cell-buffer-viewer, 20, voice_share",
    "cells-3, regressions/falling-cell-viewer, 20, voice_share",
    "media-4, regressions/choked-handover-feeds, 20, video_live_share",
    "row-3, regressions/jammed-cameras-voice, 20, voice_share",
    "row-5, regressions/weak-cell-admission, 20, video_served_feed_count",
    "row-6, regressions/wide-sense-admission, 20, video_served_feed_count",
    "row-7, regressions/room-talkers, 60, voice_emergency_share",
    "row-31, overload, 60, video_base_share video_enhancement_share",
    "row-31, overload-no-signals, 60, video_base_share video_enhancement_share",
    "row-31, pinned, 40, video_screen_live_share video_screen_join_max_ms",
    "row-32, overload, 100, shed_inversion_s",
    "row-32, regressions/jam-inversion, 20, shed_inversion_s",
    "row-33, regressions/restart-keyframes, 20, video_join_max_ms",
    "row-35, regressions/refused-feed-resumes, 40, video_screen_join_max_ms",
    "row-37, regressions/surge-poor-radio, 40, route_outage_max_ms",
    "row-38, regressions/break-freeze, 30, video_freeze_max_ms",
    "row-39, regressions/slow-radio-joins, 30, video_join_max_ms",
    "row-42, regressions/single-file-routes, 30, route_outage_max_ms",
    "sim-2, regressions/room-talkers, 60, voice_worst_talker_share",
    "viewer-7, regressions/recovering-cell-viewer, 20, video_base_share"
  })
  void measureMissedLimits(String bugId, String scenarioName, int seedCount, String metrics) {
    new SeedSweep(scenarioName).printMissRate(bugId, seedCount, metrics.split(" ", -1));
  }

  @Test
  void measureVoiceLossBehindAFadingLinkWhileVideoIsLive() {
    new SeedSweep("regressions/fading-link-voice")
        .printFailureRate(
            "row-4",
            "voice_worst_talker_share without video_live_share",
            60,
            result ->
                SeedSweep.missesLimit(result, "voice_worst_talker_share")
                    && !SeedSweep.missesLimit(result, "video_live_share"));
  }

  @Test
  void measureUnservedFeedsBehindASlowReceiver() {
    ReceiverBottleneck bottleneck = new ReceiverBottleneck(64);
    bottleneck.setRateKbps(800);

    new SeedSweep(SeedSweep.readScenario("regressions/slow-receiver"), bottleneck)
        .printMissRate("known-15", 20, "video_served_feed_count");
  }
}
