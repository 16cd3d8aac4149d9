package org.guardmesh.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.guardmesh.core.platform.Timer;
import org.junit.jupiter.api.Test;

class TimerSlackTest {
  private final TimerSlack slack = new TimerSlack();

  @Test
  void distantDeadlineIsRoundedUpAfterInterruptions() {
    assertThat(slack.getTimeoutUs(250_300, 0)).isEqualTo(251_000);
    assertThat(slack.getTimeoutUs(250_300, 247_000)).isEqualTo(4_000);
    assertThat(slack.getTimeoutUs(250_300, 250_200)).isEqualTo(1_000);
    assertThat(slack.getTimeoutUs(250_300, 250_300)).isZero();
  }

  @Test
  void nearDeadlineAheadOfDistantOneIsExact() {
    slack.getTimeoutUs(250_300, 0);

    assertThat(slack.getTimeoutUs(101_450, 100_000)).isEqualTo(1_450);
    assertThat(slack.getTimeoutUs(250_300, 247_000)).isEqualTo(4_000);
  }

  @Test
  void absentDeadlineDoesNotOverflow() {
    assertThat(slack.getTimeoutUs(Timer.NEVER, 0)).isEqualTo(EventLoop.MAX_TIMEOUT_US);
  }
}
