package org.guardmesh.node.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.guardmesh.testing.KnownIssues;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A 1.2 Mbps feed with a 300 kbps base layer, and speech, on a modelled FIFO link for 20 s. */
final class LinkDelayTest {
  private record Ping(long sentUs, long answeredUs) {}

  private static final int ALERT_BYTES = 600;

  private final LinkDelay linkDelay = new LinkDelay();
  private long roundTripUs;
  private int baseFrameCount;
  private int enhancementFrameCount;
  private int lateVoiceFrameCount;
  private long maxVoiceDelayUs;

  @Test
  void shedsNothingOnAFastLink() {
    runLink(5000, true);

    assertThat(baseFrameCount + enhancementFrameCount).isEqualTo(625);
  }

  @Test
  void shedsNothingForASteadyRoundTrip() {
    roundTripUs = 300_000;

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

  @ParameterizedTest
  @ValueSource(ints = {1, 10, 30})
  void deliversTenThousandAlertsInFiveSecondsDuringSpeechOnAFastLink(int roundTripMs) {
    assertThat(runBacklog(100_000, roundTripMs, 0, 5_000_000)).isGreaterThan(10_000);
    assertThat(lateVoiceFrameCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 120, 200})
  void roundTripOfAnIdleLinkIsNoBacklog(int roundTripMs) {
    assertThat(runBacklog(100_000, roundTripMs, Long.MAX_VALUE, 5_000_000)).isGreaterThan(7500);
  }

  @Test
  void deliversFiveThousandAlertsInFiveSecondsDuringSpeechAtALongRoundTrip() {
    assertThat(runBacklog(100_000, 200, 0, 5_000_000)).isGreaterThan(5000);
  }

  @Test
  void deliversTenThousandAlertsInFiveSecondsDuringSpeechAtALongRoundTrip() {
    int alertCount = runBacklog(100_000, 200, 0, 5_000_000);

    KnownIssues.expectFailure("gateway-6", () -> assertThat(alertCount).isGreaterThan(10_000));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2000, 3000, 5000, 10_000})
  void keepsABacklogFromDelayingSpeechOnASlowLinkWithALongRoundTrip(int rateKbps) {
    runBacklog(rateKbps, 200, 0, 20_000_000);

    // With 100 ms on the path, this leaves 150 ms of a frame's 400 ms for the mesh.
    assertThat(maxVoiceDelayUs).isLessThan(150_000);
  }

  @Test
  void sendsAtMostEightFullBatchesAfterSpeechHasEnlargedTheWindow() {
    runBacklog(100_000, 200, 0, 5_000_000);

    int entryCount = 0;
    for (int size; (size = linkDelay.getAlertBatchSize(50, 20_000_000)) > 0; entryCount += size) {
      linkDelay.startBacklogPing(20_000_000);
    }

    assertThat(entryCount).isEqualTo(400);
  }

  @Test
  void slowFirstPingsOfAStartingPageAllowNoSecondBatch() {
    for (long nowUs = 0; nowUs < 900_000; nowUs += 300_000) {
      linkDelay.startIdleBatchPing(nowUs);
      linkDelay.startBacklogPing(nowUs);
      linkDelay.onPong(nowUs - 1, nowUs + 200_000);
      linkDelay.onPong(nowUs, nowUs + 300_000);
    }

    linkDelay.startBacklogPing(900_000);

    assertThat(linkDelay.getAlertBatchSize(50, 900_000)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 400, 800, 2000, 10_000})
  void keepsABacklogFromDelayingSpeechThatStartsLater(int rateKbps) {
    int alertCount = runBacklog(rateKbps, 5, 10_000_000, 20_000_000);

    assertThat(8L * ALERT_BYTES * alertCount).isGreaterThan(10_000L * rateKbps);
    // The batch that is in the link when the speech starts takes up to 0.8 s.
    assertThat(lateVoiceFrameCount).isLessThan(30);
  }

  /** Returns how many alerts of an endless backlog were acknowledged by {@code endUs}. */
  private int runBacklog(long rateKbps, long roundTripMs, long speechStartUs, long endUs) {
    ArrayDeque<Ping> pings = new ArrayDeque<>();
    ArrayDeque<Integer> batchSizes = new ArrayDeque<>();
    long idleUs = 0;
    int alertCount = 0;
    for (long nowUs = 0; nowUs < endUs; nowUs += 1000) {
      while (!pings.isEmpty() && pings.getFirst().answeredUs() <= nowUs) {
        linkDelay.onPong(pings.remove().sentUs(), nowUs);
        alertCount += batchSizes.remove();
      }
      if (nowUs >= speechStartUs && nowUs % 20_000 == 0) {
        linkDelay.onVoiceSent(nowUs);
        idleUs = Math.max(idleUs, nowUs) + 8000 * 120 / rateKbps;
        maxVoiceDelayUs = Math.max(maxVoiceDelayUs, idleUs - nowUs);
        lateVoiceFrameCount += idleUs - nowUs > 300_000 ? 1 : 0;
      }
      int batchSize = linkDelay.getAlertBatchSize(50, nowUs);
      if (batchSize > 0) {
        if (linkDelay.startIdleBatchPing(nowUs)) {
          pings.add(new Ping(nowUs - 1, Math.max(idleUs, nowUs) + 1000 * roundTripMs));
          batchSizes.add(0);
        }
        idleUs = Math.max(idleUs, nowUs) + 8000L * ALERT_BYTES * batchSize / rateKbps;
        linkDelay.startBacklogPing(nowUs);
        pings.add(new Ping(nowUs, idleUs + 1000 * roundTripMs));
        batchSizes.add(batchSize);
      }
    }
    return alertCount;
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
        if (linkDelay.startIdlePingIfDue(nowUs)) {
          pings.add(new Ping(nowUs - 1, idleUs + roundTripUs));
        }
        idleUs += 5000 * 8000L / rateKbps;
        if (linkDelay.startPingIfDue(nowUs)) {
          pings.add(new Ping(nowUs, idleUs + roundTripUs));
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
