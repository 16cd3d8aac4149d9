package org.guardmesh.node.rtp;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.rtp.Depacketizer.Part;
import org.guardmesh.node.rtp.Depacketizer.Role;
import org.jspecify.annotations.Nullable;

/**
 * Groups a video sender's packets into pictures. The bitstream decides where a picture starts,
 * because senders get timestamps and marker bits wrong. A marker only ends a picture sooner.
 */
final class FrameAssembler implements InboundStream.Receiver {
  /** A loss costs every picture up to the next keyframe, so a longer wait than speech's pays. */
  private static final long REORDER_TIMEOUT_US = 150_000;

  /**
   * How long a marked picture waits for a further part, unless markers are known to end pictures.
   */
  private static final long MARKED_TIMEOUT_US = 100_000;

  /** How long an unmarked picture waits for a further part. */
  private static final long UNMARKED_TIMEOUT_US = 1_000_000;

  /** Video of any format has packets of this size, and metadata rarely does. */
  private static final int MIN_FRAGMENT_BYTES = 1000;

  private static final int MAX_PREFIX_BYTES = 64 * 1024;

  /** Bounds the number of parts, as the size limits would not for empty ones. */
  private static final int PART_OVERHEAD_BYTES = 16;

  /** How many picture intervals show the sender's highest frame rate. */
  private static final int MIN_INTERVAL_COUNT = 8;

  /** What the sender's marker bit ends. Its first keyframe shows that. */
  private enum MarkerScope {
    UNKNOWN,
    PART,
    PICTURE
  }

  /** A stream, by one of its packets, whose latest keyframe was not in the input's format. */
  private record ForeignStream(RtpPacket packet, VideoFormat format) {}

  private final InboundStream stream;
  private final Depacketizer depacketizer;
  private final InputMonitor monitor;
  private final FrameSequencer sequencer;
  private final ArrayDeque<Part> prefix = new ArrayDeque<>();
  private final List<Part> parts = new ArrayList<>();
  private int prefixBytes;
  private int partBytes;
  private int codedPartCount;
  private int previousCodedPartCount;
  private long captureTimeUs;
  private boolean isDamaged;
  private @Nullable ForeignStream foreignStream;
  private MarkerScope markerScope = MarkerScope.UNKNOWN;

  /** Whether a marker has followed the latest coded part. */
  private boolean isEndMarked;

  private boolean wasEndMarked;
  private boolean isLastPacketMarked;

  /** Whether packets were lost since the latest coded part. */
  private boolean isAfterLoss;

  // The timestamp of the latest picture, and the intervals between pictures.
  private int timestamp;
  private int intervalTicks;
  private int minIntervalTicks;
  private long intervalCount;

  FrameAssembler(
      Depacketizer depacketizer, InputMonitor monitor, FrameSequencer sequencer, long nowUs) {
    this.depacketizer = depacketizer;
    this.monitor = monitor;
    this.sequencer = sequencer;
    stream =
        new InboundStream(Packetizer.VIDEO_CLOCK_RATE_HZ, REORDER_TIMEOUT_US, monitor, nowUs, this);
  }

  InboundStream getStream() {
    return stream;
  }

  @Override
  public FormatMatch matchFormat(RtpPacket packet) {
    if (VideoFormat.identifyPayload(packet.payload()) != null) {
      return FormatMatch.CERTAIN;
    }
    return PayloadTypes.isStatic(packet.payloadType()) ? FormatMatch.NONE : FormatMatch.POSSIBLE;
  }

  /** Another socket may be another camera, and a picture is still live after the longer wait. */
  @Override
  public long getSuccessionTimeoutUs(RtpPacket latest, boolean isSameSocket) {
    return isSameSocket && intervalCount > 0
        ? 2 * Math.abs((long) intervalTicks) * 1_000_000 / Packetizer.VIDEO_CLOCK_RATE_HZ
        : Timer.NEVER;
  }

