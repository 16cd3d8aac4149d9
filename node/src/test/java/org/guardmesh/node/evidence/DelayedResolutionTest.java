package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.export.ExportSelection;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Exports of an emergency whose resolver does not report its clock in the resolution's boot. */
class DelayedResolutionTest extends ScriptedRecordingTestBase {
  private static final String EARLY_VIDEO = "60000-62900 30 frames, vp8";
  private static final String ALL_VIDEO = "60000-602900 60 frames, vp8";

  /** The sender films at 60 s and at 600 s, while the recorder is down from 20 s to 1,000 s. */
  private void recordDowntime(long resolverClockMs, boolean isLateClipEmergency)
      throws IOException {
    addEmergency(10_000, 10_000);
    writeSegment(20_000);
    startRun(1_000_000);
    addResolution(resolverClockMs, 1_001_000);
    addOffer(1_002_000, 0, new ClipId(5, 0), 60_000, 0, true);
    addClip(1_002_500, new ClipId(5, 0), 60_000, 0);
    addOffer(1_003_000, 0, new ClipId(5, 1), 600_000, 0, isLateClipEmergency);
    addClip(1_003_500, new ClipId(5, 1), 600_000, 0);
    writeSegment(1_004_000);
  }

  /** At 25 s, the resolver's clock is slow, and alone would cut the emergency's own video. */
  @ParameterizedTest
  @ValueSource(longs = {25_000, 70_000})
  void routineFootageEndsTheIncident(long resolverClockMs) throws IOException {
    recordDowntime(resolverClockMs, false);

    assertThat(exportRows(INCIDENT, "video")).containsExactly(EARLY_VIDEO);
    assertThat(exportRows(INCIDENT, "omitted")).singleElement().asString().startsWith("600000-");
  }

  @Test
  void routineFootageEndsTheIncidentBeforeTheResolversRestart() throws IOException {
    recordDowntime(70_000, false);
    addClockReport(1_005_000, 8, ALERT_BOOT_ID + 1, 0, new Backlog.ClockReport(10_000, 0));
    writeSegment(1_006_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly(EARLY_VIDEO);
  }

  /** The resolver's clock is before the alert, within the margin, after the clip, or fast. */
  @ParameterizedTest
  @ValueSource(longs = {-3_600_000, 590_000, 700_000, 3_600_000})
  void routineFootageAloneCutsNoVideo(long resolverClockMs) throws IOException {
    recordDowntime(resolverClockMs, false);

    assertThat(exportRows(INCIDENT, "video")).containsExactly(ALL_VIDEO);
  }

  @Test
  void explicitEndIncludesTheOmittedVideo() throws IOException {
    recordDowntime(70_000, false);
    ExportSelection selection =
        new ExportSelection(Long.MIN_VALUE, ORIGIN_MS + 700_000, Set.of(), ALERT_ID);

    assertThat(exportRows(selection, "video")).containsExactly(ALL_VIDEO);
  }

  @Test
  void slowResolverClockWithoutAnOutageKeepsTheMargin() throws IOException {
    addEmergency(10_000, 10_000);
    addResolution(100_000, 300_000);
    addLiveVideo(320_000);
    writeSegment(330_000);

    assertThat(exportRows(INCIDENT, "video")).containsExactly("320000-322900 30 frames, vp8");
  }

  /**
   * A resolver whose clock is 10 minutes slow, and an emergency that is still open at 600 s, leave
   * the same recording as this resolution, which had not reached the sender.
   */
  @Test
  void omitsFootageOfASenderThatLackedTheResolution() throws IOException {
    recordDowntime(70_000, true);
    List<String> videoRows = exportRows(INCIDENT, "video");

    assertThat(videoRows).singleElement().asString().startsWith("60000-");
    KnownIssues.expectFailure("export-5", () -> assertThat(videoRows).containsExactly(EARLY_VIDEO));
  }
}
