package org.guardmesh.gateway.patch;

import java.util.Arrays;
import org.guardmesh.core.crypto.Talkgroups;
import org.guardmesh.gateway.audio.VoiceDecoder;
import org.guardmesh.gateway.audio.VoiceEncoder;
import org.guardmesh.node.api.MediaFrames;
import org.guardmesh.node.codec.OpusPackets;

/**
 * Sends the mesh's speech to a radio gateway, one talker at a time. Each frame leaves as it
 * arrives, because the radio gateway has a jitter buffer of its own.
 */
final class RadioOutput {
  /** A talker keeps the stream through a gap of this length, unless the all-call takes it. */
  private static final long TALKER_TIMEOUT_US = 150_000;

  /** After a longer silence, a talker's frame starts a new talkspurt. */
  private static final long TALKSPURT_TIMEOUT_US = 400_000;

  private static final long MAX_LOST_FRAME_COUNT = 20;

  /** Sends a payload whose first sample has the local time {@code timeUs}. */
  interface Sender {
    void sendPacket(byte[] payload, long timeUs, boolean isMarked);
  }

  private final RadioCodec codec;
  private final Sender sender;
  private VoiceDecoder decoder;
  private int source;
  private String talkgroup = "";
  private long lastNumber;
  private long lastArrivalUs = Long.MIN_VALUE / 2;
  private long streamTimeUs = Long.MIN_VALUE / 2;
  private long playoutEndUs = Long.MIN_VALUE / 2;

  RadioOutput(RadioCodec codec, Sender sender) {
    this.codec = codec;
    this.sender = sender;
    decoder = new VoiceDecoder(codec.getSampleRateHz());
  }

  /** Returns the local time until which a receiver plays what has been sent. */
  long getPlayoutEndUs() {
    return playoutEndUs;
  }

  void sendFrame(MediaFrames.Voice voice, long nowUs) {
    boolean isSameTalker = voice.source() == source && voice.talkgroup().equals(talkgroup);
    boolean takesOver =
        voice.talkgroup().equals(Talkgroups.ALL) && !talkgroup.equals(Talkgroups.ALL);
    if (!isSameTalker && !takesOver && nowUs - lastArrivalUs < TALKER_TIMEOUT_US) {
      return;
    }
    byte[] payload = voice.frame().payload();
    long durationUs = OpusPackets.getDurationUs(payload);
    long lostCount = voice.frame().number() - lastNumber - 1;
    boolean isFirst =
        !isSameTalker
            || nowUs - lastArrivalUs > TALKSPURT_TIMEOUT_US
            || lostCount < 0
            || lostCount > MAX_LOST_FRAME_COUNT;
    if (isFirst) {
      decoder = new VoiceDecoder(codec.getSampleRateHz());
      streamTimeUs = Math.max(streamTimeUs, nowUs);
    } else {
      streamTimeUs += lostCount * durationUs;
    }
    source = voice.source();
    talkgroup = voice.talkgroup();
    lastNumber = voice.frame().number();
    lastArrivalUs = nowUs;
    sendPayload(payload, isFirst);
    streamTimeUs += durationUs;
    playoutEndUs =
        Math.min(Math.max(playoutEndUs, nowUs) + durationUs, nowUs + TALKSPURT_TIMEOUT_US);
  }

  private void sendPayload(byte[] payload, boolean isFirst) {
    if (codec == RadioCodec.OPUS) {
      sender.sendPacket(payload, streamTimeUs, isFirst);
      return;
    }
    byte[] codes = G711.getInstance(codec).encodeSamples(decoder.decodePacket(payload));
    int packetLength = VoiceEncoder.getFrameLength(codec.getSampleRateHz());
    for (int offset = 0; offset < codes.length; offset += packetLength) {
      sender.sendPacket(
          Arrays.copyOfRange(codes, offset, Math.min(codes.length, offset + packetLength)),
          streamTimeUs + offset / packetLength * VoiceEncoder.FRAME_US,
          isFirst && offset == 0);
    }
  }
}
