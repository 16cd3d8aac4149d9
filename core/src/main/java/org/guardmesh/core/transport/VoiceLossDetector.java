package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.cache.ArrivalClock;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.send.ChannelTiming;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.tree.StreamParts;

/**
 * Pauses this node's video while a talker's chunks go missing nearby on a busy channel. Voice has
 * priority at each sender, but not over hidden senders' video, and it expires before the meters
 * show an overload. See journal/row-3-video-displaces-voice.md.
 */
final class VoiceLossDetector {
  /** A single loss is repaired sooner. */
  private static final long MIN_OVERDUE_US = 130_000;

  /** On a quieter channel the cause is a poor link, and a pause is no help. */
  private static final double MIN_UTILIZATION = 0.3;

  /** The repairs and the next chunk pass in this time. */
  private static final long MIN_PAUSE_US = 60_000;

  /** A third of a video chunk's lifetime, so that one pause alone expires none. */
  private static final long MAX_PAUSE_US = 480_000;

  /** A loss this soon after a pause shows that the pause was too short. */
  private static final long RECURRENCE_US = 500_000;

  /** A link of this cost loses voice whether or not video pauses. */
  private static final int POOR_LINK_COST = 8 * Neighbor.UNIT_COST;

  /** Below both limits, the video that a pause has held drains without many collisions. */
  private static final double HIGH_UTILIZATION = 0.55;

  private static final int MANY_FEEDS_COUNT = 4;

  private final boolean isVoice;
  private final ChunkStore store;
  private final Grant grant;
  private final ChannelTiming timing;

  private long pauseUs = MIN_PAUSE_US;

  /** Losses until this time extend the pause, and do not yet show whether it helps. */
  private long stepEndUs = Timer.DISTANT_PAST_US;

  VoiceLossDetector(StreamParts parts) {
    isVoice = parts.state().getProfile().equals(MediaProfile.VOICE);
    store = parts.store();
    grant = parts.grant();
    timing = parts.timing();
  }

  /** Records a symbol that this node lacked, which shows a gap unless it is the next chunk's. */
  void onNewSymbol(Neighbor sender, int sequence, long nowUs) {
    int nextSequence = store.getNewestSequence() + 1;
    if (sequence != nextSequence) {
      onChunkMissing(sender, Math.min(sequence, nextSequence), nowUs);
    }
  }

  /** Records that a message from {@code sender} shows chunk {@code sequence} to be missing. */
  void onChunkMissing(Neighbor sender, int sequence, long nowUs) {
    if (!isVoice || sequence <= 0 || sender.getMedium() != Medium.RADIO) {
      return;
    }
    ArrivalClock arrivals = store.getArrivals();
    long silenceUs = nowUs - arrivals.getProgressUs();
    long overdueUs =
        silenceUs + (store.getNewestSequence() - sequence) * arrivals.getExpectedGapUs();
    // After a longer silence, the talker has paused or is out of reach.
    if (overdueUs >= MIN_OVERDUE_US
        && silenceUs < MediaProfile.VOICE.maxAgeUs()
        && grant.getRecentUtilization() > MIN_UTILIZATION) {
      timing.pauseVideoUntil(
          nowUs + (canLongPauseHelp(sender) ? updatePauseUs(nowUs) : MIN_PAUSE_US));
    }
  }

  /** Returns whether video may be the cause. Any other loss would renew a long pause forever. */
  private boolean canLongPauseHelp(Neighbor sender) {
    return sender.getStableCost() < POOR_LINK_COST
        && (grant.getRecentUtilization() > HIGH_UTILIZATION
            || grant.countFeeds() >= MANY_FEEDS_COUNT);
  }

  /**
   * Doubles the pause while the loss recurs, because the held video collides again after each. An
   * overdue chunk often still arrives in time, so a pinned feed gets only the shortest pause.
   */
  private long updatePauseUs(long nowUs) {
    if (nowUs >= stepEndUs) {
      boolean isRecurring = nowUs - timing.getVideoPauseEndUs() < RECURRENCE_US;
      pauseUs =
          isRecurring && !grant.isBesidePinnedFeed()
              ? Math.min(MAX_PAUSE_US, 2 * pauseUs)
              : MIN_PAUSE_US;
      stepEndUs = nowUs + pauseUs;
    }
    return pauseUs;
  }
}
