package org.guardmesh.core.transport.cache;

import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.transport.message.StreamId;
import org.jspecify.annotations.Nullable;

/** What a stream's source has said about it, corrected by what its data shows. */
public final class StreamState {
  private final long id;
  private final boolean isSource;
  private final ChunkStore store;
  private final long createdUs;
  private @Nullable Announcement announcement;
  private String label = "";
  private long announcedUs = Timer.DISTANT_PAST_US;

  public StreamState(long id, boolean isSource, ChunkStore store, long createdUs) {
    this.id = id;
    this.isSource = isSource;
    this.store = store;
    this.createdUs = createdUs;
  }

  /** Returns the talkgroup or the codec, or an empty string if it is not yet known. */
  public String getLabel() {
    return label;
  }

  public void setLabel(String label) {
    this.label = label;
  }

  public @Nullable Announcement getAnnouncement() {
    return announcement;
  }

  public long getAnnouncedUs() {
    return announcedUs;
  }

  /** Returns when an announcement or new data last showed that the source is alive. */
  public long getAliveUs() {
    return Math.max(announcedUs, store.getArrivals().getProgressUs());
  }

  /** Returns the announced phase, unless data shows that a later announcement was lost. */
  public Announcement.Phase getPhase() {
    return announcement == null
            || (announcement.phase() == Announcement.Phase.PENDING && store.getKnownSequence() >= 0)
        ? Announcement.Phase.LIVE
        : announcement.phase();
  }

  public boolean isEnded() {
    return getPhase() == Announcement.Phase.ENDED;
  }

  public long getId() {
    return id;
  }

  public boolean isSource() {
    return isSource;
  }

  public MediaProfile getProfile() {
    return StreamId.getProfile(id);
  }

  /** Returns when the stream can be forgotten, which outlasts one lost announcement. */
  public long getExpiryUs() {
    if (isSource && !isEnded()) {
      return Timer.NEVER;
    }
    long idleEndUs = Math.max(createdUs, getAliveUs()) + getProfile().idleTimeoutUs();
    return announcement == null
        ? idleEndUs
        : Math.max(idleEndUs, announcedUs + 5 * announcement.intervalUs() / 2);
  }

  /** Adopts {@code copy} and returns true if it is newer than the current announcement. */
  public boolean merge(Announcement copy, long nowUs) {
    boolean isNew = announcement == null || copy.version() > announcement.version();
    if (isNew) {
      announcement = copy;
      announcedUs = nowUs;
      label = copy.label();
    }
    return isNew;
  }
}
