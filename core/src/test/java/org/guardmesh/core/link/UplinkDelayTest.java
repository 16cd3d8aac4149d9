package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class UplinkDelayTest {
  private static final long INTERVAL_US = 30_000;

  private final UplinkDelay delay = new UplinkDelay();
  private int sequence = 0xfff0;
  private long nowUs;

  @Test
  void takesALevelDelayForThePathsOwn() {
    addSamples(10, 1, index -> 0);

    assertThat(addSamples(30, 1, index -> 90 + index % 3 * 10)).isFalse();
    assertThat(delay.getQueueingDelayUs()).isLessThanOrEqualTo(20_000);
  }

  @Test
  void reportsAGrowingDelay() {
    assertThat(addSamples(60, 1, index -> 2 * index)).isTrue();
    assertThat(delay.getQueueingDelayUs()).isEqualTo(118_000);
  }

  @Test
  void reportsALevelDelayWithLoss() {
    addSamples(10, 1, index -> 0);

    assertThat(addSamples(200, 2, index -> 120)).isTrue();
    assertThat(delay.getQueueingDelayUs()).isEqualTo(120_000);
  }

  @Test
  void acceptsAHandoverInTwoStepsOnceItOutlastsTheRefusals() {
    addSamples(2, 1, index -> 40);
    addSamples(110, 1, index -> 120);

    assertThat(delay.getQueueingDelayUs()).isZero();
    assertThat(delay.isOverloaded()).isFalse();
  }

  @Test
  void measuresFromAFasterPathAtOnce() {
    addSamples(30, 1, index -> 90);
    addSamples(2, 1, index -> 50 * index);

    assertThat(delay.getQueueingDelayUs()).isEqualTo(50_000);
  }

  /** Returns whether any of the samples showed overload. */
  private boolean addSamples(int count, int sequenceStep, IntUnaryOperator delayMsByIndex) {
    boolean wasOverloaded = false;
    for (int index = 0; index < count; index++) {
      nowUs += INTERVAL_US;
      sequence = (sequence + sequenceStep) & 0xffff;
      delay.addSample(1000L * delayMsByIndex.applyAsInt(index), sequence, nowUs);
      wasOverloaded |= delay.isOverloaded();
    }
    return wasOverloaded;
  }
}
