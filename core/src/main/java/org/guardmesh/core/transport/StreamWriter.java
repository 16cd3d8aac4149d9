package org.guardmesh.core.transport;

import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.PathLimit;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;

/** The source's side of a stream: its announcements, its rank and its chunks. */
public final class StreamWriter {
  /** A stream's own load still shows in the measurements for this long after it stops. */
  private static final long SELF_INTERFERENCE_US = 1_500_000;

  private static final int PATH_HOLD_FACTOR = 3;
  private static final long MAX_PATH_HOLD_US = 10_000_000;

  /**
   * Each return of a suspended feed costs a keyframe, whose burst can break the feeds that do fit.
   */
  private static final int TREE_HOLD_FACTOR = 7;

  private static final long MAX_TREE_HOLD_US = 24_000_000;

  /** The longest hold is this much times the square of the number of better feeds. */
  private static final long HOLD_UNIT_US = 700_000;

  private final NodeContext context;
  private final Flooder flooder;
  private final RadioAirtime airtime;
  private final StreamTable streams;
  private final Stream stream;
  private final PathLimit limit = new PathLimit(PATH_HOLD_FACTOR);
  private final PathLimit treeLimit = new PathLimit(TREE_HOLD_FACTOR);
  private final int[] nextSequences = new int[FlowRank.MAX_LAYER + 1];
  private final int[] frameCounts = new int[FlowRank.MAX_LAYER + 1];
  private FlowClass flowClass;
  private long start;
  private int version;
  private boolean wasSuspended;
  private boolean isSuspendedByJam;
  private long sentUs = Timer.DISTANT_PAST_US;

  StreamWriter(
      NodeContext context,
      Flooder flooder,
      RadioAirtime airtime,
      StreamTable streams,
      Stream stream,
      FlowClass flowClass,
      long start) {
    this.context = context;
    this.flooder = flooder;
    this.airtime = airtime;
    this.streams = streams;
    this.stream = stream;
    this.flowClass = flowClass;
    this.start = start;
  }

  public Stream getStream() {
    return stream;
  }

  public void setFlowClass(FlowClass flowClass) {
    if (flowClass.compareTo(this.flowClass) < 0) {
      // A refusal says nothing about a better class.
      limit.reset(context.getNowUs());
      if (isSuspended() && flowClass != FlowClass.BASE) {
        treeLimit.reset(context.getNowUs());
      }
    }
    this.flowClass = flowClass;
  }

  /** Sets the stream's position within its class; see {@link Transport#takeStart}. */
  public void setStart(long start) {
    this.start = start;
    treeLimit.restartProbing(context.getNowUs());
  }

  /** Returns whether a forwarder has recently reported that it has no airtime for the stream. */
  public boolean isRefused() {
    return limit.getLevel(context.getNowUs()) == FlowRank.REFUSED_LEVEL || isSuspended();
  }

  /** Returns whether the stream has no airtime around its source, so that frames are discarded. */
  public boolean isSuspended() {
    return treeLimit.getLevel(context.getNowUs()) == FlowRank.REFUSED_LEVEL;
  }

  /** Floods the stream's state for {@code hopLimit} hops. */
  public void announce(Announcement.Phase phase, int precedence, long intervalUs, int hopLimit) {
    flooder.flood(TrafficClass.SIGNAL, createAnnouncement(phase, precedence, intervalUs), hopLimit);
  }

  /** Repeats the announcement of a live stream in frames that are sent anyway, within seconds. */
  public void refreshAnnouncement(int precedence, long intervalUs) {
    flooder.floodPiggybacked(
        TrafficClass.SIGNAL, createAnnouncement(Announcement.Phase.LIVE, precedence, intervalUs));
  }

  /** Returns the stream's next announcement, and applies it at this node. */
  public Announcement createAnnouncement(
      Announcement.Phase phase, int precedence, long intervalUs) {
    ChunkStore store = stream.getChunks();
    boolean isStarting =
        store.getKnownSequence() < 0 || store.getStartSequence(context.getNowUs()) == 0;
    Announcement announcement =
        new Announcement(
            stream.getId(),
            version++,
            phase,
            stream.getState().getLabel(),
            precedence,
            isStarting,
            getRank(),
            intervalUs,
            treeLimit.getHoldUs(context.getNowUs()));
    stream.onAnnouncement(announcement);
    return announcement;
  }

