package org.guardmesh.node.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.guardmesh.core.service.footage.ClipId;
import org.guardmesh.node.evidence.export.EventSummary.Incident;
import org.guardmesh.node.evidence.export.EventSummary.PictureState;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which picture the event report gives an emergency while handhelds change holders. */
class IncidentPictureTest extends ScriptedRecordingTestBase {
  @BeforeEach
  void raiseEmergency() {
    addEmergency(1000, 1000);
  }

  @Test
  void omitsThePictureAndFootageOfTheSendersNextHolder() throws IOException {
    holder = BO;
    addLiveVideo(9000);
    addClip(13_000, new ClipId(5, 0), 9000, 0);

    assertThat(summarizeIncident().picture()).isEqualTo(PictureState.NONE);
  }

  @Test
  void keepsThePictureOfAnAuthorWhoThenHandsTheSenderOver() throws IOException {
    addLiveVideo(2000);
    holder = BO;
    addLiveVideo(5000);

    assertThat(summarizeIncident().pictureAfterMs()).isEqualTo(1000);
  }

  @Test
  void findsTheAuthorsPictureAfterThatOfTheSparesPreviousHolder() throws IOException {
    holder = BO;
    addSpareVideo(2000, 7);
    holder = ANN;
    addSpareVideo(10_000, 7);

    assertThat(summarizeIncident().pictureAfterMs()).isEqualTo(9000);
  }

  @Test
  void findsTheAuthorsPictureAfterTheNextHoldersEmergency() throws IOException {
    holder = BO;
    addSecondEmergency(5000, 5000);
    holder = ANN;
    addSpareVideo(10_000, 7);

    assertThat(summarizeIncident().pictureAfterMs()).isEqualTo(9000);
  }

  @Test
  void selectsTheEarliestPictureOfSeveralSpares() throws IOException {
    addSpareVideo(4000, 7);
    addSpareVideo(10_000, 3);

    assertThat(summarizeIncident().pictureAfterMs()).isEqualTo(3000);
  }

  private Incident summarizeIncident() throws IOException {
    writeSegment(20_000);
    return summarizeAll().incidents().get(0);
  }
}
