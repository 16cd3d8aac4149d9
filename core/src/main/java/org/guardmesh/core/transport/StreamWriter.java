package org.guardmesh.core.transport;

import java.util.List;
import org.guardmesh.core.airtime.AdmissionController;
import org.guardmesh.core.airtime.CongestionMeter;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.PathLimit;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.LimitReport;

/** The source's side of a stream: its announcements, its rank, its admission and its chunks. */
public final class StreamWriter {
  /** Below this load, the jam during which a stream was refused has ended. */
  private static final double IDLE_LOAD = 0.3;

  /** For this long after a jam, a forwarder whose meter lags may still stop the stream. */
  private static final long JAM_RECOVERY_US = 3_000_000;

  /** With more refused feeds in the venue, early returns would overload the channel again. */
  private static final int MAX_TRANSIENT_REFUSAL_COUNT = 2;

  private static final double CROWDED_LOAD = 0.3;

  /** Feeds with at least this allowance, which are the best three, defer no keyframe. */
  private static final double PROMPT_ALLOWANCE = 0.3;

  private final NodeContext context;
  private final Flooder flooder;
  private final RadioAirtime airtime;
  private final CommandGradient gradient;
  private final Reservations reservations;
  private final StreamTable streams;
  private final Stream stream;
  private final AdmissionController treeAdmission = new AdmissionController();
  private final AdmissionController pathAdmission = new AdmissionController();
  private final PathLimit uplinkLimit = new PathLimit();
  private final int[] nextSequences = new int[FlowRank.MAX_LAYER + 1];
  private final int[] frameCounts = new int[FlowRank.MAX_LAYER + 1];
  private FlowClass flowClass;
  private long start;
  private int version;
  private long jammedUs = Timer.DISTANT_PAST_US;

  StreamWriter(
      NodeContext context,
      Flooder flooder,
      RadioAirtime airtime,
      CommandGradient gradient,
      Reservations reservations,
      StreamTable streams,
      Stream stream,
      FlowClass flowClass,
      long start) {
    this.context = context;
    this.flooder = flooder;
    this.airtime = airtime;
    this.gradient = gradient;
    this.reservations = reservations;
    this.streams = streams;
    this.stream = stream;
    this.flowClass = flowClass;
    this.start = start;
  }

  public Stream getStream() {
    return stream;
  }

  public void setFlowClass(FlowClass newClass) {
    // A refusal says nothing about a pin or an emergency.
    if (newClass.compareTo(flowClass) < 0 && newClass != FlowClass.BASE && isRefused()) {
      releaseAdmissions();
    }
    flowClass = newClass;
  }

  /**
   * Sets the stream's position within its class, and has it admitted anew. See {@link
   * Transport#takeStart}.
   */
  public void setStart(long start) {
    this.start = start;
    releaseAdmissions();
  }

  /** Returns whether the stream has no airtime around its source, or on its path to command. */
  public boolean isRefused() {
    return pathAdmission.isRefused() || isSuspended();
  }

  /** Returns whether the stream has no airtime around its source, so that frames are discarded. */
  public boolean isSuspended() {
    return treeAdmission.isRefused();
  }

  /** Returns whether a jam during which the stream was refused has just ended. */
  public boolean hasJamEnded() {
    return context.getNowUs() - jammedUs < JAM_RECOVERY_US
        && airtime.getBaseLoad() < IDLE_LOAD
        && !isJammed();
  }

  public boolean isJammed() {
    return airtime.getMeter().isJammed();
  }

  /** Returns the value of {@link Announcement#refusal}. */
  public Announcement.Refusal getRefusal() {
    return isSuspended()
        ? Announcement.Refusal.ALL
        : pathAdmission.isRefused() ? Announcement.Refusal.COMMAND : Announcement.Refusal.NONE;
  }

