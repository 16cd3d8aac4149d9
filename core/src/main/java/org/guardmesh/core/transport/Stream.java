package org.guardmesh.core.transport;

import java.util.Objects;
import org.guardmesh.core.link.Neighbor;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.jspecify.annotations.Nullable;

/** One node's state for one camera feed or one talk spurt, as source, forwarder or overhearer. */
public final class Stream {
  /** Leaves room in the datagram for the talkgroup. */
  public static final int MAX_VOICE_CHUNK_BYTES = 1300;

  /** A time before any clock reading, from which subtraction does not overflow. */
  public static final long LONG_AGO_US = Long.MIN_VALUE / 4;

  /** An enhancement chunk that waits longer at one hop is overtaken by the next base frame. */
  static final long ENHANCEMENT_DELAY_LIMIT_US = 100_000;

  /** A keyframe starts a viewer only if there is time to fetch it and its successors. */
  private static final long KEY_LIFETIME_US = 1_150_000;

  /** Data that arrives this long after a suspension was announced cannot predate it. */
  private static final long DRAIN_US = 500_000;

  private static final long SUSPENSION_REPEAT_US = 300_000;

  /** How long a base chunk may wait at one hop once a later keyframe is there. */
  private static final long SUPERSEDED_DELAY_LIMIT_US = 100_000;

  /** Receives a stream's complete chunks, in any order. */
  public interface Consumer {
    void onChunk(Chunk chunk);

    /** Reports that no neighbor has new data, so the tree needs a fresh gradient. */
    void onStarved();
  }

  final long id;
  final boolean isVoice;
  final boolean isSource;
  final ChunkWindow window = new ChunkWindow();
  final UpstreamTable upstreams = new UpstreamTable();
  final Leases leases = new Leases();
  final SourceClock clock = new SourceClock();
  final Forwarder forwarder;
  final Subscription subscription;
  final Repairer repairer;
  final Responder responder;
  final Transmitter transmitter;
  final CommandPush push;

  private final Transport transport;

  private final int[] nextSequences = new int[VideoFrame.MAX_LAYER + 1];
  private final ArrivalClock arrivals;
  private @Nullable Consumer consumer;
  private @Nullable Announcement announcement;
  private String label = "";
  private long heardUs;
  private long announcedUs = LONG_AGO_US;

  private int knownSequence = -1;
  private int keySequence = -1;
  private long keyExpiryUs;
  private long keyKnownUs = LONG_AGO_US;
  private long heldCaptureUs;

  Stream(Transport transport, long id, boolean isSource) {
    this.transport = transport;
    this.id = id;
    this.isSource = isSource;
    isVoice = StreamId.isVoice(id);
    arrivals = new ArrivalClock(isVoice ? 60_000 : 133_000);
    heardUs = transport.getNowUs();
    forwarder = new Forwarder(this, transport);
    subscription = new Subscription(this, transport);
    repairer = new Repairer(this, transport);
    responder = new Responder(this, transport);
    transmitter = new Transmitter(this, transport);
    push = new CommandPush(this, transport);
  }

  public long getId() {
    return id;
  }

