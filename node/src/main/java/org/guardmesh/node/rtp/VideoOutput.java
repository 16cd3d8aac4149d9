package org.guardmesh.node.rtp;

import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;

/** Watches one feed permanently and sends it as RTP. */
final class VideoOutput implements SessionListener {
  private static final long MIN_KEYFRAME_REQUEST_INTERVAL_US = 1_000_000;

  /** A receiver that starts late needs a keyframe, and many, such as ffmpeg, never ask for one. */
  private static final long MAX_KEYFRAME_INTERVAL_US = 5_000_000;

  private static final long MIN_FRAME_INTERVAL_US = 1_000;

  private final RtpGateway gateway;
  private final int source;
  private final OutboundStream stream;
  private final Packetizer packetizer = new Packetizer();
  private VideoCodec codec = VideoCodec.UNKNOWN;
  private String refusalReason = "";
  private long previousTimeUs = Long.MIN_VALUE;
  private long nextRequestUs;
  private long keyframeUs;

  VideoOutput(RtpGateway gateway, RtpSettings.Output<Integer> output) {
    this.gateway = gateway;
    source = output.subject();
    stream =
        new OutboundStream(gateway, output, Packetizer.VIDEO_CLOCK_RATE_HZ, this::requestKeyframe);
  }

  void watchSource() {
    try {
      gateway.sessions.open(this).watch(source);
    } catch (RefusedException exception) {
      onVideoRefused(source, exception.getReason());
    }
  }

  private void requestKeyframe() {
    long nowUs = gateway.sessions.getTimeUs();
    if (nowUs >= nextRequestUs) {
      nextRequestUs = nowUs + MIN_KEYFRAME_REQUEST_INTERVAL_US;
      gateway.sessions.getProtocol().getVideo().requestKeyframe(source);
    }
  }

  @Override
  public void onVideoCodec(int feedSource, String label) {
    codec = VideoCodec.fromLabel(label);
    Log.info("the RTP output of device " + source + " has codec " + label);
  }

  @Override
  public void onVideoRefused(int feedSource, String reason) {
    if (!reason.equals(refusalReason)) {
      refusalReason = reason;
      Log.info("the RTP output of device " + source + " has no video: " + reason);
    }
  }

  @Override
  public void onVideoFrame(int feedSource, VideoFrame frame) {
    refusalReason = "";
    if (frame.isKeyframe()) {
      keyframeUs = frame.captureTimeUs();
    } else if (frame.captureTimeUs() - keyframeUs > MAX_KEYFRAME_INTERVAL_US) {
      requestKeyframe();
    }
    if (Packetizer.getPayloadType(codec) == 0) {
      gateway.counters.increment(RtpCounter.RTP_DROPPED_UNSUPPORTED);
      return;
    }
    Packetizer.Payloads payloads =
        packetizer.splitPicture(codec, frame.isKeyframe(), frame.payload());
    // Capture times are bounds that can step back, and a receiver drops frames that do not advance.
    previousTimeUs = Math.max(frame.captureTimeUs(), previousTimeUs + MIN_FRAME_INTERVAL_US);
    int remaining = payloads.chunks().size();
    for (byte[] chunk : payloads.chunks()) {
      stream.sendPacket(payloads.payloadType(), --remaining == 0, previousTimeUs, chunk);
    }
    gateway.counters.increment(RtpCounter.RTP_FRAMES_OUT);
  }
}