  @Override
  public void onOtherPayloadType(RtpPacket packet) {
    String detail = PayloadTypes.describeDiscard(packet.payloadType(), "video");
    monitor.reportDiscard(RtpCounter.RTP_DROPPED_PAYLOAD_TYPE, detail);
    boolean isVideo =
        PayloadTypes.isStaticVideo(packet.payloadType())
            || packet.payload().length >= MIN_FRAGMENT_BYTES;
    if (isVideo && monitor.isIdle(UNMARKED_TIMEOUT_US)) {
      monitor.extendGap(detail);
    }
  }

  @Override
  public void onPacket(ReceivedPacket packet, long nowUs) {
    if (packet.isFirst()) {
      startStream(nowUs);
    } else if (packet.lostCount() > 0) {
      monitor.reportDiscard(RtpCounter.RTP_LOSSES_IN, InputMonitor.LOSS_DETAIL);
      isAfterLoss = true;
      interruptPicture(InputMonitor.LOSS_DETAIL, nowUs);
    }
    try {
      checkFormat(packet.packet());
      depacketizer.addPacket(packet, part -> addPart(part, nowUs));
    } catch (MalformedException exception) {
      discardPacket(RtpCounter.RTP_DROPPED_MALFORMED, "" + exception.getMessage(), nowUs);
    }
    if (partBytes + depacketizer.getFragmentBytes() > VideoCodec.MAX_INPUT_BYTES) {
      discardPacket(
          RtpCounter.RTP_DROPPED_MALFORMED,
          "a frame has more than " + VideoCodec.MAX_INPUT_BYTES + " bytes",
          nowUs);
      parts.clear();
      partBytes = 0;
      sequencer.onOversizedPicture();
    }
    isLastPacketMarked = packet.packet().isMarked();
    if (isLastPacketMarked && depacketizer.getFragmentBytes() == 0 && codedPartCount > 0) {
      isEndMarked = true;
      // With fewer slices than its predecessor, the picture may have a misplaced marker.
      if (markerScope == MarkerScope.PICTURE
          && (!depacketizer.hasSlices() || codedPartCount >= previousCodedPartCount)) {
        finishPicture(nowUs);
      }
    }
  }

  /** Throws unless the stream may be in the input's format. Most packets alone do not show that. */
  private void checkFormat(RtpPacket packet) {
    VideoFormat format = VideoFormat.identifyPayload(packet.payload());
    if (format != null) {
      foreignStream = format == depacketizer.getFormat() ? null : new ForeignStream(packet, format);
    }
    ForeignStream foreign = foreignStream;
    if (foreign != null && packet.isSameStream(foreign.packet())) {
      stream.setFormatConfirmed(false);
      throw new MalformedException(foreign.format().discardCause);
    }
  }

  private void startStream(long nowUs) {
    isDamaged |= !mayBeComplete();
    finishPicture(nowUs);
    discardUnfinishedParts();
    sequencer.restartAtKeyframe();
    markerScope = MarkerScope.UNKNOWN;
    isEndMarked = false;
    wasEndMarked = false;
    isAfterLoss = false;
    intervalCount = -1;
    minIntervalTicks = Integer.MAX_VALUE;
  }

  private void discardPacket(RtpCounter counter, String cause, long nowUs) {
    String detail = "discarded a packet: " + cause;
    interruptPicture(detail, nowUs);
    monitor.reportGap(counter, detail);
    sequencer.onPictureLost();
  }

  /** Handles missing data, which damages the open picture unless a marker has ended that. */
  private void interruptPicture(String cause, long nowUs) {
    discardUnfinishedParts();
    if (isEndMarked && markerScope != MarkerScope.PART) {
      finishPicture(nowUs);
    } else if (codedPartCount > 0) {
      isDamaged = true;
      monitor.extendGap(cause);
    }
    isEndMarked = false;
  }

  /** The recovery point of a lost keyframe must not make the next picture a keyframe. */
  private void discardUnfinishedParts() {
    depacketizer.discardFragments();
    prefix.removeIf(part -> part.role() == Role.PREFIX);
    prefixBytes = prefix.stream().mapToInt(FrameAssembler::getSize).sum();
  }

