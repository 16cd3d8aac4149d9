package org.guardmesh.core.transport;

import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.platform.Medium;
import org.guardmesh.core.transport.cache.ArrivalClock;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.send.Grant;
import org.guardmesh.core.transport.tree.StreamParts;

/** Detects that a talker's chunks go missing nearby. */
final class VoiceLossDetector {
  /** A single loss is repaired sooner. */
  private static final long MIN_OVERDUE_US = 130_000;

  /** A link of this cost loses voice whether or not video pauses. */
  private static final int POOR_LINK_COST = 8 * Neighbor.UNIT_COST;

  private final boolean isVoice;
  private final ChunkStore store;
  private final Grant grant;

  VoiceLossDetector(StreamParts parts) {
    isVoice = parts.state().getProfile().equals(MediaProfile.VOICE);
    store = parts.store();
    grant = parts.grant();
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
    if (!isVoice
        || sequence <= 0
        || sender.getMedium() != Medium.RADIO
        || sender.getStableCost() >= POOR_LINK_COST) {
      return;
    }
    ArrivalClock arrivals = store.getArrivals();
    long silenceUs = nowUs - arrivals.getProgressUs();
    long overdueUs =
        silenceUs + (store.getNewestSequence() - sequence) * arrivals.getExpectedGapUs();
    // After a longer silence, the talker has paused or is out of reach.
    if (overdueUs >= MIN_OVERDUE_US && silenceUs < MediaProfile.VOICE.maxAgeUs()) {
      grant.onVoiceOverdue();
    }
  }
}
