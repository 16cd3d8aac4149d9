package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.check.CheckResult;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.SeedSweep;
import org.guardmesh.lab.testing.TestRun;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Devices 1 to 32 start to talk in that order and overload the mesh; then 33 has an emergency. */
class VoiceAdmissionTest {
  /** Talkers stand in columns, and each column is 10 m closer to command than the one before. */
  private static final int COLUMN_SIZE = 8;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void newestTalkersAreRefusedAndAnEmergencyIsNot(long seed) {
    TestRun run =
        new TestRun(
                ScenarioReader.readScenario(Path.of("../scenarios/regressions/emergency-call.yaml"))
                    .withSeed(seed),
                MeshNode::new)
            .finish();

    CheckResult result = run.assertPassed();
    List<HistoryEvent.TalkRefused> refusals = run.getEvents(HistoryEvent.TalkRefused.class);
    assertThat(refusals).extracting(HistoryEvent.TalkRefused::reason).containsOnly("no_airtime");
    List<Integer> refusedIds =
        refusals.stream().map(HistoryEvent.TalkRefused::device).distinct().toList();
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
