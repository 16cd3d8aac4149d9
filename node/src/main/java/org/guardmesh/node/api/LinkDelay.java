package org.guardmesh.node.api;

import java.util.ArrayDeque;
import org.guardmesh.core.platform.Timer;

/**
 * Sheds a remote client's video before it delays speech and alerts on the same TCP connection. The
 * kernel's and the link's queues are invisible here, so a WebSocket ping behind the video measures
 * them. A client that has never answered a ping loses nothing. A backlog of alerts is paced by
 * pings too, so that one batch at a time is in those queues.
 */
final class LinkDelay {
  private static final long PING_INTERVAL_US = 50_000;
  private static final long MAX_ENHANCEMENT_DELAY_US = 100_000;
  private static final long MAX_DELAY_DURING_SPEECH_US = 250_000;
  private static final long MAX_BASE_DELAY_US = 500_000;

  /** How long a layer stays shed after the last excessive delay, and speech counts as ongoing. */
  private static final long HOLD_US = 1_000_000;

  /** Longer, because each attempt to resume a layer that does not fit can cost a word. */
  private static final long HOLD_DURING_SPEECH_US = 10_000_000;

  private static final int MAX_PENDING_PING_COUNT = 32;

  /** About 100 ms of short alerts at 400 kbps. */
  private static final int MAX_ALERT_COUNT_DURING_SPEECH = 10;

  /** A client that ignores pings still gets its backlog. */
  private static final long BACKLOG_PING_TIMEOUT_US = 500_000;

  private final ArrayDeque<Long> pendingPingTimesUs = new ArrayDeque<>();
  private long pingSentUs = Timer.DISTANT_PAST_US;
  private long backlogPingSentUs = Timer.DISTANT_PAST_US;
  private boolean hasReceivedPong;
  private long speechEndUs = Timer.DISTANT_PAST_US;
  private long enhancementShedUs = Timer.DISTANT_PAST_US;
  private long baseShedUs = Timer.DISTANT_PAST_US;

  /** Returns whether the caller must send a ping with {@code nowUs} as its payload. */
  boolean startPingIfDue(long nowUs) {
    if (pendingPingTimesUs.size() == MAX_PENDING_PING_COUNT
        || nowUs - pingSentUs < PING_INTERVAL_US) {
      return false;
    }
    pingSentUs = nowUs;
    pendingPingTimesUs.add(nowUs);
    return true;
  }

  /** Records a ping with {@code nowUs} as its payload, behind a batch that more alerts follow. */
  void startBacklogPing(long nowUs) {
    backlogPingSentUs = nowUs;
  }

  /** Returns 0 while the previous batch of a backlog is in the link. */
  int getAlertBatchSize(int maxCount, long nowUs) {
    if (nowUs - backlogPingSentUs < BACKLOG_PING_TIMEOUT_US) {
      return 0;
    }
    return nowUs < speechEndUs ? Math.min(maxCount, MAX_ALERT_COUNT_DURING_SPEECH) : maxCount;
  }

  void onPong(long sentUs, long nowUs) {
    if (sentUs >= backlogPingSentUs) {
      backlogPingSentUs = Timer.DISTANT_PAST_US;
    }
    updateHolds(nowUs);
    pendingPingTimesUs.removeIf(timeUs -> timeUs <= sentUs);
    hasReceivedPong = true;
  }

  void onVoiceSent(long nowUs) {
    speechEndUs = nowUs + HOLD_US;
  }

  boolean canSendVideo(int layer, long nowUs) {
    updateHolds(nowUs);
    long shedUs = layer == 0 ? baseShedUs : enhancementShedUs;
    return nowUs - shedUs >= (nowUs < speechEndUs ? HOLD_DURING_SPEECH_US : HOLD_US);
  }

  private void updateHolds(long nowUs) {
    long delayUs =
        hasReceivedPong && !pendingPingTimesUs.isEmpty()
            ? nowUs - pendingPingTimesUs.getFirst()
            : 0;
    if (delayUs > MAX_ENHANCEMENT_DELAY_US) {
      enhancementShedUs = nowUs;
    }
    if (delayUs > (nowUs < speechEndUs ? MAX_DELAY_DURING_SPEECH_US : MAX_BASE_DELAY_US)) {
      baseShedUs = nowUs;
    }
  }
}