  /** Admits or refuses the stream around its source and, if {@code isCommandBound}, on its path. */
  public void reserve(boolean isCommandBound) {
    long nowUs = context.getNowUs();
    if (!isCommandBound && pathAdmission.isAdmitted()) {
      pathAdmission.release();
    }
    if (treeAdmission.isAdmitted() && (pathAdmission.isAdmitted() || !isCommandBound)) {
      return;
    }
    airtime.updateIfDue();
    // A pin or an emergency takes its airtime from routine feeds, which the terminator stops.
    boolean isRoutine = flowClass.compareTo(FlowClass.BASE) >= 0;
    CongestionMeter meter = airtime.getMeter();
    double reserved =
        (isRoutine ? reservations.getCount(nowUs) * meter.getStartLoad() : 0)
            - meter.getAllowance(getRank());
    double treeHeadroom = airtime.getMeter().getHeadroom(getRank()) - reserved;
    double pathHeadroom =
        isRoutine && gradient.getBestPath() == CommandPath.MESH
            ? gradient.getPathHeadroom().getHeadroom() - reserved
            : 1;
    if (hasJamEnded()) {
      treeAdmission.endHold();
      pathAdmission.endHold();
    }
    jammedUs = isRefused() && meter.isJammed() ? nowUs : jammedUs;
    if (streams.countRefusedBefore(FlowRank.NO_CUTOFF) > MAX_TRANSIENT_REFUSAL_COUNT) {
      // The path's headroom arrives late, so all of these feeds would take the same.
      pathAdmission.requireFullHeadroom();
    }
    int waitingCount = isRefused() && !hasJamEnded() ? streams.countRefusedBefore(getRank()) : 0;

    // Nothing is gained by resuming a feed that nobody wants, or one that a jam would stop again.
    boolean staysSuspended =
        isSuspended()
            && (flowClass == FlowClass.UNREQUESTED_BASE
                || (isJammed() && streams.countFeedsBefore(getRank()) > 0));
    treeAdmission.update(staysSuspended ? -1 : treeHeadroom, waitingCount, nowUs);
    if (isCommandBound && !isSuspended()) {
      pathAdmission.update(pathHeadroom, waitingCount, nowUs);
    }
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
            getRefusal());
    stream.onAnnouncement(announcement);
    return announcement;
  }

  /**
   * Adds the chunks of one frame.
   *
   * @param isCommandBound whether command asks for the stream; the path's limit also applies
   * @param isUrgent see {@link ChunkHeader#isUrgent}
   * @param delayUs how long the frame stays off the radio
   */
  public void append(
      int layer,
      long captureUs,
      List<byte[]> chunks,
      boolean isKeyframe,
      boolean isCommandBound,
      boolean isUrgent,
      long delayUs) {
    int level = FlowRank.getFrameLevel(layer, frameCounts[layer]++);
    boolean isPushed = isCommandBound && level <= getPathLevel();
    for (int index = 0; index < chunks.size(); index++) {
      byte[] data = chunks.get(index);
      ChunkHeader header =
          new ChunkHeader(
              level,
              nextSequences[layer]++,
              data.length,
              isKeyframe,
              index + 1 < chunks.size(),
              isUrgent,
              captureUs,
              getRank());
      stream.append(header, data, isKeyframe && index == 0, isPushed, delayUs);
    }
  }

  /** Pushes a base chunk to command again. */
  public void resend(int sequence) {
    if (!isRefused()) {
      stream.resend(sequence);
    }
  }

  void onLimit(LimitReport report) {
    long nowUs = context.getNowUs();
    if (report.level() != FlowRank.REFUSED_LEVEL) {
      uplinkLimit.onReport(report.level(), nowUs);
    } else if (report.isTree()) {
      treeAdmission.terminate(nowUs);
      pathAdmission.release();
    } else {
      pathAdmission.terminate(nowUs);
    }
  }

  private int getPathLevel() {
    int level = uplinkLimit.getLevel(context.getNowUs());
    return gradient.getBestPath() == CommandPath.UPLINK || gradient.isCommand()
        ? level
        : Math.min(
            level,
            (int) Math.max(FlowRank.BASE_LEVEL, Math.round(gradient.getPathHeadroom().getLevel())));
  }

  private void releaseAdmissions() {
    treeAdmission.release();
    pathAdmission.release();
  }

  private long getRank() {
    return FlowRank.create(flowClass, start, context.getDeviceId());
  }

  /** Returns whether the channel around the source has no room for frequent keyframes. */
  public boolean isCrowded() {
    return airtime.getBaseLoad() > CROWDED_LOAD;
  }

  /** Returns how far this feed's keyframes give way to better feeds', from 0 to 1. */
  public double getDeferral() {
    return Math.max(0, 1 - airtime.getMeter().getAllowance(getRank()) / PROMPT_ALLOWANCE);
  }
}
