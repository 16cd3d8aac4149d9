package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Which devices that are out of contact an export or a report names. */
class SilentDeviceTest extends ScriptedRecordingTestBase {
  @Test
  void routineAlertWarnsOfADeviceThatItsAuthorMayHaveTaken() throws IOException {
    addRoutineAlert(1000, 1);
    addOutage(34_000, 7, 3000);
    writeSegment(50_000);

    assertThat(exportRows(INCIDENT, "pending")).hasSize(1);
  }

  @Test
  void warnsOfADeviceThatFellSilentDuringALongDowntime() throws IOException {
    addOutage(35_000, 6, 3000);
    writeSegment(60_000);
    startRun(900_000);
    addOutage(902_000, 6, 3000);
    addOutage(902_000, 7, 58_000);
    addEmergency(800_000, 903_000);
    writeSegment(910_000);

    assertThat(exportRows(selectPeriod(770_000, 910_000), "pending"))
        .singleElement()
        .asString()
        .contains("out of contact since");
  }

  @Test
  void omitsTheRecorderThatMissedItsOwnReports() throws IOException {
    addEmergency(1000, 1000);
    addOutage(34_000, 9, 3000);
    writeSegment(50_000);

    assertThat(exportRows(INCIDENT, "pending")).isEmpty();
  }

  @Test
  void reportOmitsADeviceThatNeverReported() throws IOException {
    addOutage(34_000, 7, -ORIGIN_MS);
    writeSegment(50_000);

    assertThat(summarizeAll().outages()).isEmpty();
  }
}
