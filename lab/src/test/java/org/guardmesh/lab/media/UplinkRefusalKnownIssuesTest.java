package org.guardmesh.lab.media;

import org.guardmesh.lab.testing.SeedSweep;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Expected failures: a delay on an uplink refuses a talker whose speech the network can carry. */
class UplinkRefusalKnownIssuesTest {
  @ParameterizedTest
  @CsvSource({
    "media-1, choked-listener",
    "media-2, choked-cell-beside-mesh",
    "media-3, handover-listener"
  })
  void refusesATalkerThatFits(String bugId, String name) {
    new SeedSweep("regressions/" + name).expectMiss(bugId, 5, "talk_floor_share");
  }
}
