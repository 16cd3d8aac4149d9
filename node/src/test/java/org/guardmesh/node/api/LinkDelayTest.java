package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.api.Test;

/** A 1.2 Mbps feed with a 300 kbps base layer, and speech, on a modelled FIFO link for 20 s. */
final class LinkDelayTest {
  private record Ping(long sentUs, long answeredUs) {}

  private final LinkDelay linkDelay = new LinkDelay();
  private int baseFrameCount;
  private int enhancementFrameCount;
  private int lateVoiceFrameCount;

  @Test
  void shedsNothingOnAFastLink() {
    runLink(5000, true);

    assertThat(baseFrameCount + enhancementFrameCount).isEqualTo(625);
  }

  @Test
  void shedsOnlyEnhancementWhereTheBaseLayerFits() {
    runLink(800, true);

    assertThat(baseFrameCount).isEqualTo(157);
    assertThat(enhancementFrameCount).isBetween(1, 40);
    assertThat(lateVoiceFrameCount).isZero();
  }

  @Test
  void shedsBaseVideoBeforeSpeech() {
    runLink(250, true);

    assertThat(baseFrameCount).isBetween(1, 20);
    assertThat(lateVoiceFrameCount).isLessThan(100);
  }

  @Test
  void shedsNothingForAClientThatIgnoresPings() {
    runLink(5000, false);

    assertThat(baseFrameCount + enhancementFrameCount).isEqualTo(625);
  }

  @Test
  void sendsOneBatchOfABacklogAtATimeAndASmallOneDuringSpeech() {
    linkDelay.startBacklogPing(1000);
    linkDelay.onPong(999, 2000);
    assertThat(linkDelay.getAlertBatchSize(50, 2000)).isZero();

    linkDelay.onPong(1000, 3000);
    assertThat(linkDelay.getAlertBatchSize(50, 3000)).isEqualTo(50);

    linkDelay.onVoiceSent(4000);
    assertThat(linkDelay.getAlertBatchSize(50, 4000)).isEqualTo(10);
  }

  @Test
  void continuesTheBacklogOfAClientThatIgnoresPings() {
    linkDelay.startBacklogPing(0);

    assertThat(linkDelay.getAlertBatchSize(50, 500_000)).isEqualTo(50);
  }

  private void runLink(long rateKbps, boolean isAnsweringPings) {
    long idleUs = 0;
    ArrayDeque<Ping> pings = new ArrayDeque<>();
    for (long nowUs = 0; nowUs < 20_000_000; nowUs += 1000) {
      idleUs = Math.max(idleUs, nowUs);
      if (isAnsweringPings && !pings.isEmpty() && nowUs >= pings.getFirst().answeredUs()) {
        linkDelay.onPong(pings.remove().sentUs(), nowUs);
      }
      int layer = nowUs % 128_000 == 0 ? 0 : 1;
      if (nowUs % 32_000 == 0 && linkDelay.canSendVideo(layer, nowUs)) {
        baseFrameCount += 1 - layer;
        enhancementFrameCount += layer;
        idleUs += 5000 * 8000L / rateKbps;
        if (linkDelay.startPingIfDue(nowUs)) {
          pings.add(new Ping(nowUs, idleUs));
        }
      }
      if (nowUs % 20_000 == 0) {
        linkDelay.onVoiceSent(nowUs);
        idleUs += 120 * 8000L / rateKbps;
        lateVoiceFrameCount += idleUs - nowUs > 300_000 ? 1 : 0;
      }
    }
  }
}
