package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The dates of a clip whose first offer took 7 s to reach the recorder. */
class LateOfferTest extends ScriptedRecordingTestBase {
  private static final ClipId FIRST_CLIP = new ClipId(5, 0);

  @Test
  void promptBacklogCorrectsTheClipsTime() throws IOException {
    addOffer(13_000, 7000, FIRST_CLIP, 1000);
    addLateClip(14_000, FIRST_CLIP, 1000, 7000);
    addClockReport(15_000, 1, 5, 0, 0);
    writeSegment(20_000);

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .singleElement()
        .asString()
        .startsWith("1000-");
  }

  @Test
  void delayIsNotTakenForAClockStepAcrossARestart() throws IOException {
    addLiveVideo(1000);
    addOffer(13_000, 7000, FIRST_CLIP, 1000);
    addOffer(13_100, 0, FIRST_CLIP, 1000);
    addLateClip(14_000, FIRST_CLIP, 1000, 7000);
    writeSegment(20_000);
    startRun(40_000);
    addOffer(46_000, 0, new ClipId(5, 1), 41_000);
    addClip(47_000, new ClipId(5, 1), 41_000, 0);
    writeSegment(50_000);

    assertThat(exportRows(ExportSelection.ALL, "clock_step")).isEmpty();
    assertThat(exportRows(selectPeriod(0, 20_000), "video"))
        .containsExactly("1000-3900 30 frames, vp8");
  }

  @Test
  void liveCopyCorrectsTheClipsTimeWithoutAPromptBacklog() throws IOException {
    addLiveVideo(1000);
    addOffer(13_000, 7000, FIRST_CLIP, 1000);
    addLateClip(14_000, FIRST_CLIP, 1000, 7000);
    writeSegment(20_000);

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .containsExactly("1000-3900 30 frames, vp8");
  }

  @Test
  void datesAClipWhoseBootSentNoPromptBacklog() throws IOException {
    addOffer(7300, 1300, FIRST_CLIP, 1000);
    addLateClip(14_000, FIRST_CLIP, 1000, 1300);
    writeSegment(20_000);

    List<String> rows = exportRows(ExportSelection.ALL, "video");

    assertThat(rows).hasSize(1);
    assertThat(rows.get(0)).startsWith("1000-");
  }

  /** The receipt takes 100 ms, and every backlog {@code delayMs}. */
  private void recordUpload(long delayMs, long clockErrorMs) throws IOException {
    addOffer(26_000 + delayMs, delayMs, FIRST_CLIP, 20_000, clockErrorMs, false);
    addLateClip(40_000, FIRST_CLIP, 20_000, delayMs);
    addClockReport(
        40_100 + delayMs, 1, 5, clockErrorMs - delayMs, new Backlog.ClockReport(40_100, 0));
    writeSegment(50_000);
  }

  @ParameterizedTest
  @CsvSource({"0, 20000", "-3600000, 24000", "3600000, 24000", "-2000, 24000", "2000, 22000"})
  void sharedDelayIsAnIntervalThatEverySelectionCovers(long clockErrorMs, long startMs)
      throws IOException {
    recordUpload(4000, clockErrorMs);

    assertThat(exportRows(ExportSelection.ALL, "inexact_time"))
        .singleElement()
        .asString()
        .startsWith("19900-26900");
    assertThat(exportRows(selectPeriod(20_000, 22_900), "video"))
        .containsExactly(startMs + "-" + (startMs + 2900) + " 30 frames, vp8");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -1300, -10_000, 3_600_000})
  void promptRoundTripOverridesTheWallClock(long clockErrorMs) throws IOException {
    recordUpload(0, clockErrorMs);

    assertThat(exportRows(ExportSelection.ALL, "inexact_time")).isEmpty();
    assertThat(exportRows(ExportSelection.ALL, "video"))
        .containsExactly("20000-22900 30 frames, vp8");
  }

  @Test
  void slowClockMovesNoClipThatWasDownloadedPromptly() throws IOException {
    addOffer(26_000, 0, FIRST_CLIP, 20_000, -5000, false);
    addClip(26_500, FIRST_CLIP, 20_000, 0);
    writeSegment(30_000);

    assertThat(exportRows(ExportSelection.ALL, "video"))
        .containsExactly("20000-22900 30 frames, vp8");
  }
}
