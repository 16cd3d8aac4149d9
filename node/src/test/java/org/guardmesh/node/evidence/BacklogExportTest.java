package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.junit.jupiter.api.Test;

/** What an export concludes from a backlog's boot, dropped clips and speech flag. */
class BacklogExportTest extends ScriptedRecordingTestBase {
  /** Two clips of boot 5, which boot 6 dates an hour late. */
  private static final List<Backlog.Range> RANGES =
      List.of(createRange(90_000, new ClipId(5, 0), 2, 3_602_000));

  private void writeIncident(int device, List<Backlog.Range> pending, List<Backlog.Range> dropped)
      throws IOException {
    addEmergency(1000, 1000);
    addResolution(9000, 9000);
    addBacklog(
        90_000, device, new Backlog(ORIGIN_MS, false, pending, null, 6, dropped, false, null));
    writeSegment(91_000);
  }

  @Test
  void pendingClipsOfAnEarlierBootMayBeOfAnyEarlierTime() throws IOException {
    writeIncident(1, RANGES, List.of());

    assertThat(exportRows(INCIDENT, "pending"))
        .containsExactly("0-90000 2 clips are still on the device");
  }

  @Test
  void bootThatWasEvictedWholeIsAGap() throws IOException {
    writeIncident(1, List.of(), RANGES);

    assertThat(exportRows(INCIDENT, "gap"))
        .anyMatch(row -> row.startsWith("0-90000 2 clips were not uploaded"));
  }

  @Test
  void bystandersClipsWithoutEmergencySpeechAreNotPending() throws IOException {
    writeIncident(3, RANGES, List.of());

    assertThat(exportRows(INCIDENT, "pending")).isEmpty();
  }
}
