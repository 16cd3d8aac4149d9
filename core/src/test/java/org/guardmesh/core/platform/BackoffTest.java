package org.guardmesh.core.platform;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

final class BackoffTest {
  private final NodeContext context =
      new TestNetwork(1).addGuards(1).get(0).bootLinkStack().context();
  private final Backoff backoff = new Backoff(1000, 8000);

  @Test
  void doublesUpToTheLimitAndStartsAgainAfterAReset() {
    for (int attempt = 0; attempt < 100; attempt++) {
      long intervalUs = 1000L << Math.min(attempt, 3);
      backoff.onAttempt(context);
      assertThat(backoff.getDueUs() - context.getNowUs()).isBetween(intervalUs, intervalUs * 3 / 2);
    }
    backoff.resetAttempts();
    backoff.onAttempt(context);

    assertThat(backoff.getDueUs() - context.getNowUs()).isBetween(1000L, 1500L);
  }

  @Test
  void neverPostponesAnAttemptWhenAdvanced() {
    backoff.setDueUs(500);
    backoff.advanceTo(300);
    backoff.advanceTo(400);

    assertThat(backoff.getDueUs()).isEqualTo(300);
  }
}
