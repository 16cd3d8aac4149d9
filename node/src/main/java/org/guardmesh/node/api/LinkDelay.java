package org.guardmesh.node.api;

import java.util.ArrayDeque;
import org.guardmesh.core.platform.Timer;

/**
 * Sheds a remote client's video before it delays speech and alerts on the same TCP connection. The
 * kernel's and the link's queues are invisible here, so a WebSocket ping behind the video measures
 * them. A client that has never answered a ping loses nothing. A backlog of alerts is paced by
 * pings too, so that those queues hold one batch, or several while their pongs are prompt.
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

  /** The least round trip of the last two such windows is the path's own, and no backlog. */
  private static final long MINIMUM_WINDOW_US = 15_000_000;

  private static final int MAX_PENDING_PING_COUNT = 32;

  /** About 100 ms of short alerts at 400 kbps. */
  private static final int MAX_ALERT_COUNT_DURING_SPEECH = 10;

  /** A client that ignores pings still gets its backlog. */
  private static final long IGNORED_PING_TIMEOUT_US = 500_000;

  /** For a client that answers pings. A batch that is sent on a timeout lengthens the queue. */
  private static final long BACKLOG_PING_TIMEOUT_US = 5_000_000;

  private static final int MAX_BATCH_WINDOW = 8;
  private static final long MAX_WINDOW_GROWTH_DELAY_US = 60_000;
  private static final long MAX_BACKLOG_DELAY_US = 100_000;

  /** During speech on a long path. It holds as many entries as eight full batches. */
  private static final int MAX_LONG_PATH_BATCH_WINDOW = 40;

  /** A large window that doubled each round trip would outgrow TCP's, and speech would wait. */
  private static final double LARGE_WINDOW_INCREMENT = 0.25;

  private static final long MAX_LARGE_WINDOW_GROWTH_DELAY_US = 20_000;

  /** The first pings of a page that is starting wait behind its files and its scripts. */
  private static final int MIN_IDLE_SAMPLE_COUNT = 4;

  /** A shorter round trip can be the phone's own load, and leaves the window room to grow. */
  private static final long MIN_IDLE_ROUND_TRIP_US = 50_000;

  private static final long MAX_IDLE_ROUND_TRIP_US = 200_000;

  private final ArrayDeque<Long> pendingPingTimesUs = new ArrayDeque<>();
  private long pingSentUs = Timer.DISTANT_PAST_US;
  private final ArrayDeque<Long> pendingBatchTimesUs = new ArrayDeque<>();

  /** How many batches of a backlog may be in the link. */
  private double batchWindow = 1;

  private long idlePingSentUs = Timer.DISTANT_PAST_US;

  /** The least round trip of this connection, whose windows a standing backlog would raise. */
  private long pathRoundTripUs = MAX_IDLE_ROUND_TRIP_US;

  private long idleBatchPingUs = Timer.DISTANT_PAST_US;
  private int idleSampleCount;

  private boolean hasReceivedPong;
  private long minRoundTripUs = Long.MAX_VALUE;
  private long previousMinRoundTripUs = Long.MAX_VALUE;
  private long minimumWindowEndUs = Timer.DISTANT_PAST_US;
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

  /**
   * Returns whether the caller must send a ping ahead of its next frame, with {@code nowUs - 1} as
   * its payload, to measure the idle link.
   */
  boolean startIdlePingIfDue(long nowUs) {
    if (!pendingPingTimesUs.isEmpty() || nowUs - idlePingSentUs < MINIMUM_WINDOW_US / 2) {
      return false;
    }
    idlePingSentUs = nowUs;
    return true;
  }

  /** As {@link #startIdlePingIfDue}, ahead of each batch that no other precedes in the link. */
  boolean startIdleBatchPing(long nowUs) {
    if (!pendingBatchTimesUs.isEmpty()) {
      return false;
    }
    idleBatchPingUs = nowUs - 1;
    return true;
  }

  /** Records a ping with {@code nowUs} as its payload, behind a batch that more alerts follow. */
  void startBacklogPing(long nowUs) {
    pendingBatchTimesUs.add(nowUs);
  }

  /** Returns 0 while {@link #batchWindow} batches of a backlog are in the link. */
  int getAlertBatchSize(int maxCount, long nowUs) {
    long timeoutUs = hasReceivedPong ? BACKLOG_PING_TIMEOUT_US : IGNORED_PING_TIMEOUT_US;
    pendingBatchTimesUs.removeIf(timeUs -> nowUs - timeUs >= timeoutUs);
    batchWindow = Math.min(batchWindow, getMaxBatchWindow(nowUs));
    if (pendingBatchTimesUs.size() >= (int) batchWindow) {
      return 0;
    }
    return nowUs < speechEndUs ? Math.min(maxCount, MAX_ALERT_COUNT_DURING_SPEECH) : maxCount;
  }

  void onPong(long sentUs, long nowUs) {
    pathRoundTripUs = Math.min(pathRoundTripUs, Math.max(0, nowUs - sentUs));
    if (sentUs == idleBatchPingUs && idleSampleCount < MIN_IDLE_SAMPLE_COUNT) {
      idleSampleCount++;
    }
    // A client may answer only its latest ping, and several batches can have the same time.
    pendingBatchTimesUs.removeIf(timeUs -> timeUs < sentUs);
    if (pendingBatchTimesUs.remove(sentUs)) {
      long idleUs = isLongPath() ? pathRoundTripUs : 0;
      // TCP paces a full batch over up to half a round trip, until its own window has grown.
      long pacingUs = nowUs < speechEndUs ? 0 : idleUs / 2;
      updateBatchWindow(nowUs - sentUs - idleUs - pacingUs, nowUs);
    }
    if (nowUs >= minimumWindowEndUs) {
      minimumWindowEndUs = nowUs + MINIMUM_WINDOW_US;
      previousMinRoundTripUs = minRoundTripUs;
      minRoundTripUs = Long.MAX_VALUE;
    }
    minRoundTripUs = Math.min(minRoundTripUs, Math.max(0, nowUs - sentUs));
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

  private boolean isLongPath() {
    return idleSampleCount == MIN_IDLE_SAMPLE_COUNT && pathRoundTripUs >= MIN_IDLE_ROUND_TRIP_US;
  }

  private int getMaxBatchWindow(long nowUs) {
    return isLongPath() && nowUs < speechEndUs ? MAX_LONG_PATH_BATCH_WINDOW : MAX_BATCH_WINDOW;
  }

  private void updateBatchWindow(long delayUs, long nowUs) {
    boolean isLarge = batchWindow >= MAX_BATCH_WINDOW;
    if (delayUs <= (isLarge ? MAX_LARGE_WINDOW_GROWTH_DELAY_US : MAX_WINDOW_GROWTH_DELAY_US)) {
      double increment = isLarge ? LARGE_WINDOW_INCREMENT : 1;
      batchWindow = Math.min(getMaxBatchWindow(nowUs), batchWindow + increment);
    } else if (delayUs > MAX_BACKLOG_DELAY_US) {
      batchWindow = Math.max(1, Math.floor(batchWindow / 2));
    } else if (delayUs > MAX_WINDOW_GROWTH_DELAY_US && batchWindow > MAX_BATCH_WINDOW) {
      batchWindow--;
    }
  }

  private void updateHolds(long nowUs) {
    long idleRoundTripUs = Math.min(minRoundTripUs, previousMinRoundTripUs);
    long speechLimitUs =
        Math.max(MAX_ENHANCEMENT_DELAY_US, MAX_DELAY_DURING_SPEECH_US - idleRoundTripUs / 2);
    long delayUs =
        hasReceivedPong && !pendingPingTimesUs.isEmpty()
            ? nowUs - pendingPingTimesUs.getFirst() - idleRoundTripUs
            : 0;
    if (delayUs > MAX_ENHANCEMENT_DELAY_US) {
      enhancementShedUs = nowUs;
    }
    if (delayUs > (nowUs < speechEndUs ? speechLimitUs : MAX_BASE_DELAY_US)) {
      baseShedUs = nowUs;
    }
  }
}
