package org.guardmesh.core.transport;

import java.util.Arrays;
import java.util.List;
import org.guardmesh.core.airtime.FlowClass;
import org.guardmesh.core.airtime.FlowRank;
import org.guardmesh.core.airtime.FlowState;
import org.guardmesh.core.airtime.PathLimit;
import org.guardmesh.core.airtime.RadioAirtime;
import org.guardmesh.core.airtime.SourceAdmission;
import org.guardmesh.core.link.TrafficClass;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.routing.Flooder;
import org.guardmesh.core.routing.gradient.CommandGradient;
import org.guardmesh.core.routing.gradient.CommandPath;
import org.guardmesh.core.transport.cache.Chunk;
import org.guardmesh.core.transport.cache.ChunkStore;
import org.guardmesh.core.transport.keyframe.KeyframeForwarder;
import org.guardmesh.core.transport.message.Advert;
import org.guardmesh.core.transport.message.Announcement;
import org.guardmesh.core.transport.message.ChunkHeader;
import org.guardmesh.core.transport.message.LimitReport;
import org.guardmesh.core.transport.offload.OffloadSender;

/** The source's side of a stream: its announcements, its rank, its admission and its chunks. */
public final class StreamWriter {
  private static final double CROWDED_LOAD = 0.3;

  /** Feeds with at least this allowance, which are the best three, defer no keyframe. */
  private static final double PROMPT_ALLOWANCE = 0.38;

  /** Leaves room for the chunks of the frames that are appended before the stream is replaced. */
  private static final int SEQUENCE_LIMIT = Advert.MAX_SEQUENCE - (1 << 16);

  private final NodeContext context;
  private final Flooder flooder;
  private final RadioAirtime airtime;
  private final CommandGradient gradient;
  private final SourceAdmission admission;
  private final OffloadSender offload;
  private final Stream stream;
  private final PathLimit uplinkLimit = new PathLimit();
  private final int[] nextSequences = new int[FlowRank.MAX_LAYER + 1];
  private final int[] frameCounts = new int[FlowRank.MAX_LAYER + 1];
  private FlowClass flowClass;
  private long start;
  private int version;
  private boolean isOffloaded;

  /** Whether an offloaded chunk has also taken the mesh, to bound this clock at command. */
  private boolean hasMeshChunk;

  StreamWriter(
      NodeContext context,
      Flooder flooder,
      RadioAirtime airtime,
      CommandGradient gradient,
      SourceAdmission admission,
      OffloadSender offload,
      Stream stream,
      FlowClass flowClass,
      long start) {
    this.context = context;
    this.flooder = flooder;
    this.airtime = airtime;
    this.gradient = gradient;
    this.admission = admission;
    this.offload = offload;
    this.stream = stream;
    this.flowClass = flowClass;
    this.start = start;
  }

  public Stream getStream() {
    return stream;
  }

  public void setFlowClass(FlowClass flowClass) {
    this.flowClass = flowClass;
  }

  /**
   * Sets the stream's position within its class, and has it admitted anew. See {@link
   * Transport#takeStart}.
   */
  public void setStart(long start) {
    this.start = start;
    admission.release();
  }

  /** Returns whether neither the radio nor a cell takes the stream to command. */
  public boolean isRefused() {
    return getRefusal() != Announcement.Refusal.NONE && !isOffloaded;
  }

  /** Returns whether the stream has no way out of its source, so that frames are discarded. */
  public boolean isSuspended() {
    return isTreeRefused() && !isOffloaded;
  }

  /** Returns whether the stream has no airtime around its source. */
  public boolean isTreeRefused() {
    return getRefusal() == Announcement.Refusal.ALL;
  }

  /** Returns whether a choked cell takes the stream to command, because the radio refuses it. */
  public boolean isOffloaded() {
    return isOffloaded;
  }

