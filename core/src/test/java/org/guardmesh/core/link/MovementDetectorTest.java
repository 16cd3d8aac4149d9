package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MovementDetectorTest {
  private static final int GOOD_COUNT = 12;

  private final MovementDetector detector = new MovementDetector(0);
  private long nowUs;

  @Test
  void shouldSettleAfterABootAndAfterMovementEnds() {
    assertThat(survey(1, 0, 0)).isTrue();
    assertThat(survey(15, 0, 0)).isFalse();
    assertThat(survey(1, 0, 0.1)).isTrue();
    assertThat(survey(15, 0, 0)).isFalse();
  }

  @Test
  void shouldLearnTheShareThatShadowingChanges() {
    assertThat(survey(100, 1, 0.1)).isFalse();
    assertThat(survey(1, 1, 0.3)).isTrue();
  }

  @Test
  void shouldDetectThatThisNodeAloneHasMoved() {
    assertThat(survey(20, 3, 0)).isFalse();
    assertThat(survey(1, 6, 0)).isTrue();
  }

  private boolean survey(int repeatCount, int changedCount, double neighborsMeanShare) {
    boolean isUnsettled = false;
    for (int count = 0; count < repeatCount; count++) {
      nowUs += 250_000;
      isUnsettled = detector.update(GOOD_COUNT, changedCount, neighborsMeanShare, nowUs);
    }
    return isUnsettled;
  }
}
