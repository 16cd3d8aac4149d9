package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.footage.Discard;
import org.guardmesh.core.service.video.VideoFrame;
import org.guardmesh.node.codec.VideoCodec;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.UdpSocket;
import org.jspecify.annotations.Nullable;

/** Publishes an RTP video stream as this device's camera for as long as packets arrive. */
final class VideoInput implements RtpGateway.Input, SessionListener, FrameSequencer.Output {
  /** After this time without packets, another client may take the camera. */
  private static final long IDLE_TIMEOUT_US = 2_000_000;

  /**
   * After this time without packets, the feed ends. A camera with a variable frame rate pauses in a
   * static scene, and a new feed would have to wait for its next keyframe.
   */
  private static final long END_TIMEOUT_US = 15_000_000;

  /** Senders answer every request, and one keyframe a second already doubles the base layer. */
  private static final long KEYFRAME_RETRY_US = 1_000_000;

  private final RtpGateway gateway;
  private final RtpSettings.VideoSource settings;
  private final ClientSession session;
  private final InputMonitor monitor;
  private final FrameSequencer sequencer;
  private final InboundStream stream;
  private final RtpSocket mediaSocket;
  private final RtpSocket controlSocket;
  private final int ssrc = new SplittableRandom().nextInt();
  private @Nullable InetSocketAddress controlSender;
  private int controlSsrc;
  private boolean isPublishing;
  private long nextRetryUs;

  VideoInput(RtpGateway gateway, RtpSettings.VideoSource settings) {
    this.gateway = gateway;
    this.settings = settings;
    session = gateway.sessions.open(this);
    monitor =
        new InputMonitor(
            "rtp_video_input",
            gateway.counters,
            gateway.sessions::getTimeUs,
            (startUs, endUs, cause) ->
                session.reportDiscard(new Discard(false, startUs, endUs, cause)));
    sequencer = new FrameSequencer(monitor, this);
    Depacketizer depacketizer =
        settings.codec() == VideoCodec.VP8
            ? new Vp8Depacketizer(settings.layerPattern())
            : new H264Depacketizer(settings.parameterSets());
    stream =
        new FrameAssembler(depacketizer, monitor, sequencer, gateway.sessions.getTimeUs())
            .getStream();
    controlSocket =
        gateway.openInputSocket(
            RtpGateway.toControlAddress(settings.address()), 1, monitor, this::onControlDatagram);
    mediaSocket =
        gateway.openInputSocket(
            settings.address(), InputStatus.MIN_VIDEO_BUFFER_BYTES, monitor, this::onDatagram);
  }

  @Override
  public InputStatus getStatus() {
    return monitor.getStatus(mediaSocket.getReceiveBufferBytes());
  }

  private void onControlDatagram(byte[] bytes, InetSocketAddress sender) {
    long nowUs = gateway.sessions.getTimeUs();
    int senderSsrc = Rtcp.getSenderSsrc(bytes);
    // A sender's first report can precede its first RTP packet.
    if (senderSsrc == stream.getSsrc() || stream.isSilent(nowUs)) {
      controlSender = sender;
      controlSsrc = senderSsrc;
    }
    stream.addControlPacket(bytes, nowUs);
  }

  private void onDatagram(byte[] bytes, InetSocketAddress sender) {
    if (Rtcp.isRtcp(bytes)) {
      onControlDatagram(bytes, sender);
      return;
    }
    long nowUs = gateway.sessions.getTimeUs();
    stream.addPacket(RtpPacket.decode(bytes), sender, nowUs);
    if (sequencer.isWaitingForKeyframe() && nowUs >= nextRetryUs && !stream.isSilent(nowUs)) {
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

  @Override
  public void onOversizedFrame() {
    try {
      startPublishing();
      gateway.sessions.getProtocol().getVideo().reportOversizedFrame();
    } catch (RefusedException exception) {
      onRefused(exception);
    }
  }

  @Override
  public void publishFrame(VideoFrame frame) {
    try {
      startPublishing();
      session.publishFrame(frame);
      monitor.onFrameStored(frame.captureTimeUs());
      monitor.onFrameSent();
    } catch (RefusedException exception) {
      onRefused(exception);
    }
  }

  @Override
  public void storeFrame(VideoFrame frame) {
    try {
      startPublishing();
      session.storeFrame(frame);
      monitor.onFrameStored(frame.captureTimeUs());
    } catch (RefusedException exception) {
      onRefused(exception);
    }
  }

  private void onRefused(RefusedException refusal) {
    monitor.reportGap(
        RtpCounter.RTP_DROPPED_REFUSED, "a frame is refused: " + refusal.getMessage());
    // A suspension ends the feed, and the first keyframe after the reinstatement restarts it.
    isPublishing &= !Set.of("suspended", "not_publishing").contains(refusal.getReason());
    sequencer.restartAtKeyframe();
  }

  @Override
  public boolean isCameraIdle() {
    return gateway.sessions.getTimeUs() - stream.getArrivalUs() > IDLE_TIMEOUT_US;
  }

  @Override
  public void onCameraTaken() {
    isPublishing = false;
    sequencer.restartAtKeyframe();
  }

  @Override
  public void onKeyframeRequest() {
    // An input that waits for a keyframe already repeats its own request.
    if (!sequencer.isWaitingForKeyframe()) {
      sendPictureLoss();
    }
  }

  private void sendPictureLoss() {
    InetSocketAddress mediaSender = stream.getSender();
    if (mediaSender != null) {
      InetSocketAddress learned =
          controlSender != null && controlSsrc == stream.getSsrc()
              ? controlSender
              : RtpGateway.toControlAddress(mediaSender);
      gateway.sendDatagram(
          controlSocket,
          Rtcp.encodePictureLoss(ssrc, stream.getSsrc()),
          Objects.requireNonNullElse(settings.feedbackAddress(), learned));
    }
  }

  @Override
  public void onTick() {
    long nowUs = gateway.sessions.getTimeUs();
    stream.releasePackets(nowUs);
    monitor.onTick();
    if (nowUs - stream.getArrivalUs() <= END_TIMEOUT_US) {
      return;
    }
    stream.setFormatConfirmed(false);
    if (isPublishing) {
      session.stopPublishing();
      isPublishing = false;
      controlSender = null;
      sequencer.restartViewersAtKeyframe();
      Log.info("the RTP video on " + UdpSocket.formatAddress(settings.address()) + " ended");
    }
  }
}
