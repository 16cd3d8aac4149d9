package org.guardmesh.core.api.session;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.voice.VoiceFrame;

/** One talker's uninterrupted speech on one talkgroup, as this device received it. */
public final class HeardTransmission {
  /** Both limits admit a press of the longest duration, 60 s, at the console's bitrate. */
  static final int MAX_BYTES = 256 * 1024;

  static final long MAX_DURATION_US = 62_000_000;

  private static final int INITIAL_BYTES = 4096;
  private static final int FRAME_HEADER_BYTES = 2 * Character.BYTES;

  /** A payload, and its capture time relative to the first frame's. */
  public record Frame(int offsetMs, byte[] payload) {}

  private final long id;
  private final int source;
  private final Identity talker;
  private final String talkgroup;
  private final long startUs;
  private ByteBuffer frames = ByteBuffer.allocate(INITIAL_BYTES);
  private int lastOffsetMs;
  private long lastArrivalUs;

  HeardTransmission(long id, Speech first, Identity talker) {
    this.id = id;
    this.talker = talker;
    source = first.source();
    talkgroup = first.talkgroup();
    startUs = first.frame().captureTimeUs();
  }

  public long getId() {
    return id;
  }

  public int getSource() {
    return source;
  }

  /** Returns who held the source device at the first frame. */
  public Identity getTalker() {
    return talker;
  }

  public String getTalkgroup() {
    return talkgroup;
  }

  /** Returns the capture time of the first frame, on the device clock. */
  public long getStartUs() {
    return startUs;
  }

  public int getLastOffsetMs() {
    return lastOffsetMs;
  }

  public List<Frame> readFrames() {
    List<Frame> result = new ArrayList<>();
    ByteBuffer reader = ByteBuffer.wrap(frames.array(), 0, frames.position());
    while (reader.hasRemaining()) {
      Frame frame = new Frame(reader.getChar(), new byte[reader.getChar()]);
      reader.get(frame.payload());
      result.add(frame);
    }
    return result;
  }

  long getLastArrivalUs() {
    return lastArrivalUs;
  }

  boolean canAppend(VoiceFrame frame) {
    return frame.captureTimeUs() - startUs <= MAX_DURATION_US
        && frames.position() + FRAME_HEADER_BYTES + frame.payload().length <= MAX_BYTES;
  }

  void appendFrame(VoiceFrame frame, long nowUs) {
    if (frames.remaining() < FRAME_HEADER_BYTES + frame.payload().length) {
      frames = ByteBuffer.allocate(2 * frames.capacity()).put(frames.array(), 0, frames.position());
    }
    // A capture time is a lower bound, so it can decrease between chunks.
    lastOffsetMs = (int) Math.max(lastOffsetMs, (frame.captureTimeUs() - startUs) / 1000);
    frames.putChar((char) lastOffsetMs).putChar((char) frame.payload().length).put(frame.payload());
    lastArrivalUs = nowUs;
  }
}