  private void addPart(Part part, long nowUs) {
    if (part.role() == Role.PREFIX || part.role() == Role.PARAMETERS) {
      prefix.add(part);
      prefixBytes += getSize(part);
      while (prefixBytes > MAX_PREFIX_BYTES) {
        prefixBytes -= getSize(prefix.remove());
      }
      return;
    }
    if (part.role() != Role.CONTINUATION) {
      finishPicture(nowUs);
      if (isEndMarked && markerScope == MarkerScope.UNKNOWN && sequencer.isDecodable()) {
        markerScope = MarkerScope.PICTURE;
      }
      isDamaged = isAfterLoss && part.role() == Role.UNORDERED_START;
      startPicture(part.source());
    } else {
      markerScope = isEndMarked ? MarkerScope.PART : markerScope;
      isDamaged |= codedPartCount == 0;
      settleLoss(true);
    }
    isEndMarked = false;
    parts.addAll(prefix);
    parts.add(part);
    partBytes += prefixBytes + getSize(part);
    codedPartCount++;
    prefix.clear();
    prefixBytes = 0;
  }

  private static int getSize(Part part) {
    return part.bytes().length + PART_OVERHEAD_BYTES;
  }

  private void startPicture(ReceivedPacket source) {
    intervalTicks = source.packet().timestamp() - timestamp;
    // A lost picture would make the interval twice the shortest, or more.
    settleLoss(
        isDamaged
            || intervalCount < MIN_INTERVAL_COUNT
            || intervalTicks <= 0
            || intervalTicks >= 1.5 * minIntervalTicks);
    if (++intervalCount > 0) {
      minIntervalTicks = Math.min(minIntervalTicks, intervalTicks);
    }
    timestamp = source.packet().timestamp();
    captureTimeUs = source.captureTimeUs();
  }

  /** Acts on any packets that were lost since the latest coded part. */
  private void settleLoss(boolean mayLackPicture) {
    if (isAfterLoss && mayLackPicture) {
      monitor.extendGap(InputMonitor.LOSS_DETAIL);
      sequencer.onPictureLost();
    }
    isAfterLoss = false;
  }

  /** Returns whether the sender's use of the marker bit allows the open picture to be whole. */
  private boolean mayBeComplete() {
    return isEndMarked || isLastPacketMarked || !wasEndMarked;
  }

  @Override
  public void onDrained(long nowUs) {
    long silenceUs = nowUs - stream.getArrivalUs();
    boolean isMarked = isLastPacketMarked || (isEndMarked && depacketizer.getFragmentBytes() == 0);
    if (silenceUs < (isMarked ? MARKED_TIMEOUT_US : UNMARKED_TIMEOUT_US)) {
      return;
    }
    if (isMarked && depacketizer.getFragmentBytes() > 0) {
      depacketizer.flushFragments(part -> addPart(part, nowUs));
      isEndMarked = codedPartCount > 0;
    }
    if (silenceUs >= UNMARKED_TIMEOUT_US) {
      isDamaged |= !mayBeComplete();
      if (depacketizer.getFragmentBytes() > 0) {
        isAfterLoss = true;
        discardUnfinishedParts();
      }
      finishPicture(nowUs);
      settleLoss(true);
    } else {
      finishPicture(nowUs);
    }
  }

  private void finishPicture(long nowUs) {
    if (codedPartCount > 0) {
      if (isDamaged || !depacketizer.mayBeComplete(parts)) {
        monitor.reportGap(RtpCounter.RTP_DROPPED_UNDECODABLE, "discarded an incomplete picture");
        sequencer.onPictureLost();
      } else {
        sequencer.addPicture(depacketizer.joinPicture(parts), captureTimeUs, nowUs);
        previousCodedPartCount = codedPartCount;
      }
      if (sequencer.isDecodable()) {
        stream.setFormatConfirmed(true);
      }
      wasEndMarked = isEndMarked;
    }
    parts.clear();
    partBytes = 0;
    codedPartCount = 0;
    isDamaged = false;
  }
}
