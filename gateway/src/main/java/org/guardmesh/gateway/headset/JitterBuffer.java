package org.guardmesh.gateway.headset;

import java.util.ArrayDeque;
import org.guardmesh.core.service.voice.VoiceFrame;
import org.guardmesh.gateway.audio.AudioLevel;
import org.guardmesh.gateway.audio.VoiceDecoder;

/**
 * One talker's frames, which play back to back. An underrun lengthens the buffer. Pauses shorten
 * it, and so does dropping a backlog that would be late; see journal/design/headset.md. Times are
 * local.
 */
final class JitterBuffer {
  /** The wait of a talker's first frame, while the jitter is unknown. */
  private static final long INITIAL_MARGIN_US = 30_000;

  /** The wait that the slowest recent frame should have. */
  private static final long MARGIN_US = 15_000;

  /** The buffer shrinks by the wait that no frame of this period needed. */
  private static final long WINDOW_US = 200_000;

  /** A frame with less time until its deadline misses the mouth-to-ear target of 300 ms. */
  private static final long TARGET_SLACK_US = VoiceFrame.MAX_AGE_US - 290_000;

  /** Frames that span more than this are a backlog, and not one bundle. */
  private static final long BACKLOG_US = 70_000;

  private static final double QUIET_DBFS = -40;
  private static final int MAX_CONCEALED_COUNT = 3;
  private static final long IDLE_TIMEOUT_US = 600_000;

  /** A frame must end by {@code deadlineUs}. */
  record Frame(long number, long arrivalUs, long deadlineUs, byte[] payload) {}

  private final VoiceDecoder decoder = new VoiceDecoder(AudioDevice.SAMPLE_RATE_HZ);
  private final ArrayDeque<Frame> frames = new ArrayDeque<>();
  private short[] samples = new short[0];
  private int sampleIndex;
  private boolean isPlaying;
  private long startWaitUs = INITIAL_MARGIN_US;
  private long nextNumber;
  private long lastArrivalUs;
  private long windowEndUs = Long.MIN_VALUE;
  private long minWaitUs;
  private long surplusUs;

  void addFrame(Frame frame) {
    frames.add(frame);
    lastArrivalUs = frame.arrivalUs();
  }

  boolean isIdle(long nowUs) {
    return frames.isEmpty() && nowUs - lastArrivalUs > IDLE_TIMEOUT_US;
  }

  /** Adds the next samples to {@code output}, which the listener hears at {@code playTimeUs}. */
  void addSamples(int[] output, long nowUs, long playTimeUs) {
    for (int index = 0; index < output.length; index++) {
      while (sampleIndex == samples.length) {
        if (!takeFrame(nowUs, playTimeUs + AudioDevice.getDurationUs(index))) {
          return;
        }
      }
      output[index] += samples[sampleIndex++];
    }
  }

  /** Consumes or conceals one frame, and returns false if there is nothing to play yet. */
  private boolean takeFrame(long nowUs, long playTimeUs) {
    Frame frame = frames.peek();
    if (frame == null) {
      isPlaying = false;
      return false;
    }
    long waitUs = nowUs - frame.arrivalUs();
    long slackUs = frame.deadlineUs() - playTimeUs;
    long newestSlackUs = frames.getLast().deadlineUs() - playTimeUs;
    boolean hasBacklog = newestSlackUs - slackUs > BACKLOG_US;
    // On a path that is always slow, dropping frames would gain nothing.
    boolean canCatchUp = newestSlackUs > TARGET_SLACK_US + BACKLOG_US;
    long minSlackUs = canCatchUp ? TARGET_SLACK_US : 0;
    if (!isPlaying && waitUs < startWaitUs && !hasBacklog && slackUs > Speaker.BLOCK_US * 2) {
      return false;
    }
    long missingCount = isPlaying ? frame.number() - nextNumber : 0;
    if (missingCount > 0
        && missingCount <= MAX_CONCEALED_COUNT
        && samples.length > 0
        && slackUs > minSlackUs + 2 * AudioDevice.getDurationUs(samples.length)) {
      nextNumber++;
      setSamples(decoder.concealLoss(samples.length));
      return true;
    }
    frames.remove();
    nextNumber = frame.number() + 1;
    short[] decoded = decoder.decodePacket(frame.payload());
    long durationUs = AudioDevice.getDurationUs(decoded.length);
    if (slackUs >= Math.max(durationUs, minSlackUs) && !dropIfSurplus(decoded, waitUs, nowUs)) {
      isPlaying = true;
      startWaitUs = MARGIN_US;
      setSamples(decoded);
    }
    return true;
  }

  private void setSamples(short[] newSamples) {
    samples = newSamples;
    sampleIndex = 0;
  }

  private boolean dropIfSurplus(short[] decoded, long waitUs, long nowUs) {
    if (nowUs >= windowEndUs) {
      surplusUs = minWaitUs - MARGIN_US;
      minWaitUs = waitUs;
      windowEndUs = nowUs + WINDOW_US;
    }
    minWaitUs = Math.min(minWaitUs, waitUs);
    surplusUs = Math.min(surplusUs, waitUs - MARGIN_US);
    long durationUs = AudioDevice.getDurationUs(decoded.length);
    boolean isDropped = surplusUs >= durationUs && AudioLevel.measureDbfs(decoded) < QUIET_DBFS;
    if (isDropped) {
      surplusUs -= durationUs;
      minWaitUs -= durationUs;
    }
    return isDropped;
  }
}
