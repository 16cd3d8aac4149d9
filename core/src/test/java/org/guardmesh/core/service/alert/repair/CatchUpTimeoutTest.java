package org.guardmesh.core.service.alert.repair;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CatchUpTimeoutTest {
  private final CatchUpTimeout timeout = new CatchUpTimeout();

  @Test
  void endsAfterThreeTimeoutsWithoutProgress() {
    assertThat(timeout.isActive()).isFalse();
    timeout.onProgress();
    timeout.onTimeout(0);
    timeout.onTimeout(1);
    assertThat(timeout.isActive()).isTrue();

    timeout.onTimeout(2);

    assertThat(timeout.isActive()).isFalse();
  }

  @Test
  void doublesOnceForTheLateRepliesOfOneRound() {
    timeout.onProgress();
    long initialUs = timeout.getTimeoutUs();
    timeout.onTimeout(7);

    assertThat(timeout.tryAcceptLateReply(6)).isFalse();
    assertThat(timeout.tryAcceptLateReply(7)).isTrue();
    assertThat(timeout.tryAcceptLateReply(7)).isTrue();
    timeout.onProgress();

    assertThat(timeout.getTimeoutUs()).isEqualTo(2 * initialUs);
  }
}
