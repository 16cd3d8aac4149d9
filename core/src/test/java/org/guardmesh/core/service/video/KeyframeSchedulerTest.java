package org.guardmesh.core.service.video;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.Test;

class KeyframeSchedulerTest {
  /** An encoder that makes one keyframe for each request, 60 ms later. */
  private static final class Encoder {
    private final TestNetwork network = new TestNetwork(1);
    private final NodeContext context = network.addGuards(1).get(0).bootLinkStack().context();
    private final ArrayDeque<Long> dueTimesMs = new ArrayDeque<>();
    private final List<Long> keyframeTimesMs = new ArrayList<>();
    private final KeyframeScheduler scheduler =
        new KeyframeScheduler(context, () -> dueTimesMs.add(getNowMs() + 60));
    private int keyframeBytes = 14_000;

    long getNowMs() {
      return network.getNowUs() / 1000;
    }

    void requestAndRun(long durationMs) {
      scheduler.request(context.getNowUs(), false);
      runForMs(durationMs);
    }

    void runForMs(long durationMs) {
      for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
        network.runForMs(10);
        if (!dueTimesMs.isEmpty() && dueTimesMs.peek() <= getNowMs()) {
          keyframeTimesMs.add(dueTimesMs.remove());
          scheduler.onKeyframe(keyframeBytes, context.getNowUs());
        }
      }
    }
  }

  @Test
  void requestsDuringTheEncodersDelayShareOneKeyframe() {
    Encoder encoder = new Encoder();
    encoder.requestAndRun(20);
    encoder.requestAndRun(20);
    encoder.requestAndRun(3_000);

    assertThat(encoder.keyframeTimesMs).containsExactly(60L);
  }

  @Test
  void deferredKeyframesOfALaterFeedFollowThoseOfTheBestFeed() {
    Encoder best = new Encoder();
    Encoder later = new Encoder();

    for (int count = 0; count < 50; count++) {
      best.scheduler.requestDeferred(best.context.getNowUs(), 0);
      later.scheduler.requestDeferred(later.context.getNowUs(), 1);
      best.runForMs(100);
      later.runForMs(100);
    }

    assertThat(best.keyframeTimesMs).startsWith(60L).hasSize(5);
    assertThat(later.keyframeTimesMs).hasSize(2);
    assertThat(later.keyframeTimesMs.get(0)).isBetween(400L, 1_500L);
  }

  @Test
  void promptRequestOvertakesADeferredOne() {
    Encoder encoder = new Encoder();

    encoder.scheduler.requestDeferred(encoder.context.getNowUs(), 1);
    encoder.requestAndRun(3_000);

    assertThat(encoder.keyframeTimesMs).containsExactly(60L);
  }

  @Test
  void largeKeyframeDelaysTheNextOne() {
    Encoder encoder = new Encoder();
    encoder.keyframeBytes = 139_000;
    encoder.requestAndRun(100);
    encoder.requestAndRun(2_000);

    assertThat(encoder.keyframeTimesMs.get(1)).isBetween(900L, 1_100L);
  }

  @Property(tries = 30, seed = "1")
  void everyRequestIsAnsweredAndTheRateIsBounded(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    Encoder encoder = new Encoder();
    int maxGapMs = random.nextInt(20, 2_000);
    List<Long> requestTimesMs = new ArrayList<>();
    while (encoder.getNowMs() < 20_000) {
      requestTimesMs.add(encoder.getNowMs());
      encoder.requestAndRun(random.nextInt(10, maxGapMs));
    }
    encoder.requestAndRun(1_200);

    assertThat(encoder.keyframeTimesMs)
        .hasSizeLessThanOrEqualTo(3 + (int) (encoder.getNowMs() / 1000));
    assertThat(requestTimesMs)
        .allMatch(
            requestMs ->
                encoder.keyframeTimesMs.stream()
                    .anyMatch(timeMs -> timeMs >= requestMs && timeMs <= requestMs + 1_100));
  }
}
