package org.guardmesh.node.rtp;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.core.wire.MalformedException;
import org.guardmesh.node.codec.OpusPackets;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;

/** Holds the talk button for as long as Opus packets arrive (RFC 7587). */
final class VoiceInput implements SessionListener {
  /** Longer than the 400 ms between an Opus encoder's packets in discontinuous transmission. */
  private static final long RELEASE_TIMEOUT_US = 600_000;

  /** The speech that can still meet its deadline when the floor is granted. */
  private static final int MAX_PENDING_FRAMES = 20;

  private final RtpGateway gateway;
  private final String talkgroup;
  private final ClientSession session;
  private final InboundStream stream;
  private final ArrayDeque<VoiceFrame> pendingFrames = new ArrayDeque<>();
  private boolean isPressed;
  private boolean isGranted;
  private long nextNumber;

  VoiceInput(RtpGateway gateway, RtpSettings.VoiceSource settings, Predicate<InetAddress> isSender)
      throws IOException {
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
    if (pendingFrames.size() == MAX_PENDING_FRAMES) {
      pendingFrames.remove();
      gateway.counters.increment(RtpCounter.RTP_DROPPED_REFUSED);
    }
    pendingFrames.add(new VoiceFrame(nextNumber++, captureTimeUs, packet.payload()));
    sendPendingFrames();
  }

  private void sendPendingFrames() {
    try {
      if (!isPressed) {
        session.pressTalk(talkgroup, false);
        isPressed = true;
      }
      while (isGranted && !pendingFrames.isEmpty()) {
        VoiceFrame frame = pendingFrames.remove();
        boolean isLate = gateway.sessions.getTimeUs() > frame.getDeadlineUs();
        if (!isLate) {
          session.sendVoice(talkgroup, frame);
        }
        gateway.counters.increment(isLate ? RtpCounter.RTP_DROPPED_LATE : RtpCounter.RTP_FRAMES_IN);
      }
    } catch (RefusedException exception) {
      gateway.counters.increment(RtpCounter.RTP_DROPPED_REFUSED);
      releaseButton();
    }
  }

  @Override
  public void onTalkGranted(String grantedTalkgroup) {
    isGranted = true;
    sendPendingFrames();
  }

  @Override
  public void onTalkRefused(String refusedTalkgroup, String reason) {
    isGranted = false;
    Log.info("the RTP voice input does not have the floor of " + talkgroup + ": " + reason);
  }

  void onTick() {
    stream.releasePackets(gateway.sessions.getTimeUs());
    if (isPressed && gateway.sessions.getTimeUs() - stream.getArrivalUs() > RELEASE_TIMEOUT_US) {
      releaseButton();
    }
  }

  private void releaseButton() {
    session.releaseTalk(talkgroup);
    gateway.counters.add(RtpCounter.RTP_DROPPED_REFUSED, pendingFrames.size());
    pendingFrames.clear();
    isPressed = false;
    isGranted = false;
  }
}
