package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.junit.jupiter.api.Test;

/** What the event report says of an incident whose author changes to device 7. */
class SpareReportTest extends ScriptedRecordingTestBase {
  @Test
  void countsTheFreezesOfEachDeviceOfTheAuthor() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(2000);
    addLiveVideo(6000);
    addSpareVideo(10_000, 7);
    addSpareVideo(15_000, 7);
    holder = BO;
    addSpareVideo(19_000, 3);
    addSpareVideo(25_000, 3);
    writeSegment(30_000);

    assertThat(summarizeAll().incidents().get(0).frozenMs()).isEqualTo(1100 + 2100);
  }

  @Test
  void countsNoFreezeWhileAnotherDeviceOfTheAuthorHasAPicture() throws IOException {
    addEmergency(1000, 1000);
    addLiveVideo(2000);
    addSpareVideo(7000, 7);
    addLiveVideo(12_000);
    writeSegment(20_000);

    // Device 1 has no picture from 4900 to 12000, and the spare has one from 7000 to 9900.
    assertThat(summarizeAll().incidents().get(0).frozenMs()).isEqualTo(2100 + 2100);
  }

  @Test
  void routineAlertHasThePictureOfItsAuthorsSpare() throws IOException {
    addRoutineAlert(1000, 1);
    addSpareVideo(6000, 7);
    writeSegment(20_000);

    assertThat(summarizeAll().incidents().get(0).pictureAfterMs()).isEqualTo(5000);
  }

  @Test
  void routineAlertEndsAtItsAuthorsNextAlertOnASpare() throws IOException {
    addRoutineAlert(1000, 1);
    addRoutineAlert(4000, 7);
    addSpareVideo(6000, 7);
    writeSegment(20_000);

    assertThat(summarizeAll().incidents())
        .extracting(Incident::picture)
        .containsExactly(PictureState.NONE, PictureState.SHOWN);
  }
}
