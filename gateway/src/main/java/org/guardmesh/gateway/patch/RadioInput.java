package org.guardmesh.gateway.patch;

import java.util.ArrayDeque;
import java.util.function.Function;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.gateway.audio.VoiceDecoder;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.node.rtp.RtpPacket;

/** Turns a radio gateway's packets, of any duration, into dated frames of 20 ms. */
final class RadioInput {
  /** After this silence any stream may follow, since gateways restart or pause their timestamps. */
  private static final long STREAM_TIMEOUT_US = 300_000;

  /** The offset grows by 0.1% of the media time, so that it follows a sender's slow clock. */
  private static final long DRIFT_DIVISOR = 1_000;

  /** A stream that resumes later than its timestamps say has paused them, or has been stalled. */
  private static final long MAX_JITTER_US = 100_000;

  private static final long MAX_HELD_US = 400_000;

  /** Packets that are all late for this long are no backlog: their sender has lost samples. */
  private static final long MAX_LATE_DURATION_US = 300_000;

  /** Receives each frame, with the local time of its first sample. */
  interface Listener {
    void onFrame(short[] samples, long captureTimeUs);
  }

  private final RadioCodec codec;
  private final Function<byte[], short[]> decoder;
  private final Listener listener;

  /** The packets of a late stream, until its pace shows whether they are a backlog. */
  private final ArrayDeque<short[]> heldPackets = new ArrayDeque<>();

  private long heldUs;
  private final short[] frame;
  private int frameLength;
  private long lastArrivalUs = Long.MIN_VALUE / 2;

  /** When a packet last arrived within {@link #MAX_JITTER_US} of its timestamp's time. */
  private long punctualUs;

  private int ssrc;
  private int lastSequence;
  private int nextTimestamp;

  /** The local time of {@link #nextTimestamp}, judged by the packet with the least delay. */
  private long nextCaptureUs;

  RadioInput(RadioCodec codec, Listener listener) {
    this.codec = codec;
    this.listener = listener;
    decoder =
        codec == RadioCodec.OPUS
            ? new VoiceDecoder(codec.getSampleRateHz())::decodePacket
            : G711.getInstance(codec)::decodeSamples;
    frame = new short[VoiceEncoder.getFrameLength(codec.getSampleRateHz())];
  }

  /** Throws {@link MalformedException} if the payload is not in the patch's codec. */
  void onPacket(RtpPacket packet, long nowUs) {
    boolean isNewStream = nowUs - lastArrivalUs > STREAM_TIMEOUT_US;
    // Waiting for a packet that was overtaken would delay all speech.
    if (!isNewStream
        && (packet.ssrc() != ssrc || (short) (packet.sequence() - lastSequence) <= 0)) {
      return;
    }
    short[] samples = decoder.apply(packet.payload());
    if (samples.length == 0) {
      throw new MalformedException(
          "a packet of payload type " + packet.payloadType() + " is not Opus");
    }
    long durationUs = getDurationUs(samples.length);
    long gapUs =
        Math.max(0, packet.timestamp() - nextTimestamp) * 1_000_000L / codec.getClockRateHz();
    long expectedUs = nextCaptureUs + gapUs + durationUs / DRIFT_DIVISOR;
    long captureUs = nowUs - durationUs;
    boolean isHeld;
    if (isNewStream) {
      frameLength = 0;
      heldPackets.clear();
      heldUs = 0;
      isHeld = packet.ssrc() == ssrc && captureUs - expectedUs > MAX_JITTER_US;
    } else {
      isHeld = !heldPackets.isEmpty() && expectedUs - captureUs > durationUs / 2;
      if (nowUs - punctualUs <= MAX_LATE_DURATION_US) {
        captureUs = Math.min(captureUs, expectedUs);
      }
    }
    punctualUs = nowUs - durationUs - captureUs <= MAX_JITTER_US ? nowUs : punctualUs;
    ssrc = packet.ssrc();
    lastSequence = packet.sequence();
    lastArrivalUs = nowUs;
    nextTimestamp =
        packet.timestamp() + samples.length * (codec.getClockRateHz() / codec.getSampleRateHz());
    nextCaptureUs = captureUs + durationUs;
    heldPackets.add(samples);
    heldUs += durationUs;
    while (!heldPackets.isEmpty() && (!isHeld || heldUs > MAX_HELD_US)) {
      short[] oldest = heldPackets.remove();
      long startUs = nextCaptureUs - heldUs;
      heldUs -= getDurationUs(oldest.length);
      if (!isHeld) {
        addSamples(oldest, startUs);
      }
    }
  }

  private void addSamples(short[] samples, long captureUs) {
    for (int index = 0; index < samples.length; index++) {
      frame[frameLength++] = samples[index];
      if (frameLength == frame.length) {
        frameLength = 0;
        listener.onFrame(
            frame.clone(), captureUs + getDurationUs(index + 1) - VoiceEncoder.FRAME_US);
      }
    }
  }

  private long getDurationUs(int sampleCount) {
    return sampleCount * 1_000_000L / codec.getSampleRateHz();
  }
}
