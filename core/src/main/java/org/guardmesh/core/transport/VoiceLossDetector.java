package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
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
  private static final double MIN_UTILIZATION = 0.55;

  /** The repairs and the next chunk pass in this time. */
  private static final long PAUSE_US = 60_000;

  private final boolean isVoice;
  private final ChunkStore store;
  private final Grant grant;
  private final ChannelTiming timing;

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
      timing.pauseVideoUntil(nowUs + PAUSE_US);
    }
  }
}