  /**
   * After {@link #reserve}, asks for a cell if the radio refuses a stream that {@code
   * isCommandBound}.
   */
  public void updateOffload(boolean isCommandBound) {
    boolean isNeeded = isCommandBound && getRefusal() != Announcement.Refusal.NONE;
    if (isNeeded) {
      offload.request(getRank());
    }
    isOffloaded = isNeeded && offload.isAdmitted();
    admission.setOffloaded(isOffloaded);
  }

  OffloadSender getOffloadSender() {
    return offload;
  }

  public boolean isJammed() {
    return airtime.getMeter().isJammed();
  }

  /** Returns the value of {@link Announcement#isCutOff}. */
  public boolean isCutOff() {
    return !gradient.isCommand()
        && !gradient.hasMeshPath()
        && gradient.getCost(CommandPath.UPLINK) == CommandGradient.NO_PATH;
  }

  /** Returns the value of {@link Announcement#refusal}. */
  public Announcement.Refusal getRefusal() {
    return admission.getTreeState().isStopped()
        ? Announcement.Refusal.ALL
        : admission.getPathState().isStopped()
            ? Announcement.Refusal.COMMAND
            : Announcement.Refusal.NONE;
  }

  /** Admits or refuses the stream around its source and, if {@code isCommandBound}, on its path. */
  public void reserve(boolean isCommandBound) {
    admission.request(getRank(), isCommandBound);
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
            getRefusal(),
            admission.getTreeState().phase() == FlowState.Phase.PENDING
                || admission.getPathState().isAdmitted(),
            isCutOff());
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
      Chunk chunk = stream.addChunk(header, data, isKeyframe && index == 0);
      if (!(isOffloaded && isTreeRefused())) {
        stream.getDispatcher().onAppended(chunk, isPushed && !isOffloaded, delayUs);
      }
      if (isOffloaded && isPushed && layer == 0) {
        stream.getDispatcher().offload(chunk, offload);
        if (!isKeyframe && !hasMeshChunk) {
          // A cell adds its whole delay to the bound on a frame's age, and the mesh next to none.
          hasMeshChunk = true;
          stream.getDispatcher().resendOffloaded(header.sequence());
        }
      }
    }
  }

  /**
   * Returns whether a layer nears the last chunk sequence, so that the source must open a new
   * stream.
   */
  public boolean isExhausted() {
    return Arrays.stream(nextSequences).anyMatch(sequence -> sequence >= SEQUENCE_LIMIT);
  }

  /** Pushes the base chunks since {@code captureUs} that were appended without being pushed. */
  public void pushWithheld(long captureUs) {
    stream.getDispatcher().pushWithheld(captureUs);
  }

  /** Pushes a base chunk to command again. */
  public void resend(int sequence) {
    if (getRefusal() == Announcement.Refusal.NONE) {
      stream.resend(sequence);
    } else if (isOffloaded) {
      stream.getDispatcher().resendOffloaded(sequence);
    }
  }

  /** A relay knows only the uplink, which a talker with a mesh path can leave instead. */
  void onLimit(LimitReport report, boolean isFromRelay) {
    long nowUs = context.getNowUs();
    if (report.level() != FlowRank.REFUSED_LEVEL) {
      uplinkLimit.onReport(report.level(), nowUs);
    } else if (!(isFromRelay && FlowRank.isVoice(getRank()) && gradient.hasMeshPath())) {
      admission.onRemoteLimit(report.isTree());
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

  private long getRank() {
    return FlowRank.create(flowClass, start, context.getDeviceId());
  }

  /** Returns the size of a keyframe's chunks. Only short ones can take the anypath to command. */
  public int getKeyframeChunkBytes() {
    return ChunkHeader.MAX_KEYFRAME_SYMBOL_BYTES
        * (KeyframeForwarder.isPathLoaded(gradient)
            ? ChunkHeader.MAX_SYMBOL_COUNT
            : ChunkHeader.MAX_KEYFRAME_SYMBOL_COUNT);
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