  public int getSource() {
    return StreamId.getSource(id);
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

  /** Returns when a base chunk that was newer than all before it was completed. */
  public long getProgressUs() {
    return arrivals.getProgressUs();
  }

  /** Returns when an announcement or new data last showed that the source is alive. */
  public long getAliveUs() {
    return Math.max(announcedUs, getProgressUs());
  }

  /** Returns when this node learned of the keyframe {@link #getKeySequence}. */
  public long getKeyKnownUs() {
    return keyKnownUs;
  }

  /** Returns the announced state, unless data shows that a later announcement was lost. */
  public Announcement.State getState() {
    if (announcement == null) {
      return Announcement.State.LIVE;
    }
    Announcement.State state = announcement.state();
    boolean isOutdated =
        state == Announcement.State.PENDING
            ? knownSequence >= 0
            : state == Announcement.State.SUSPENDED && getProgressUs() > announcedUs + DRAIN_US;
    return isOutdated ? Announcement.State.LIVE : state;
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

  /** Returns the base chunk from which a new consumer can start, or -1. */
  public int getStartSequence(long nowUs) {
    if (isVoice) {
      return Math.max(0, knownSequence - 3);
    }
    return nowUs < keyExpiryUs ? keySequence : -1;
  }

  /** Returns an estimate of the hops from the source, which errs high. */
  public int estimateHopCount() {
    return Math.min(
        Flooder.UNLIMITED_HOPS,
        subscription.getCost(transport.getNowUs()) / Neighbor.UNIT_COST + 1);
  }

  /** Returns the base layer's queueing delay, divided by 100 ms plus its least delay. */
  public double getCongestion(long nowUs) {
    return arrivals.getCongestion(nowUs);
  }

  /** Returns how much later the next base chunk is than the usual jitter explains. */
  public long getOverdueUs(long nowUs) {
    return arrivals.getOverdueUs(nowUs);
  }

  /** Returns how much later than at best the base layer usually arrives. */
  public long getJitterUs() {
    return arrivals.getJitterUs();
  }

  /** Returns whether hosts are so slow that a hop costs far more time than airtime. */
  public boolean isLatencyBound() {
    return transport.channel.isLatencyBound();
  }

  /** Returns whether any neighbor subscribes to this node. */
  public boolean hasChildren(long nowUs) {
    return leases.getLayer(nowUs) >= 0;
  }

  /** Returns whether this node has transmitted data of the stream in the last second. */
  public boolean isForwarding() {
    return transport.getNowUs() - transmitter.getSentUs() < 1_000_000;
  }

  /** Returns a chunk if it is complete and not past its deadline. */
  public @Nullable Chunk findComplete(int layer, int sequence) {
    Chunk chunk = window.find(layer, sequence);
    return chunk != null && chunk.isComplete() && chunk.expiryUs >= transport.getNowUs()
        ? chunk
        : null;
  }

  /** Subscribes the local consumer, replacing any other. */
  public void subscribe(Consumer newConsumer) {
    boolean wasActive = isActive(transport.getNowUs());
    consumer = newConsumer;
    if (!isSource) {
      repairer.require(-1, wasActive);
      subscription.refresh(isVoice ? getJoinSpreadUs() : 1_000);
    }
  }

  public void unsubscribe() {
    consumer = null;
  }

  /** Floods the stream's state from its source. */
  public void announce(Announcement.State state, int rank) {
    announce(state, rank, Flooder.UNLIMITED_HOPS);
  }

  /** Floods the stream's state for {@code hopLimit} hops. */
  public void announce(Announcement.State state, int rank, int hopLimit) {
    long nowUs = transport.getNowUs();
    int version = announcement == null ? 0 : announcement.version() + 1;
    announcement =
        new Announcement(
            id,
            version,
            state,
            label,
            rank,
            knownSequence < 0 || (keySequence == 0 && nowUs < keyExpiryUs));
    announcedUs = nowUs;
    heardUs = nowUs;
    transport.flooder.flood(TrafficClass.SIGNAL, announcement, hopLimit);
  }

  /**
   * Adds a chunk at the source.
   *
   * @param startsKeyframe whether a new consumer can start from this chunk
   * @param hasMore whether the next chunk of the layer follows at once
   */
  public void append(
      int layer,
      long captureUs,
      byte[] data,
      boolean startsKeyframe,
      boolean hasMore,
      boolean isCommandBound) {
    long nowUs = transport.getNowUs();
    int sequence = nextSequences[layer]++;
    Chunk chunk =
        Objects.requireNonNull(window.findOrAdd(layer, sequence, nowUs, captureUs + getMaxAgeUs()));
    chunk.setData(
        new ChunkHeader(layer, sequence, data.length, hasMore, captureUs), captureUs, data);
    heardUs = nowUs;

    if (startsKeyframe) {
      keySequence = sequence;
      keyExpiryUs = captureUs + KEY_LIFETIME_US;
    }
    if (!isVoice && captureUs != heldCaptureUs) {
      heldCaptureUs = captureUs;
      transmitter.holdUntil(nowUs + transport.channel.drawSourceDelayUs(nowUs));
    }
    if (isCommandBound) {
      push.start(chunk, nowUs);
    }
    onComplete(chunk, nowUs);
  }

  /** Pushes a base chunk to command again, and the next, which has probably met the same break. */
  public void resend(int sequence) {
    for (int offset = 0; offset < 2; offset++) {
      Chunk chunk = findComplete(0, sequence + offset);
      if (chunk != null && !isSuperseded(chunk.sequence)) {
        push.restart(chunk, transport.getNowUs());
      }
    }
  }

  /** Adopts {@code copy} and returns true if it is newer than the current announcement. */
  boolean mergeAnnouncement(Announcement copy, long nowUs) {
    heardUs = nowUs;
    boolean isNew = announcement == null || copy.version() > announcement.version();
    if (isNew) {
      announcement = copy;
      announcedUs = nowUs;
      label = copy.label();
    }
    return isNew;
  }

  /** Learns from a neighbor's advert which chunks and which keyframe exist. */
  void mergeAdvert(Advert advert, long nowUs) {
    heardUs = nowUs;
    knownSequence = Math.max(knownSequence, advert.newestSequence());
    if (advert.keySequence() > keySequence) {
      keySequence = advert.keySequence();
      keyKnownUs = nowUs;
      keyExpiryUs = nowUs + advert.keyLifetimeUs();
    }
  }

  Upstream findOrAddUpstream(Neighbor neighbor, long nowUs) {
    return upstreams.findOrAdd(neighbor, subscription.getParent(), nowUs);
  }

  @Nullable Chunk findOrAddChunk(int layer, int sequence, long nowUs) {
    return isSource
        ? window.find(layer, sequence)
        : window.findOrAdd(layer, sequence, nowUs, nowUs + getMaxAgeUs() * 3 / 4);
  }

  Advert createAdvert(Outlet outlet, long nowUs) {
    Upstream parent = subscription.getParent();
    boolean hasKey = nowUs < keyExpiryUs;
    return new Advert(
        id,
        subscription.getCost(nowUs),
        parent == null ? 0 : parent.neighbor.getId(),
        leases.getAdvertisedLayer(outlet, nowUs),
        window.getNewestSequence(),
        window.getHeldMask(),
        hasKey ? keySequence : -1,
        hasKey ? keyExpiryUs - nowUs : 0);
  }

  /** Tells viewers that still ask for a suspended feed to stop. */
  void repeatSuspension(long nowUs) {
    if (isSource
        && getState() == Announcement.State.SUSPENDED
        && nowUs - announcedUs > SUSPENSION_REPEAT_US) {
      announce(Announcement.State.SUSPENDED, 0);
    }
  }

  long getHeardUs() {
    return heardUs;
  }

  boolean hasConsumer() {
    return consumer != null;
  }

  boolean isActive(long nowUs) {
    return consumer != null || hasChildren(nowUs);
  }

  boolean isFlowing() {
    Announcement.State state = getState();
    return state == Announcement.State.LIVE || state == Announcement.State.PENDING;
  }

  /**
   * Returns whether a keyframe that has started to arrive makes base chunk {@code sequence}
   * useless.
   */
  boolean isSuperseded(int sequence) {
    return sequence < keySequence && findComplete(0, keySequence) != null;
  }

  /** Returns whether a base chunk has waited so long that it only delays a later keyframe. */
  boolean isAbandoned(Chunk chunk, long nowUs) {
    return chunk.layer == 0
        && nowUs - chunk.discoveredUs > SUPERSEDED_DELAY_LIMIT_US
        && isSuperseded(chunk.sequence);
  }

  int getMaxLayer() {
    return isVoice ? 0 : VideoFrame.MAX_LAYER;
  }

  /** Returns the time over which joins are spread when many nodes learn of the stream at once. */
  long getJoinSpreadUs() {
    return isVoice ? 30_000 : 8_000;
  }

  TrafficClass getTrafficClass(Chunk chunk) {
    if (isVoice) {
      return TrafficClass.VOICE;
    }
    if (chunk.layer > 0) {
      return TrafficClass.ENHANCEMENT_VIDEO;
    }
    return TrafficClass.BASE_VIDEO;
  }

  /** Returns how long after the last base chunk the next one counts as overdue. */
  long getStarvationTimeoutUs() {
    return arrivals.getExpectedGapUs()
        + transport.channel.getAnswerTimeoutUs(isVoice ? 45_000 : 60_000)
        + transport.channel.drawUs(20_000);
  }

  /** Returns how long a responsive parent gets to supply a chunk that it does not yet hold. */
  long getParentGraceUs() {
    return transport.channel.getAnswerTimeoutUs(isVoice ? 30_000 : 50_000);
  }

  void reportStarvation() {
    if (consumer != null) {
      consumer.onStarved();
    }
  }

  /** Returns the age at which a chunk expires. A voice chunk is dated by its first frame. */
  long getMaxAgeUs() {
    return isVoice ? VoiceFrame.MAX_AGE_US + 40_000 : VideoFrame.MAX_AGE_US;
  }

  /** Passes a chunk that is now complete to command, to the children and to the consumer. */
  void onComplete(Chunk chunk, long nowUs) {
    if (chunk.layer == 0) {
      onBaseComplete(chunk, nowUs);
    }
    repairer.onComplete(chunk);
    push.onComplete(chunk, nowUs);
    forwarder.onComplete(chunk, nowUs);
    if (consumer != null) {
      consumer.onChunk(chunk);
    }
  }

  private void onBaseComplete(Chunk chunk, long nowUs) {
    int previousSequence = window.getNewestSequence();
    window.markBaseComplete(chunk.sequence);
    knownSequence = Math.max(knownSequence, chunk.sequence);
    arrivals.onChunk(chunk, chunk.sequence - previousSequence, nowUs);
    if (chunk.sequence > previousSequence) {
      subscription.onProgress(nowUs);
    }
  }
}
