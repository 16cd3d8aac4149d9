package org.guardmesh.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CollisionMeterTest {
  private static final long SILENCE_US = 100_000;

  private final CollisionMeter meter = new CollisionMeter();
  private long nowUs;

  @Test
  void detectsASustainedLossOfMostFramesAndItsEnd() {
    receiveFrames(200, 1000, 5, SILENCE_US, 1);
    assertThat(meter.isCollapsed(nowUs)).isTrue();
    receiveFrames(200, 1500, 0, SILENCE_US, 1);
    assertThat(meter.isCollapsed(nowUs)).isFalse();
  }

  @Test
  void ignoresTheLossOfAFadingChannel() {
    receiveFrames(1000, 2000, 1, SILENCE_US, 1);
    assertThat(meter.isCollapsed(nowUs)).isFalse();
  }

  @Test
  void ignoresTheGapsAfterAnOutage() {
    receiveFrames(200, 1000, 20, 10_000_000, 1);
    assertThat(meter.isCollapsed(nowUs)).isFalse();
  }

  @Test
  void needsFewerLostFramesOnASlowChannel() {
    receiveFrames(20, 1000, 5, SILENCE_US, 1);
    assertThat(meter.isCollapsed(nowUs)).isFalse();
    receiveFrames(20, 1000, 5, SILENCE_US, 8);
    assertThat(meter.isCollapsed(nowUs)).isTrue();
  }

  private void receiveFrames(
      int framesPerSecond, int durationMs, int gapCount, long silenceUs, double slowdown) {
    for (int index = 0; index < framesPerSecond * durationMs / 1000; index++) {
      nowUs += 1_000_000 / framesPerSecond;
      meter.onFrame(gapCount, silenceUs, slowdown, nowUs);
    }
  }
}
