package org.guardmesh.node.rtp;

import java.util.List;
import java.util.function.ObjLongConsumer;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.codec.OpusPackets;

/** Opus over RTP (RFC 7587). A packet that is too large for the mesh is split into its frames. */
final class OpusDepacketizer implements InboundStream.Receiver {
  private static final long REORDER_TIMEOUT_US = 80_000;

  /** The size of a telephone event (RFC 4733), whose payload type is dynamic too. */
  private static final int EVENT_BYTES = 4;

  /** Comfort noise (RFC 3389) and several events in one packet are no larger. */
  private static final int MAX_SIGNALING_BYTES = 16;

  /**
   * About half of the packets of another codec are valid Opus by chance. With this many invalid
   * ones among the latest 32, the others are discarded too.
   */
  private static final int MAX_INVALID_COUNT = 4;

  /**
   * Speech is at least as old as its packet is long. The usual length is part of every deadline.
   */
  private static final long USUAL_DURATION_US = 20_000;

  /** Longer than any Opus packet. Other speech after such a pause is no second stream. */
  private static final long MIN_PAUSE_US = 200_000;

  private final InputMonitor monitor;
  private final ObjLongConsumer<byte[]> output;
  private final InboundStream stream;

  /** One bit for each of the latest packets, set if it was invalid. */
  private int invalidBits;

  private int expectedTimestamp;

  /** {@code output} takes each Opus packet with its capture time. */
  OpusDepacketizer(InputMonitor monitor, long nowUs, ObjLongConsumer<byte[]> output) {
    this.monitor = monitor;
    this.output = output;
    stream =
        new InboundStream(OpusPackets.SAMPLE_RATE_HZ, REORDER_TIMEOUT_US, monitor, nowUs, this);
  }

  InboundStream getStream() {
    return stream;
  }

  @Override
  public FormatMatch matchFormat(RtpPacket packet) {
    int byteCount = packet.payload().length;
    if (PayloadTypes.isStatic(packet.payloadType()) || byteCount == EVENT_BYTES) {
      return FormatMatch.NONE;
    }
    try {
      OpusPackets.splitFrames(packet.payload());
      return byteCount > MAX_SIGNALING_BYTES ? FormatMatch.CERTAIN : FormatMatch.POSSIBLE;
    } catch (MalformedException invalid) {
      return FormatMatch.NONE;
    }
  }

  /** Speech would miss its deadline in a longer wait, so the socket makes no difference. */
  @Override
  public long getSuccessionTimeoutUs(RtpPacket latest, boolean isSameSocket) {
    return 2L * OpusPackets.getDurationUs(latest.payload());
  }

  @Override
  public void onOtherPayloadType(RtpPacket packet) {
    String detail = PayloadTypes.describeDiscard(packet.payloadType(), "Opus");
    boolean isStatic = PayloadTypes.isStatic(packet.payloadType());
    boolean isSpeech =
        isStatic
            ? PayloadTypes.isStaticSpeech(packet.payloadType())
            : packet.payload().length > MAX_SIGNALING_BYTES;
    monitor.reportDiscard(
        isSpeech ? RtpCounter.RTP_DROPPED_PAYLOAD_TYPE : RtpCounter.RTP_DROPPED_SIGNALING, detail);
    // Redundancy and error correction have the stream's SSRC too, but no static payload type.
    boolean isCodecChange = isStatic && packet.ssrc() == stream.getSsrc();
    if (isSpeech && (isCodecChange || monitor.isIdle(MIN_PAUSE_US))) {
      monitor.extendGap(detail);
    }
  }

  @Override
  public int getDurationTicks(RtpPacket packet) {
    return OpusPackets.getDurationUs(packet.payload()) * (OpusPackets.SAMPLE_RATE_HZ / 1000) / 1000;
  }

  @Override
  public void onPacket(ReceivedPacket received, long nowUs) {
    RtpPacket packet = received.packet();
    if (received.lostCount() > 0 && packet.timestamp() != expectedTimestamp) {
      monitor.reportDiscard(RtpCounter.RTP_LOSSES_IN, InputMonitor.LOSS_DETAIL);
      monitor.extendGap(
          InputMonitor.LOSS_DETAIL,
          (long) received.lostCount() * OpusPackets.getDurationUs(packet.payload()));
    }
    expectedTimestamp = packet.timestamp() + getDurationTicks(packet);
    invalidBits = received.isFirst() ? 0 : invalidBits << 1;
    List<byte[]> frames;
    try {
      frames = OpusPackets.splitFrames(packet.payload());
    } catch (MalformedException exception) {
      invalidBits |= 1;
      monitor.reportGap(
          RtpCounter.RTP_DROPPED_MALFORMED,
          "discarded a packet that is not Opus: " + exception.getMessage());
      return;
    }
    if (Integer.bitCount(invalidBits) >= MAX_INVALID_COUNT) {
      monitor.reportGap(RtpCounter.RTP_DROPPED_MALFORMED, "discarded a stream that is not Opus");
      return;
    }
    long excessUs = Math.max(0, OpusPackets.getDurationUs(packet.payload()) - USUAL_DURATION_US);
    long captureTimeUs = Math.max(0, received.captureTimeUs() - excessUs);
    boolean isOversized = packet.payload().length > VoiceFrame.MAX_PAYLOAD_BYTES;
    for (byte[] frame : isOversized ? frames : List.of(packet.payload())) {
      output.accept(frame, Math.min(captureTimeUs, nowUs));
      captureTimeUs += OpusPackets.getDurationUs(frame);
    }
  }
}
