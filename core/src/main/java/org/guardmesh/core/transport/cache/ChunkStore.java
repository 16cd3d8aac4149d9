package org.guardmesh.core.transport.cache;

import java.util.Objects;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.MediaProfile;
import org.jspecify.annotations.Nullable;

/** The chunks of one stream that this node holds or knows of, and where playback can start. */
public final class ChunkStore {
  /** A keyframe starts a viewer only if there is time to fetch it and its successors. */
  private static final long KEY_LIFETIME_US = 1_150_000;

  /** How long a base chunk may wait at one hop once a later keyframe is there. */
  private static final long SUPERSEDED_DELAY_LIMIT_US = 100_000;

  private final NodeContext context;
  private final MediaProfile profile;
  private final ChunkWindow window = new ChunkWindow();
  private final ArrivalClock arrivals;
  private long playedCaptureUs = Timer.DISTANT_PAST_US;
  private int knownSequence = -1;
  private int keySequence = -1;
  private long keyExpiryUs;
  private long lastSymbolUs = Timer.DISTANT_PAST_US;
  private long keyKnownUs = Timer.DISTANT_PAST_US;

  public ChunkStore(NodeContext context, MediaProfile profile) {
    this.context = context;
    this.profile = profile;
    arrivals = new ArrivalClock(profile.chunkIntervalUs());
  }

  /** Returns a chunk if it is complete and not past its deadline. */
  public @Nullable Chunk findComplete(int layer, int sequence) {
    Chunk chunk = window.find(layer, sequence);
    return chunk != null && chunk.isComplete() && chunk.getExpiryUs() >= context.getNowUs()
        ? chunk
        : null;
  }

  public ArrivalClock getArrivals() {
    return arrivals;
  }

  /** Returns the newest base chunk that is known to exist, or -1. */
  public int getKnownSequence() {
    return knownSequence;
  }

  /** Returns the newest complete base chunk, or -1. */
  public int getNewestSequence() {
    return window.getNewestSequence();
  }

  /** Returns the first chunk of the newest keyframe that is known, usable or not, or -1. */
  public int getKeySequence() {
    return keySequence;
  }

  /** Returns when this node learned of the keyframe {@link #getKeySequence}. */
  public long getKeyKnownUs() {
    return keyKnownUs;
  }

  /** Returns the base chunk from which a new consumer can start, or -1. */
  public int getStartSequence(long nowUs) {
    if (profile.startBacklog() != MediaProfile.AT_KEYFRAME) {
      return Math.max(0, knownSequence - profile.startBacklog());
    }
    return nowUs < keyExpiryUs ? keySequence : -1;
  }

  /** Records that the local consumer has shown the frame captured at {@code captureUs}. */
  public void onFramePlayed(long captureUs) {
    playedCaptureUs = captureUs;
  }

  /** Returns whether the local consumer has already shown a frame after that of {@code chunk}. */
  public boolean isBehindPlayout(Chunk chunk) {
    return chunk.getCaptureUs() < playedCaptureUs;
  }

  public long getKeyLifetimeUs(long nowUs) {
    return Math.max(0, keyExpiryUs - nowUs);
  }

  /**
   * Returns the mask that {@link Advert#heldMask} describes, without the chunks that have expired.
   */
  public int getHeldMask() {
    int mask = window.getHeldMask();
    while (mask != 0
        && findComplete(0, getNewestSequence() - Integer.SIZE + Integer.numberOfLeadingZeros(mask))
            == null) {
      mask &= ~Integer.highestOneBit(mask);
    }
    return mask;
  }

  public @Nullable Chunk find(int layer, int sequence) {
    return window.find(layer, sequence);
  }

  /** Returns the chunk, adding it if it is new, or null if it is too old. */
  public @Nullable Chunk findOrAdd(int layer, int sequence, long nowUs) {
    return window.findOrAdd(layer, sequence, nowUs, nowUs + profile.maxAgeUs() * 3 / 4);
  }

  /** Adds a complete chunk at the stream's source. */
  public Chunk create(ChunkHeader header, byte[] data, boolean startsKeyframe, long nowUs) {
    Chunk chunk =
        Objects.requireNonNull(
            window.findOrAdd(
                header.getLayer(),
                header.sequence(),
                nowUs,
                header.sourceTimeUs() + profile.maxAgeUs()));
    chunk.setData(header, data);
    if (startsKeyframe) {
      keySequence = header.sequence();
      keyExpiryUs = header.sourceTimeUs() + KEY_LIFETIME_US;
    }
    return chunk;
  }

  /** Learns from a symbol's header which base chunks exist. */
  public void mergeHeader(ChunkHeader header, long nowUs) {
    lastSymbolUs = nowUs;
    if (header.getLayer() == 0) {
      knownSequence = Math.max(knownSequence, header.sequence() + (header.hasMore() ? 1 : 0));
    }
  }

  /** Learns from a neighbor's advert which chunks and which keyframe exist. */
  public void mergeAdvert(Advert advert, long nowUs) {
    knownSequence = Math.max(knownSequence, advert.newestSequence());
    if (advert.keySequence() > keySequence) {
      keySequence = advert.keySequence();
      keyKnownUs = nowUs;
      keyExpiryUs = nowUs + advert.keyLifetimeUs();
    }
  }

  /** Records a complete chunk, and returns whether it is a base chunk newer than all before it. */
  public boolean onComplete(Chunk chunk, long nowUs) {
    if (chunk.getLayer() > 0) {
      return false;
    }
    int distance = chunk.getSequence() - window.getNewestSequence();
    window.markBaseComplete(chunk.getSequence());
    knownSequence = Math.max(knownSequence, chunk.getSequence());
    arrivals.onChunk(chunk, distance, nowUs);
    return distance > 0;
  }

  /**
   * Returns whether a keyframe that has started to arrive makes base chunk {@code sequence}
   * useless.
   */
  public boolean isSuperseded(int sequence) {
    return sequence < keySequence && findComplete(0, keySequence) != null;
  }

  /**
   * Returns whether a chunk has expired, or has waited so long that it only delays a later
   * keyframe.
   */
  public boolean isObsolete(Chunk chunk, long nowUs) {
    return chunk.getExpiryUs() <= nowUs
        || (chunk.getLayer() == 0
            && nowUs - chunk.getDiscoveredUs() > SUPERSEDED_DELAY_LIMIT_US
            && isSuperseded(chunk.getSequence()));
  }

  public void removeExpired(long nowUs) {
    window.removeExpired(nowUs);
  }

  /** Returns when a symbol of the stream last arrived. */
  public long getLastSymbolUs() {
    return lastSymbolUs;
  }
}