  /**
   * Adds the chunks of one frame.
   *
   * @param isCommandBound whether command asks for the stream; the path's limit also applies
   * @param delayUs how long the frame stays off the radio
   */
  public void append(
      int layer,
      long captureUs,
      List<byte[]> chunks,
      boolean isKeyframe,
      boolean isCommandBound,
      long delayUs) {
    shortenSuspension(context.getNowUs());
    checkRoomToStart(context.getNowUs());
    if (wasSuspended != isSuspended()) {
      wasSuspended = isSuspended();
      repeatAnnouncement();
    }
    if (isSuspended()) {

      limit.restartProbing(context.getNowUs());
      return;
    }
    sentUs = context.getNowUs();
    int level = FlowRank.getFrameLevel(layer, frameCounts[layer]++);
    if (layer == 0 && (!isCommandBound || nextSequences[0] == 0)) {
      limit.restartProbing(context.getNowUs());
    }
    if (nextSequences[0] == 0) {
      treeLimit.restartProbing(context.getNowUs());
    }
    boolean isPushed = isCommandBound && level <= limit.getLevel(context.getNowUs());
    for (int index = 0; index < chunks.size(); index++) {
      byte[] data = chunks.get(index);
      ChunkHeader header =
          new ChunkHeader(
              level,
              nextSequences[layer]++,
              data.length,
              isKeyframe,
              index + 1 < chunks.size(),
              limit.isProbing(context.getNowUs()),
              treeLimit.isProbing(context.getNowUs()),
              captureUs,
              getRank());
      stream.append(header, data, isKeyframe && index == 0, isPushed, delayUs);
    }
  }

  /** Pushes a base chunk to command again, and the next, which has probably met the same break. */
  public void resend(int sequence) {
    if (!isRefused()) {
      stream.resend(sequence);
      stream.resend(sequence + 1);
    }
  }

  /** Retries a refused stream at once if the feed of {@code endedRank} may have had its airtime. */
  void onFeedEnded(long endedRank) {
    if (endedRank < getRank()) {
      limit.shortenHold(context.getNowUs());
      treeLimit.shortenHold(context.getNowUs());
    }
  }

  void onLimit(LimitReport report) {
    (report.isTree() ? treeLimit : limit)
        .onReport(report.level(), getMaxHoldUs(report.isTree()), context.getNowUs());
  }

  /**
   * Spare airtime at the source alone proves nothing, because the bottleneck may be elsewhere. But
   * a jam ends for everyone, and a base layer must not wait while its neighbors send enhancement.
   */
  private void shortenSuspension(long nowUs) {
    isSuspendedByJam =
        isSuspended()
            && (isSuspendedByJam || (nowUs - sentUs > SELF_INTERFERENCE_US && airtime.isJammed()));
    if (isSuspendedByJam && !airtime.isJammed() && stream.hasRoomToResume()) {
      treeLimit.reset(nowUs);
    } else if (isSuspended()
        && stream.hasSpareAirtime()
        && (isSuspendedByJam || airtime.hasAmpleEnhancement())) {
      treeLimit.shortenHold(nowUs);
    }
  }

  /**
   * Keeps a stream that is about to start or resume off the air, if its source can see that it will
   * not fit.
   */
  private void checkRoomToStart(long nowUs) {
    if (isSuspended() || !(wasSuspended || nextSequences[0] == 0)) {
      return;
    }
    boolean isFull = flowClass.compareTo(FlowClass.BASE) >= 0 && airtime.isFullBefore(getRank());
    if (isFull || (wasSuspended && !stream.hasRoomToResume())) {
      if (nowUs - sentUs < SELF_INTERFERENCE_US) {
        treeLimit.extendHold(nowUs);
      } else {
        treeLimit.onReport(FlowRank.REFUSED_LEVEL, getMaxHoldUs(true), nowUs);
      }
      wasSuspended = false;
    }
  }

  /**
   * A long hold protects the better feeds from a retry, so it is short if there are few. Under a
   * jam it protects voice. The others make way for a pinned feed.
   */
  private long getMaxHoldUs(boolean isTree) {
    if (flowClass == FlowClass.PINNED_BASE) {
      return 0;
    }
    long limitUs = isTree ? MAX_TREE_HOLD_US : MAX_PATH_HOLD_US;
    long betterCount = streams.countFeedsBefore(getRank());
    return airtime.isJammed()
        ? limitUs
        : Math.min(limitUs, betterCount * betterCount * HOLD_UNIT_US);
  }

  private void repeatAnnouncement() {
    Announcement last = stream.getState().getAnnouncement();
    if (last != null) {
      announce(last.phase(), last.precedence(), last.intervalUs(), Flooder.UNLIMITED_HOPS);
    }
  }

  private long getRank() {
    return FlowRank.create(flowClass, start, context.getDeviceId());
  }
}
