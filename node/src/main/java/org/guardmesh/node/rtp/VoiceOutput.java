package org.guardmesh.node.rtp;

import java.util.List;
import org.guardmesh.core.api.session.ClientSession;
import org.guardmesh.core.api.session.SessionListener;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.node.codec.OpusPackets;
import org.guardmesh.node.config.RtpSettings;
import org.guardmesh.node.loop.Log;

/**
 * Sends one talkgroup's speech and command's all-call as a single Opus RTP stream, whoever talks
 * (RFC 7587).
 */
final class VoiceOutput implements SessionListener {
  private static final int PAYLOAD_TYPE = 111;

  /** Capture times jitter, so within this tolerance the frame numbers set the timestamps. */
  private static final long MAX_JITTER_US = 100_000;

  private final RtpGateway gateway;
  private final String talkgroup;
  private final OutboundStream stream;
  private final ClientSession session;
  private boolean isSelected;
  private String refusalMessage = "";
  private int previousSource;
  private long previousNumber;
  private long previousEndUs = Long.MIN_VALUE / 2;

  VoiceOutput(RtpGateway gateway, RtpSettings.Output<String> output) {
    this.gateway = gateway;
    talkgroup = Talkgroups.normalizeName(output.subject());
    stream = new OutboundStream(gateway, output, OpusPackets.SAMPLE_RATE_HZ, () -> {});
    session = gateway.sessions.open(this);
    session.setListening(true);
  }

  /** A selection outlasts every roster change, but a refused one must be repeated. */
  void selectTalkgroup() {
    try {
      session.setTalkgroups(List.of(talkgroup));
      isSelected = true;
    } catch (RefusedException refusal) {
      String message = String.valueOf(refusal.getMessage());
      if (!message.equals(refusalMessage)) {
        refusalMessage = message;
        Log.warn("rtp_voice_outputs: " + message + "; retrying at each roster change");
      }
    }
  }

  @Override
  public void onRosterChanged(int rosterVersion) {
    if (!isSelected) {
      selectTalkgroup();
    }
  }

  @Override
  public void onVoiceFrame(int source, String frameTalkgroup, VoiceFrame frame) {
    if (Talkgroups.normalizeName(frameTalkgroup).equals(talkgroup)) {
      sendFrame(source, frame);
    }
  }

  @Override
  public void onAllCallFrame(int source, VoiceFrame frame) {
    sendFrame(source, frame);
  }

  private void sendFrame(int source, VoiceFrame frame) {
    if (previousEndUs - frame.captureTimeUs() > VoiceFrame.MAX_AGE_US) {
      // Overlapping talkers would otherwise push the stream ever further behind real time.
      gateway.counters.increment(RtpCounter.RTP_DROPPED_LATE);
      return;
    }
    int durationUs = OpusPackets.getDurationUs(frame.payload());
    long expectedUs = previousEndUs + (frame.number() - previousNumber - 1) * durationUs;
    boolean isContinuation =
        source == previousSource && Math.abs(expectedUs - frame.captureTimeUs()) < MAX_JITTER_US;
    long timeUs = Math.max(isContinuation ? expectedUs : frame.captureTimeUs(), previousEndUs);
    stream.sendPacket(PAYLOAD_TYPE, !isContinuation, timeUs, frame.payload());
    gateway.counters.increment(RtpCounter.RTP_FRAMES_OUT);
    previousSource = source;
    previousNumber = frame.number();
    previousEndUs = timeUs + durationUs;
  }
}
