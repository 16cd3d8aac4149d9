package org.guardmesh.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.guardmesh.lab.history.HistoryEvent;
import org.guardmesh.lab.scenario.Disk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The promises and metrics of speech at listeners whose selection changes. */
class ListeningTest {
  private final TestHistory history = new TestHistory();

  @Test
  void speechIsDueFrom300MsAfterASelectionUntil400MsBeforeItsEnd() {
    history
        .speak(1, 1000)
        .add(
            new HistoryEvent.Listen(0, 2, List.of()),
            new HistoryEvent.Listen(0, 5, List.of()),
            new HistoryEvent.Listen(900, 3, List.of("ops")),
            new HistoryEvent.Listen(2000, 3, List.of()));
    // Frames 10 to 29 are due.
    playFrames(3, 1000, 50, frame -> frame >= 15 && frame < 30);

    CheckResult result = history.check();

    assertThat(result.violations()).isEmpty();
    assertThat(result.metrics())
        .containsEntry("voice_worst_talker_share", 0.75)
        .containsEntry("voice_gap_max_ms", 100.0);
  }

  @Test
  void playAfterACrashWithoutANewSelectionIsALeak() {
    history
        .speak(1, 1000)
        .add(
            new HistoryEvent.Listen(0, 3, List.of("ops")),
            new HistoryEvent.Crash(100, 3, Disk.KEEP),
            new HistoryEvent.Restart(200, 3));
    playFrames(3, 1000, 50, frame -> frame == 0);

    assertThat(history.listBrokenPromises()).contains(Promise.MEDIA_LEAK);
  }

  @ParameterizedTest
  @CsvSource({"700, false", "600, true"})
  void playOfAnEnrolledTalkgroupIsALeak400MsAfterItsDeselection(double offMs, boolean isLeak) {
    history
        .speak(1, 1000)
        .add(
            new HistoryEvent.Listen(offMs, 2, List.of()),
            new HistoryEvent.VoicePlay(1010, 2, 1, 0));

    assertThat(history.listBrokenPromises().contains(Promise.MEDIA_LEAK)).isEqualTo(isLeak);
  }

  @Test
  void selectedSpeechCanBeStale() {
    history
        .speak(1, 1000)
        .add(
            new HistoryEvent.Listen(0, 3, List.of("ops")),
            new HistoryEvent.SelectedVoicePlay(1401, 3, 1, 0));

    assertThat(history.listBrokenPromises()).containsExactly(Promise.VOICE_STALE);
  }

  @Test
  void allCallIsJudgedByItsWorstSecond() {
    history.add(
        new HistoryEvent.Listen(0, 3, List.of("all")),
        new HistoryEvent.Talk(990, 1, "all", true),
        new HistoryEvent.TalkGrant(995, 1, "all"),
        new HistoryEvent.TalkEnd(6000, 1, "all"));
    for (int frame = 0; frame < 250; frame++) {
      history.add(new HistoryEvent.VoiceCapture(1000 + 20 * frame, 1, "all", frame));
    }
    playFrames(3, 1000, 250, frame -> frame < 80 || frame >= 105);

    Map<String, Double> metrics = history.check().metrics();

    assertThat(metrics)
        .containsEntry("voice_emergency_share", 0.9)
        .containsEntry("voice_all_call_worst_second_share", 0.5);
  }

  @Test
  void missingPressAndSelectionBreakTheWorkloadPromise() {
    for (String action : List.of("emergency", "listen, talkgroup: ops")) {
      TestHistory idle =
          new TestHistory("events: [{at_s: 1, devices: 3, duration_s: 5, action: " + action + "}]");

      assertThat(idle.listBrokenPromises()).containsExactly(Promise.WORKLOAD);
    }
  }

  private void playFrames(int device, double startMs, int frameCount, IntPredicate isPlayed) {
    IntStream.range(0, frameCount)
        .filter(isPlayed)
        .forEach(
            frame ->
                history.add(
                    new HistoryEvent.SelectedVoicePlay(
                        startMs + 20 * frame + 10, device, 1, frame)));
  }
}
