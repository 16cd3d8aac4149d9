package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.guardmesh.core.service.footage.Backlog;
import org.guardmesh.core.service.footage.ClipId;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An incident's warning of footage on device 7, which no record of that time gives its author. */
class SpareFootageTest extends ScriptedRecordingTestBase {
  private static final String WARNING =
      "5000-11000 2 clips are still on the device; the alert's author may have held the device";

  @BeforeEach
  void raiseAndResolveEmergency() {
    addEmergency(1000, 1000);
    addResolution(2000, 2000);
  }

  @Test
  void warnsIfTheAuthorsSignInArrivesAfterTheIncident() throws IOException {
    addHolder(40_000, 7);

    assertThat(exportPendingRows()).containsExactly(WARNING);
  }

  @Test
  void warnsIfTheDeviceWasOutOfContact() throws IOException {
    addOutage(34_000, 7, 3000);

    assertThat(exportPendingRows()).containsExactly(WARNING);
  }

  @Test
  void warnsIfTheRecorderWasDown() throws IOException {
    writeSegment(4000);
    startRun(40_000);

    assertThat(exportPendingRows()).containsExactly(WARNING);
  }

  @Test
  void omitsTheFootageOfAnObservedOtherHolder() throws IOException {
    holder = BO;
    addHolder(3000, 7);

    assertThat(exportPendingRows()).isEmpty();
  }

  private List<String> exportPendingRows() throws IOException {
    List<Backlog.Range> ranges = List.of(createRange(45_000, new ClipId(5, 0), 2, 5000));
    addBacklog(
        45_000, 7, new Backlog(ORIGIN_MS + 45_000, false, ranges, null, 5, List.of(), false, null));
    writeSegment(50_000);
    return exportRows(INCIDENT, "pending");
  }
}
