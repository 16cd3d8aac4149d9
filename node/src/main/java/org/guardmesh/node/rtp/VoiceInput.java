package org.guardmesh.node.rtp;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.codec.OpusPackets;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.loop.RateLimitedLog;

/** Holds the talk button for as long as Opus packets arrive (RFC 7587). */
final class VoiceInput implements SessionListener {
  /** Longer than the 400 ms between an Opus encoder's packets in discontinuous transmission. */
  private static final long RELEASE_TIMEOUT_US = 600_000;

  /** The speech that can still meet its deadline when the floor is granted. */
  private static final int MAX_PENDING_FRAMES = 20;

  /** After the talk time limit, a talker who waits for the floor gets it within this time. */
  private static final long YIELD_US = 200_000;

  /** Older speech would not share a clip with live video, and each frame would start a new one. */
  private static final long MAX_STORED_AGE_US = 2_000_000;

  private final RtpGateway gateway;
  private final String talkgroup;
  private final ClientSession session;
  private final InboundStream stream;
  private final ArrayDeque<VoiceFrame> pendingFrames = new ArrayDeque<>();
  private final RateLimitedLog log = new RateLimitedLog();
  private boolean isPressed;
  private boolean isGranted;
  private String refusalReason = "";
  private long lastFrameUs;
  private long nextNumber;
  private long nextPressUs;
  private boolean wasPrivate;

  /** Speech that was captured until this time is private, also once the talkgroup is public. */
  private long privateUntilUs = Timer.DISTANT_PAST_US;

  VoiceInput(
      RtpGateway gateway, RtpSettings.VoiceSource settings, Predicate<InetAddress> isSender) {
    this.gateway = gateway;
    talkgroup = settings.talkgroup();
    session = gateway.sessions.open(this);
    stream =
        new InboundStream(
            OpusPackets.SAMPLE_RATE_HZ,
            gateway.counters,
            gateway.sessions.getTimeUs(),
            (packet, order, captureTimeUs, nowUs) -> addFrame(packet, captureTimeUs));
    gateway.openSocket(settings.address(), isSender, this::onDatagram);
    gateway.openSocket(
        RtpGateway.toControlAddress(settings.address()),
        isSender,
        (bytes, sender) -> stream.addControlPacket(bytes));
  }

  private void onDatagram(byte[] bytes, InetSocketAddress unusedSender) {
    if (Rtcp.isRtcp(bytes)) {
      stream.addControlPacket(bytes);
      return;
    }
    RtpPacket packet = RtpPacket.decode(bytes);
    if (packet.payload().length > VoiceFrame.MAX_PAYLOAD_BYTES) {
      throw new MalformedException("an Opus packet has " + packet.payload().length + " bytes");
    }
    stream.addPacket(packet, gateway.sessions.getTimeUs());
  }

  private void addFrame(RtpPacket packet, long captureTimeUs) {
    // A keepalive (RFC 6263) is no speech.
    if (packet.payload().length == 0) {
      return;
    }
    lastFrameUs = gateway.sessions.getTimeUs();
    updatePrivacy();
    if (pendingFrames.size() == MAX_PENDING_FRAMES) {
      storeFrame(pendingFrames.remove(), RtpCounter.RTP_DROPPED_REFUSED);
    }
    if (lastFrameUs - captureTimeUs > VoiceFrame.MAX_AGE_US) {
      log.warn(
          "not sending RTP speech that is "
              + (lastFrameUs - captureTimeUs) / 1000
              + " ms old by its timestamps; the sender or its link is behind real time");
    }
    pendingFrames.add(new VoiceFrame(nextNumber++, captureTimeUs, packet.payload()));
    sendPendingFrames();
  }

  private void sendPendingFrames() {
    try {
      if (gateway.sessions.getTimeUs() >= nextPressUs) {
        session.pressTalk(talkgroup, false);
        isPressed = true;
        nextPressUs = Timer.NEVER;
      }
      while (isGranted && !pendingFrames.isEmpty()) {
        VoiceFrame frame = pendingFrames.element();
        if (gateway.sessions.getTimeUs() > frame.getDeadlineUs()) {
          storeFrame(frame, RtpCounter.RTP_DROPPED_LATE);
        } else if (hasLostPrivacy(frame)) {
          gateway.counters.increment(RtpCounter.RTP_DROPPED_REFUSED);
        } else {
          session.sendVoice(talkgroup, frame);
          gateway.counters.increment(RtpCounter.RTP_FRAMES_IN);
        }
        pendingFrames.remove();
      }
    } catch (RefusedException exception) {
      releaseButton();
    }
  }

  @Override
  public void onTalkGranted(String grantedTalkgroup) {
    isGranted = true;
    refusalReason = "";
    sendPendingFrames();
  }

  @Override
  public void onTalkRefused(String refusedTalkgroup, String reason) {
    isGranted = false;
    String previousReason = refusalReason;
    refusalReason = reason;
    if (reason.equals("time_limit")) {
      nextPressUs = gateway.sessions.getTimeUs() + YIELD_US;
      return;
    }
    if (reason.equals("forbidden") && !reason.equals(previousReason)) {
      // A press on a private talkgroup ends when that becomes public. A new press stays held.
      nextPressUs = 0;
    }
    Log.info("the RTP voice input does not have the floor of " + talkgroup + ": " + reason);
  }

  void onTick() {
    updatePrivacy();
    stream.releasePackets(gateway.sessions.getTimeUs());
    if (isPressed && gateway.sessions.getTimeUs() - lastFrameUs > RELEASE_TIMEOUT_US) {
      releaseButton();
    }
  }

  private void updatePrivacy() {
    boolean isPrivate = gateway.sessions.getProtocol().getVoice().isPrivate(talkgroup);
    if (isPrivate || wasPrivate) {
      privateUntilUs = gateway.sessions.getTimeUs();
    }
    if (wasPrivate && !isPrivate && !isGranted) {
      // A refused press on a private talkgroup is never granted now, and gets no further event.
      nextPressUs = 0;
    }
    wasPrivate = isPrivate;
  }

  /** Returns whether the talkgroup has become public since the capture of {@code frame}. */
  private boolean hasLostPrivacy(VoiceFrame frame) {
    updatePrivacy();
    return !wasPrivate && frame.captureTimeUs() <= privateUntilUs;
  }

  /** Keeps a frame that is not sent as evidence, and counts it as {@code dropReason}. */
  private void storeFrame(VoiceFrame frame, RtpCounter dropReason) {
    gateway.counters.increment(dropReason);
    if (hasLostPrivacy(frame)) {
      return;
    }
    long captureTimeUs =
        Math.max(frame.captureTimeUs(), gateway.sessions.getTimeUs() - MAX_STORED_AGE_US);
    try {
      session.storeVoice(talkgroup, new VoiceFrame(frame.number(), captureTimeUs, frame.payload()));
    } catch (RefusedException exception) {
      log.warn("the RTP voice input is refused: " + exception.getMessage());
    }
  }

  private void releaseButton() {
    while (!pendingFrames.isEmpty()) {
      storeFrame(pendingFrames.remove(), RtpCounter.RTP_DROPPED_REFUSED);
    }
    session.releaseTalk(talkgroup);
    nextPressUs = 0;
    isPressed = false;
    isGranted = false;
  }
}
