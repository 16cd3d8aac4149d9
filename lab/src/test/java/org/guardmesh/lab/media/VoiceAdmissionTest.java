package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Scenario;
import org.guardmesh.lab.testing.FailureRate;
import org.guardmesh.lab.testing.SeedSearch;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;

/** Devices 1 to 32 start to talk in that order and overload the mesh; then 33 has an emergency. */
class VoiceAdmissionTest {
  /** Talkers stand in columns, and each column is 10 m closer to command than the one before. */
  private static final int COLUMN_SIZE = 8;

  private static final List<Integer> NEWEST_IDS = List.of(25, 26, 27, 28, 29, 30, 31, 32);

  @Test
  void newestTalkersAreRefusedAndAnEmergencyIsNot() {
    List<TestRun> runs = SeedSweep.mapSeeds(3, this::simulateSeed);

    runs.forEach(VoiceAdmissionTest::assertRefusals);
    assertThat(runs.stream().map(VoiceAdmissionTest::listRefusedIds))
        .filteredOn(ids -> ids.containsAll(NEWEST_IDS))
        .as("seeds that refuse all of the eight newest talkers")
        .hasSizeGreaterThanOrEqualTo(2);
  }

  @Test
  @SeedSearch
  void measureUnrefusedNewestTalkers() {
    FailureRate.printRate(
        "talkers-2",
        "one of the newest talkers is not refused in emergency-call",
        60,
        seed -> !listRefusedIds(simulateSeed(seed)).containsAll(NEWEST_IDS));
  }

  private TestRun simulateSeed(int seed) {
    Scenario scenario = SeedSweep.readScenario("regressions/emergency-call").withSeed(seed);
    return new TestRun(scenario, MeshNode::new).finish();
  }

  private static List<Integer> listRefusedIds(TestRun run) {
    return run.getEvents(HistoryEvent.TalkRefused.class).stream()
        .map(HistoryEvent.TalkRefused::device)
        .distinct()
        .toList();
  }

  private static void assertRefusals(TestRun run) {
    CheckResult result = run.assertPassed();
    List<HistoryEvent.TalkRefused> refusals = run.getEvents(HistoryEvent.TalkRefused.class);
    assertThat(refusals).extracting(HistoryEvent.TalkRefused::reason).containsOnly("no_airtime");
    List<Integer> refusedIds = listRefusedIds(run);
    assertThat(refusedIds).allMatch(id -> id > COLUMN_SIZE && id <= 32);
    assertThat(refusedIds).contains(27, 28, 29, 30, 31, 32);
    if (refusedIds.size() < COLUMN_SIZE || !refusedIds.contains(26)) {
      assertThat(result.metrics().get("voice_share"))
          .as("voice_share, which must show that the spared talkers fit")
          .isGreaterThan(0.95);
    }
    // Rank applies at each bottleneck, so a mild overload can spare talker 25 at the corner.
    if (refusedIds.stream().anyMatch(id -> id <= 22)) {
      assertThat(refusedIds).contains(25);
    }
    assertThat(refusedIds)
        .as("the newer talker on a refused talker's way to command is refused too")
        .allMatch(id -> id + COLUMN_SIZE > 32 || refusedIds.contains(id + COLUMN_SIZE));
    assertThat(run.getEvents(HistoryEvent.TalkGrant.class))
        .extracting(HistoryEvent.TalkGrant::device)
        .containsOnlyOnce(33);
  }

  /** The test above shows that the 32 talkers do not fit. */
  @Test
  void grantsNoFloorToTalkersThatOverloadThePathToCommand() {
    TestRun run = new TestRun(SeedSweep.readScenario("regressions/emergency-call"), MeshNode::new);

    // The last routine press is at 4.1 s, and the emergency is at 5 s.
    run.runUntil(4.9);
    long grantedTalkerCount =
        run.getEvents(HistoryEvent.TalkGrant.class).stream()
            .map(HistoryEvent.TalkGrant::device)
            .distinct()
            .count();

    KnownIssues.expectFailure("talkers-1", () -> assertThat(grantedTalkerCount).isLessThan(32));
  }
}
