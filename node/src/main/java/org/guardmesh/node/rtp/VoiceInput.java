package org.guardmesh.node.rtp;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.footage.Discard;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;

/** Holds the talk button for as long as Opus packets arrive (RFC 7587). */
final class VoiceInput implements RtpGateway.Input, SessionListener {
  /** Longer than the 400 ms between an Opus encoder's packets in discontinuous transmission. */
  private static final long RELEASE_TIMEOUT_US = 600_000;

  /** The speech that can still meet its deadline when the floor is granted, in frames of 2.5 ms. */
  private static final int MAX_PENDING_FRAMES = 160;

  /** After the talk time limit, a talker who waits for the floor gets it within this time. */
  private static final long YIELD_US = 200_000;

  private final RtpGateway gateway;
  private final String talkgroup;
  private final ClientSession session;
  private final InboundStream stream;
  private final ArrayDeque<VoiceFrame> pendingFrames = new ArrayDeque<>();
  private final InputMonitor monitor;
  private final RtpSocket mediaSocket;
  private boolean isPressed;
  private boolean isGranted;
  private String refusalReason = "";
  private long lastFrameUs;
  private long nextNumber;
  private long nextPressUs;
  private boolean wasPrivate;

  /** Speech that was captured until this time is private, also once the talkgroup is public. */
  private long privateUntilUs = Timer.DISTANT_PAST_US;

  VoiceInput(RtpGateway gateway, RtpSettings.VoiceSource settings) {
    this.gateway = gateway;
    talkgroup = settings.talkgroup();
    session = gateway.sessions.open(this);
    monitor =
        new InputMonitor(
            "rtp_voice_input", gateway.counters, gateway.sessions::getTimeUs, this::reportGap);
    stream =
        new OpusDepacketizer(monitor, gateway.sessions.getTimeUs(), this::addFrame).getStream();
    mediaSocket = gateway.openInputSocket(settings.address(), 1, monitor, this::onDatagram);
    gateway.openInputSocket(
        RtpGateway.toControlAddress(settings.address()),
        1,
        monitor,
        (bytes, sender) -> stream.addControlPacket(bytes, gateway.sessions.getTimeUs()));
  }

  @Override
  public InputStatus getStatus() {
    return monitor.getStatus(mediaSocket.getReceiveBufferBytes());
  }

  private void onDatagram(byte[] bytes, InetSocketAddress sender) {
    if (Rtcp.isRtcp(bytes)) {
      stream.addControlPacket(bytes, gateway.sessions.getTimeUs());
    } else {
      stream.addPacket(RtpPacket.decode(bytes), sender, gateway.sessions.getTimeUs());
    }
  }

  /** The footage store has no private speech, and so no gaps in it. */
  private void reportGap(long startUs, long endUs, String cause) {
    if (!wasPrivate && startUs > privateUntilUs) {
      session.reportDiscard(new Discard(true, startUs, endUs, cause));
    }
  }

  private void addFrame(byte[] payload, long captureTimeUs) {
    lastFrameUs = gateway.sessions.getTimeUs();
    updatePrivacy();
    monitor.onFrameStored(RtpGateway.limitStoredAge(captureTimeUs, lastFrameUs));
    while (pendingFrames.size() == MAX_PENDING_FRAMES
        || (!pendingFrames.isEmpty() && lastFrameUs > pendingFrames.element().getDeadlineUs())) {
      storeUngrantedFrame();
    }
    pendingFrames.add(new VoiceFrame(nextNumber++, captureTimeUs, payload));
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
        long ageUs = gateway.sessions.getTimeUs() - frame.captureTimeUs();
        if (ageUs > VoiceFrame.MAX_AGE_US) {
          storeFrame(frame, RtpCounter.RTP_DROPPED_LATE, RtpGateway.describeLateMedia(ageUs));
        } else if (frame.payload().length > VoiceFrame.MAX_PAYLOAD_BYTES) {
          storeFrame(
              frame,
              RtpCounter.RTP_DROPPED_MALFORMED,
              "only stored an Opus frame of %d bytes; the limit is %d, so lower the bit rate"
                  .formatted(frame.payload().length, VoiceFrame.MAX_PAYLOAD_BYTES));
        } else if (hasLostPrivacy(frame)) {
          monitor.reportDiscard(
              RtpCounter.RTP_DROPPED_REFUSED,
              "discarded speech from before " + talkgroup + " became public");
        } else {
          session.sendVoice(talkgroup, frame);
          monitor.onFrameSent();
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

  @Override
  public void onTick() {
    updatePrivacy();
    stream.releasePackets(gateway.sessions.getTimeUs());
    monitor.onTick();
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

  private void storeUngrantedFrame() {
    storeFrame(
        pendingFrames.remove(),
        RtpCounter.RTP_DROPPED_REFUSED,
        "did not send speech without the floor of " + talkgroup);
  }

  /** Keeps a frame that is not sent as evidence, and reports it as {@code dropReason}. */
  private void storeFrame(VoiceFrame frame, RtpCounter dropReason, String detail) {
    monitor.reportDiscard(dropReason, detail);
    if (hasLostPrivacy(frame)) {
      return;
    }
    long captureTimeUs =
        RtpGateway.limitStoredAge(frame.captureTimeUs(), gateway.sessions.getTimeUs());
    try {
      session.storeVoice(talkgroup, new VoiceFrame(frame.number(), captureTimeUs, frame.payload()));
    } catch (RefusedException exception) {
      monitor.reportGap(
          RtpCounter.RTP_DROPPED_REFUSED, "speech is refused: " + exception.getMessage());
    }
  }

  private void releaseButton() {
    while (!pendingFrames.isEmpty()) {
      storeUngrantedFrame();
    }
    session.releaseTalk(talkgroup);
    nextPressUs = 0;
    isPressed = false;
    isGranted = false;
  }
}
