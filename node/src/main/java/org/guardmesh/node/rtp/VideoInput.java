package org.guardmesh.node.rtp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/** Publishes an RTP video stream as this device's camera for as long as packets arrive. */
final class VideoInput implements SessionListener {
  private static final long IDLE_TIMEOUT_US = 2_000_000;

  /** Senders answer every request, and one keyframe a second already doubles the base layer. */
  private static final long KEYFRAME_RETRY_US = 1_000_000;

  private final RtpGateway gateway;
  private final RtpSettings.VideoSource settings;
  private final ClientSession session;
  private final FrameAssembler assembler;
  private final RtpSocket controlSocket;
  private final RateLimitedLog log = new RateLimitedLog();
  private final int ssrc = new SplittableRandom().nextInt();
  private @Nullable InetSocketAddress mediaSender;
  private @Nullable InetSocketAddress controlSender;
  private int controlSsrc;
  private boolean isPublishing;
  private long nextRetryUs;

  VideoInput(
      RtpGateway gateway, RtpSettings.VideoSource settings, Predicate<InetAddress> isSender) {
    this.gateway = gateway;
    this.settings = settings;
    session = gateway.sessions.open(this);
    assembler =
        new FrameAssembler(
            settings.codec() == VideoCodec.VP8
                ? new Vp8Depacketizer(settings.layerPattern())
                : new H264Depacketizer(settings.parameterSets()),
            gateway.counters,
            gateway.sessions.getTimeUs(),
            this::publishFrame,
            this::reportOversizedFrame);
    controlSocket =
        gateway.openSocket(
            RtpGateway.toControlAddress(settings.address()), isSender, this::onControlDatagram);
    gateway.openSocket(settings.address(), isSender, this::onDatagram);
  }

  private void onControlDatagram(byte[] bytes, InetSocketAddress sender) {
    InboundStream stream = assembler.getStream();
    int senderSsrc = Rtcp.getSenderSsrc(bytes);
    // A sender's first report can precede its first RTP packet.
    if (senderSsrc == stream.getSsrc() || stream.isSilent(gateway.sessions.getTimeUs())) {
      controlSender = sender;
      controlSsrc = senderSsrc;
    }
    stream.addControlPacket(bytes);
  }

  private void onDatagram(byte[] bytes, InetSocketAddress sender) {
    if (Rtcp.isRtcp(bytes)) {
      onControlDatagram(bytes, sender);
      return;
    }
    long nowUs = gateway.sessions.getTimeUs();
    if (!assembler.getStream().addPacket(RtpPacket.decode(bytes), nowUs)) {
      return;
    }
    mediaSender = sender;
    if (assembler.isWaitingForKeyframe() && nowUs >= nextRetryUs) {
      nextRetryUs = nowUs + KEYFRAME_RETRY_US;
      sendPictureLoss();
    }
  }

  private void startPublishing() throws RefusedException {
    if (!isPublishing) {
      session.startPublishing(settings.codec().name().toLowerCase(Locale.ROOT));
      isPublishing = true;
      Log.info("publishing the RTP video on " + UdpSocket.formatAddress(settings.address()));
    }
  }

  private void reportOversizedFrame() {
    try {
      startPublishing();
      gateway.sessions.getProtocol().getVideo().reportOversizedFrame();
    } catch (RefusedException exception) {
      gateway.counters.increment(RtpCounter.RTP_DROPPED_REFUSED);
    }
  }

  private void publishFrame(VideoFrame frame) {
    try {
      startPublishing();
      session.publishFrame(frame);
      gateway.counters.increment(RtpCounter.RTP_FRAMES_IN);
    } catch (RefusedException exception) {
      gateway.counters.increment(RtpCounter.RTP_DROPPED_REFUSED);
      // A suspension ends the feed, and the first keyframe after the reinstatement restarts it.
      isPublishing &= !Set.of("suspended", "not_publishing").contains(exception.getReason());
      log.warn("the RTP video input is refused: " + exception.getMessage());
      assembler.restartAtKeyframe();
    }
  }

  @Override
  public void onKeyframeRequest() {
    // An input that waits for a keyframe already repeats its own request.
    if (!assembler.isWaitingForKeyframe()) {
      sendPictureLoss();
    }
  }

  private void sendPictureLoss() {
    if (mediaSender != null) {
      InetSocketAddress learned =
          controlSender != null && controlSsrc == assembler.getStream().getSsrc()
              ? controlSender
              : RtpGateway.toControlAddress(mediaSender);
      gateway.sendDatagram(
          controlSocket,
          Rtcp.encodePictureLoss(ssrc, assembler.getStream().getSsrc()),
          Objects.requireNonNullElse(settings.feedbackAddress(), learned));
    }
  }

  void onTick() {
    assembler.getStream().releasePackets(gateway.sessions.getTimeUs());
    if (isPublishing
        && gateway.sessions.getTimeUs() - assembler.getStream().getArrivalUs() > IDLE_TIMEOUT_US) {
      session.stopPublishing();
      isPublishing = false;
      controlSender = null;
      assembler.restartAtKeyframe();
      Log.info("the RTP video on " + UdpSocket.formatAddress(settings.address()) + " ended");
    }
  }
}
