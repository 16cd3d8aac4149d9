package org.guardmesh.node.rtp;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.loop.RateLimitedLog;

/**
 * Turns a video sender's packets into mesh frames. A frame references the latest one in its own or
 * a lower layer. After any loss, nothing is emitted until a keyframe.
 */
final class FrameAssembler implements InboundStream.Receiver {
  private static final int MAX_PACKETS_PER_FRAME = 4096;

  /**
   * How long a marked packet waits for a further slice, unless markers are known to end pictures.
   */
  private static final long SLICE_TIMEOUT_US = 100_000;

  /** What the sender's marker bit ends. Its first keyframe shows that. */
  private enum MarkerScope {
    UNKNOWN,
    SLICE,
    PICTURE
  }

  private final InboundStream stream;
  private final RateLimitedLog log = new RateLimitedLog();
  private final Depacketizer depacketizer;
  private final Counters<RtpCounter> counters;
  private final Consumer<VideoFrame> output;
  private final Runnable oversizeListener;
  private final List<byte[]> payloads = new ArrayList<>();
  private final long[] referenceByLayer = new long[VideoFrame.MAX_LAYER + 1];
  private int payloadBytes;
  private int timestamp;
  private long captureTimeUs;
  private MarkerScope markerScope = MarkerScope.UNKNOWN;
  private boolean isLastPacketMarked;
  private boolean isDamaged;
  private boolean needsKeyframe = true;
  private boolean hasDroppedFrame;
  private long nextNumber;

  FrameAssembler(
      Depacketizer depacketizer,
      Counters<RtpCounter> counters,
      long nowUs,
      Consumer<VideoFrame> output,
      Runnable oversizeListener) {
    this.depacketizer = depacketizer;
    this.counters = counters;
    this.output = output;
    this.oversizeListener = oversizeListener;
    stream = new InboundStream(Packetizer.VIDEO_CLOCK_RATE_HZ, counters, nowUs, this);
  }

  InboundStream getStream() {
    return stream;
  }

  /** Returns whether frames are being dropped for lack of a keyframe. */
  boolean isWaitingForKeyframe() {
    return hasDroppedFrame;
  }

  /** Discards the frames before the next keyframe. */
  void restartAtKeyframe() {
    needsKeyframe = true;
  }

  @Override
  public void onPacket(
      RtpPacket packet, InboundStream.Order order, long packetCaptureTimeUs, long nowUs) {
    if (order == InboundStream.Order.FIRST) {
      markerScope = depacketizer.hasSlices() ? MarkerScope.UNKNOWN : MarkerScope.PICTURE;
    }
    if (order != InboundStream.Order.NEXT) {
      discardPackets();
      needsKeyframe = true;
    } else if (packet.timestamp() != timestamp) {
      finishFrame(nowUs);
      if (markerScope == MarkerScope.UNKNOWN && !needsKeyframe) {
        markerScope = MarkerScope.PICTURE;
      }
    } else if (isLastPacketMarked && depacketizer.hasSlices() && packet.payload().length > 0) {
      markerScope = MarkerScope.SLICE;
      // The start of this picture may have been emitted already.
      isDamaged |= payloads.isEmpty();
    }
    isLastPacketMarked = packet.isMarked();
    // The lost packets may be the start of this picture.
    isDamaged |= order == InboundStream.Order.AFTER_LOSS;
    timestamp = packet.timestamp();
    captureTimeUs = packetCaptureTimeUs;
    payloadBytes += packet.payload().length;
    if (payloadBytes > VideoCodec.MAX_INPUT_BYTES || payloads.size() == MAX_PACKETS_PER_FRAME) {
      counters.increment(RtpCounter.RTP_DROPPED_MALFORMED);
      log.warn(
          "dropped an RTP video frame of more than "
              + VideoCodec.MAX_INPUT_BYTES
              + " bytes or "
              + MAX_PACKETS_PER_FRAME
              + " packets");
      oversizeListener.run();
      isDamaged = true;
    } else if (packet.payload().length > 0) {
      payloads.add(packet.payload());
    }
    if (packet.isMarked() && markerScope == MarkerScope.PICTURE) {
      finishFrame(nowUs);
    }
  }

  @Override
  public void onDrained(long nowUs) {
    if (isLastPacketMarked && nowUs - stream.getArrivalUs() >= SLICE_TIMEOUT_US) {
      finishFrame(nowUs);
    }
  }

  private void finishFrame(long nowUs) {
    try {
      if (isDamaged) {
        dropFrame(RtpCounter.RTP_DROPPED_UNDECODABLE);
      } else if (!payloads.isEmpty()) {
        emitPicture(depacketizer.joinPicture(payloads), nowUs);
      }
    } catch (MalformedException exception) {
      log.warn("dropped a malformed RTP video frame: " + exception.getMessage());
      dropFrame(RtpCounter.RTP_DROPPED_MALFORMED);
    }
    discardPackets();
  }

  private void discardPackets() {
    payloads.clear();
    payloadBytes = 0;
    isDamaged = false;
  }

  private void emitPicture(Depacketizer.Picture picture, long nowUs) {
    if (needsKeyframe && !picture.isKeyframe()) {
      dropFrame(RtpCounter.RTP_DROPPED_UNDECODABLE);
    } else if (nowUs - captureTimeUs > VideoFrame.MAX_AGE_US) {
      log.warn(
          "dropped RTP video that is "
              + (nowUs - captureTimeUs) / 1000
              + " ms old by its timestamps; the sender or its link is behind real time");
      dropFrame(RtpCounter.RTP_DROPPED_LATE);
    } else {
      needsKeyframe = false;
      hasDroppedFrame = false;
      long number = nextNumber++;
      long reference =
          picture.isKeyframe() ? VideoFrame.NO_REFERENCE : referenceByLayer[picture.layer()];
      Arrays.fill(referenceByLayer, picture.layer(), referenceByLayer.length, number);
      output.accept(
          new VideoFrame(number, picture.layer(), reference, captureTimeUs, picture.payload()));
    }
  }

  private void dropFrame(RtpCounter reason) {
    counters.increment(reason);
    hasDroppedFrame = true;
    needsKeyframe = true;
  }
}
