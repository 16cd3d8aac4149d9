package org.guardmesh.core.service.alert.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

final class AdmissionTest {
  private final TestNetwork network = new TestNetwork(1);
  private final Admission admission =
      new Admission(network.addGuards(1).get(0).bootLinkStack().context());

  @Test
  void keepsTheEmergencyAllowanceFromRoutineAlerts() {
    assertThat(takeAllTokens(false)).isEqualTo(1000);
    assertThat(takeAllTokens(true)).isEqualTo(100);
    network.runForMs(10_100);

    assertThat(takeAllTokens(false)).isEqualTo(2);
    assertThat(takeAllTokens(true)).isEqualTo(5);
  }

  @Test
  void letsEmergenciesUseTheRoutineAllowance() {
    assertThat(takeAllTokens(true)).isEqualTo(1100);
    assertThat(takeAllTokens(false)).isZero();
  }

  @Test
  void remembersTheNewestRequestsAndRefusesOtherContent() throws Exception {
    ChainId chain = new ChainId(1, 1);
    for (int requestId = 1; requestId <= 8193; requestId++) {
      admission.addRequest(createDraft("help", requestId), new RecordId(chain, requestId));
    }

    assertThat(admission.findRequest(createDraft("help", 1))).isNull();
    assertThat(admission.findRequest(createDraft("help", 2))).isEqualTo(new RecordId(chain, 2));
    assertThatThrownBy(() -> admission.findRequest(createDraft("other", 2)))
        .isInstanceOf(RefusedException.class);
  }

  private static Draft createDraft(String text, long requestId) {
    return new Draft(Kind.ALERT, "", false, text, "", null, requestId);
  }

  private int takeAllTokens(boolean isEmergency) {
    for (int count = 0; ; count++) {
      try {
        admission.takeToken(isEmergency);
      } catch (RefusedException e) {
        return count;
      }
    }
  }
}
