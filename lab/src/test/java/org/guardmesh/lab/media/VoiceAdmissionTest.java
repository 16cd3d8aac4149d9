package org.guardmesh.lab.media;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.guardmesh.core.api.MeshNode;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.ScenarioReader;
import org.guardmesh.lab.testing.TestRun;
import org.junit.jupiter.api.Test;

/** Devices 1 to 32 start to talk in that order and overload the mesh; then 33 has an emergency. */
class VoiceAdmissionTest {
  @Test
  void newestTalkersAreRefusedAndAnEmergencyIsNot() {
    TestRun run =
        new TestRun(
                ScenarioReader.readScenario(
                    Path.of("../scenarios/regressions/emergency-call.yaml")),
                MeshNode::new)
            .finish();

    run.assertPassed();
    List<HistoryEvent.TalkRefused> refusals = run.getEvents(HistoryEvent.TalkRefused.class);
    assertThat(refusals).extracting(HistoryEvent.TalkRefused::reason).containsOnly("no_airtime");
    assertThat(refusals)
        .extracting(HistoryEvent.TalkRefused::device)
        .contains(25, 26, 27, 28, 29, 30, 31, 32)
        .doesNotContain(1, 2, 3, 4, 5, 6, 7, 8)
        .doesNotContain(33);
    assertThat(run.getEvents(HistoryEvent.TalkGrant.class))
        .extracting(HistoryEvent.TalkGrant::device)
        .containsOnlyOnce(33);
  }
}
