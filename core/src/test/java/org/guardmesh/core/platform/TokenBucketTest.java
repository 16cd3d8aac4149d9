package org.guardmesh.core.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class TokenBucketTest {

  private final TokenBucket bucket = new TokenBucket(10, 5);

  @Test
  void shouldRefillAtItsRateUpToItsCapacity() {
    assertThat(bucket.tryTake(5, 0)).isTrue();
    assertThat(bucket.tryTake(2, 150_000)).isFalse();
    assertThat(bucket.getTokens(300_000)).isCloseTo(3, within(1e-9));
    assertThat(bucket.getTokens(60_000_000)).isEqualTo(5);
  }

  @Test
  void shouldNotChangeWhenQueried() {
    bucket.take(5, 0);
    assertThat(bucket.getTokens(60_000_000)).isEqualTo(5);
    assertThat(bucket.getTokens(100_000)).isCloseTo(1, within(1e-9));
  }

  @Test
  void shouldGoIntoDebtOnlyByBorrowing() {
    bucket.take(8, 0);
    assertThat(bucket.getDebtFreeUs()).isZero();
    bucket.borrow(3, 0);
    assertThat(bucket.getDebtFreeUs()).isBetween(300_000L, 300_001L);
  }

  @Test
  void shouldApplyANewRateFromTheTimeOfTheChange() {
    bucket.take(5, 0);
    bucket.setRate(1, 200_000);
    assertThat(bucket.getTokens(1_200_000)).isCloseTo(3, within(1e-9));
  }
}
