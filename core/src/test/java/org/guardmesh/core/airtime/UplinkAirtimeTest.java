package org.guardmesh.core.airtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Guards that share one first-in, first-out cell. */
class UplinkAirtimeTest {
  private static final long STEP_US = 10_000;
  private static final long BASE_RANK = FlowRank.getFirst(FlowClass.BASE);
  private static final long LAYER_2_RANK = FlowRank.getFirst(FlowClass.LAYER_2);

  @Test
  void grantsFillAnOverloadedCellWithoutAStandingQueue() {
    for (int seed = 0; seed < 40; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int bytesPerSecond = random.nextInt(150_000, 400_000);
      long idleRoundTripUs = random.nextLong(40_000, 160_000);
      List<UplinkAirtime> guards =
          IntStream.range(0, random.nextInt(3, 7))
              .mapToObj(index -> new UplinkAirtime(idleRoundTripUs))
              .toList();
      guards.forEach(guard -> guard.tryGrant(BASE_RANK, 0, idleRoundTripUs, 1_000_000));
      List<Long> queuesUs = new ArrayList<>();
      long queueUs = 0;
      long grantedBytes = 0;
      for (long nowUs = 1_000_000; nowUs < 21_000_000; nowUs += STEP_US) {
        queueUs = Math.max(0, queueUs - STEP_US);
        queuesUs.add(queueUs);
        for (UplinkAirtime guard : guards) {
          int byteCount = random.nextInt(1_000, 3_000);
          if (guard.tryGrant(BASE_RANK, byteCount, idleRoundTripUs + queueUs, nowUs)) {
            grantedBytes += byteCount;
            queueUs += 1_000_000L * byteCount / bytesPerSecond;
          }
        }
      }

      Collections.sort(queuesUs);
      assertThat(grantedBytes / 20.0 / bytesPerSecond).as("seed %d", seed).isBetween(0.7, 1.02);
      assertThat(queuesUs.get(queuesUs.size() / 2)).as("seed %d", seed).isLessThan(150_000);
    }
  }

  @Test
  void enhancementYieldsToTheBaseLayersOfOtherGuards() {
    long idleRoundTripUs = 150_000;
    List<UplinkAirtime> guards =
        IntStream.range(0, 12).mapToObj(index -> new UplinkAirtime(idleRoundTripUs)).toList();
    long queueUs = 0;
    int baseCount = 0;
    int grantedBaseCount = 0;
    for (long nowUs = 0; nowUs < 20_000_000; nowUs += STEP_US) {
      queueUs = Math.max(0, queueUs - STEP_US);
      long roundTripUs = idleRoundTripUs + queueUs;
      for (int index = 0; index < guards.size(); index++) {
        // Eight base layers of 25 kB/s fill 80% of the cell's 250 kB/s.
        boolean isBase = index < 8;
        int byteCount = isBase ? 250 : 1_000;
        boolean isGranted =
            guards
                .get(index)
                .tryGrant(isBase ? BASE_RANK : LAYER_2_RANK, byteCount, roundTripUs, nowUs);
        queueUs += isGranted ? 4L * byteCount : 0;
        baseCount += isBase ? 1 : 0;
        grantedBaseCount += isBase && isGranted ? 1 : 0;
      }
    }

    assertThat((double) grantedBaseCount / baseCount).isGreaterThan(0.99);
    assertThat(queueUs).isLessThan(80_000);
  }

  @Test
  void noRankIsGrantedWhileAHigherOneIsRefused() {
    SplittableRandom random = new SplittableRandom(1);
    UplinkAirtime airtime = new UplinkAirtime(50_000);
    int refusalCount = 0;
    for (long nowUs = 0; nowUs < 60_000_000; nowUs += random.nextLong(400_000)) {
      long roundTripUs = random.nextLong(50_000, 120_000);
      boolean wasRefused = false;
      for (FlowClass flowClass : FlowClass.values()) {
        boolean isGranted =
            airtime.tryGrant(
                FlowRank.getFirst(flowClass), random.nextInt(1_500), roundTripUs, nowUs);
        assertThat(isGranted && wasRefused).as("%s at %d us", flowClass, nowUs).isFalse();
        wasRefused |= !isGranted;
      }
      refusalCount += wasRefused ? 1 : 0;
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void chokedPathStartsWithRoomForVoiceButNotForAFeed() {
    UplinkAirtime airtime = new UplinkAirtime(800_000);

    assertThat(airtime.tryGrant(BASE_RANK, 5_000, 800_000, 0)).isTrue();
    assertThat(airtime.tryGrant(BASE_RANK, 5_000, 800_000, 133_000)).isFalse();
    assertThat(airtime.tryGrant(LAYER_2_RANK, 100, 800_000, 133_000)).isFalse();
    assertThat(airtime.tryGrant(FlowRank.getFirst(FlowClass.VOICE), 300, 800_000, 133_000))
        .isTrue();
  }

  @Test
  void enhancementRisesToFillAnUplinkWithoutAQueue() {
    UplinkAirtime airtime = new UplinkAirtime(50_000);
    List<Boolean> grants = new ArrayList<>();

    for (long nowUs = 0; nowUs < 10_000_000; nowUs += STEP_US) {
      grants.add(airtime.tryGrant(LAYER_2_RANK, 1_000, 50_000, nowUs));
    }

    assertThat(grants.subList(0, 20)).contains(true, false);
    assertThat(grants.subList(900, 1_000)).containsOnly(true);
  }
}
