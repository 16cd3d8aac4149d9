package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expected failures: a join, a recovery or a route takes over 1 s. */
class DeadlineKnownIssuesTest {
  @ParameterizedTest
  @CsvSource({
    "row-33, restart-keyframes, video_join_max_ms, 20",
    "row-35, refused-feed-resumes, video_screen_join_max_ms, 40",
    "row-37, surge-poor-radio, route_outage_max_ms, 40",
    "row-38, break-freeze, video_freeze_max_ms, 30",
    "row-39, slow-radio-joins, video_join_max_ms, 30",
    "row-42, single-file-routes, route_outage_max_ms, 30"
  })
  void missesTheLimitOnSomeSeed(String bugId, String name, String metric, int seedCount) {
    new SeedSweep("regressions/" + name).expectMiss(bugId, seedCount, metric);
  }
}
