package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import org.guardmesh.node.codec.OpusPackets;
import org.guardmesh.node.evidence.RecordReader;
import org.jspecify.annotations.Nullable;

/**
 * Writes voice frames to a file. Players close holes in an audio track, so it fills them to keep
 * real time.
 */
final class OpusTrack {
  /** Capture times jitter, so only a larger difference from the track's length is a pause. */
  private static final long MAX_JITTER_US = 100_000;

  /** 20 ms of silence: a CELT frame with its silence flag set (RFC 6716, section 4.3). */
  private static final byte[] SILENCE = {(byte) 0xf8, (byte) 0xff, (byte) 0xfe};

  private final MatroskaFile file;
  private final RecordReader reader;
  private final ArrayDeque<Frame> frames;
  private final long originUs;
  private @Nullable Frame last;
  private long lengthUs;

  /** {@code originUs} is the recording time at which {@code file} starts. */
  OpusTrack(MatroskaFile file, RecordReader reader, List<Frame> frames, long originUs) {
    this.file = file;
    this.reader = reader;
    this.frames = new ArrayDeque<>(frames);
    this.originUs = originUs;
  }

  /** Writes the packets that start before the recording time {@code endUs}. */
  void writeUntil(long endUs) throws IOException {
    while (!frames.isEmpty() && originUs + lengthUs < endUs) {
      Frame next = frames.element();
      long pauseUs = next.timeUs() - originUs - lengthUs;
      if (pauseUs > (last == null ? OpusPackets.getDurationUs(SILENCE) / 2 : MAX_JITTER_US)) {
        last = null;
        writePacket(SILENCE);
      } else {
        writeFrame(frames.remove());
      }
    }
  }

  private void writeFrame(Frame frame) throws IOException {
    boolean isSameTalkgroup = last != null && last.label().equals(frame.label());
    if (last != null && !isSameTalkgroup && frame.timeUs() - last.timeUs() < MAX_JITTER_US) {
      return; // One microphone feeds two talkgroups at once.
    }
    byte[] packet = reader.readRecord(frame.address()).payload();
    if (last != null && isSameTalkgroup) {
      long missingCount =
          Math.min(
              frame.number() - last.number() - 1,
              MAX_JITTER_US / OpusPackets.getDurationUs(packet));
      for (; missingCount > 0 && originUs + lengthUs < frame.timeUs(); missingCount--) {
        writePacket(OpusPackets.createLossMarker(packet));
      }
    }
    writePacket(packet);
    last = frame;
  }

  private void writePacket(byte[] packet) throws IOException {
    file.addAudioPacket(lengthUs / 1000, packet);
    lengthUs += OpusPackets.getDurationUs(packet);
  }
}
