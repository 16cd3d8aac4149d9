package org.guardmesh.core.service.voice;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.message.MediaProfile;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Packs a talker's frames into chunks. One datagram for three frames saves most of the airtime. */
final class Bundler {
  /** The largest payload, after end-to-end encryption. */
  static final int MAX_FRAME_BYTES = VoiceFrame.MAX_PAYLOAD_BYTES + 48;

  /** Three 20 ms frames span 40 ms. */
  private static final long NORMAL_SPAN_US = 38_000;

  private static final long FRAME_INTERVAL_US = 20_000;

  /** Each this many simultaneous talkers add a frame to every chunk. */
  private static final int TALKERS_PER_EXTRA_FRAME = 5;

  private static final int MAX_EXTRA_FRAME_COUNT = 3;
  private static final long FLUSH_MARGIN_US = 17_000;

  /** Empty chunks after the last one reveal its loss in time for a repair. */
  private static final int TRAILER_COUNT = 2;

  /** Receives each chunk with the capture time of its first frame. */
  interface Output {
    void append(long captureUs, byte[] chunk);
  }

  private final NodeContext context;
  private final Output output;
  private final Timer timer;
  private final WireWriter bundle = new WireWriter();
  private long firstCaptureUs;
  private long flushDelayUs;
  private int remainingTrailerCount;

  Bundler(NodeContext context, Output output) {
    this.context = context;
    this.output = output;
    timer = context.createTimer(this::flush);
  }

  /** Returns the frames of a chunk, dated from its capture time. */
  static List<VoiceFrame> unpack(byte[] data, long captureUs) {
    WireReader reader = new WireReader(data);
    List<VoiceFrame> frames = new ArrayList<>(3);
    // Every chunk ends with a zero length, so that a trailer is not empty.
    for (int length = reader.readVarint(MAX_FRAME_BYTES + 1);
        length > 0;
        length = reader.readVarint(MAX_FRAME_BYTES + 1)) {
      frames.add(
          new VoiceFrame(
              reader.readVarint(),
              captureUs + reader.readVarint((int) VoiceFrame.MAX_AGE_US),
              reader.readBytes(length - 1)));
    }
    return frames;
  }

  /**
   * Returns the speech that a chunk spans. Many talkers trade delay for fewer datagrams, and on
   * slow hosts a long path needs the time that the third frame would take. So does an emergency
   * that may cross a campus, where the shorter interval also reveals each loss sooner.
   */
  static long getSpanUs(int talkerCount, boolean isLatencyBound, boolean isDistantEmergency) {
    int extraCount = Math.min(MAX_EXTRA_FRAME_COUNT, talkerCount / TALKERS_PER_EXTRA_FRAME);
    return NORMAL_SPAN_US
        + FRAME_INTERVAL_US
            * (isLatencyBound || (isDistantEmergency && extraCount == 0) ? -1 : extraCount);
  }

  void add(VoiceFrame frame, long spanUs) {
    flushDelayUs = spanUs + FLUSH_MARGIN_US;
    long offsetUs = frame.captureTimeUs() - firstCaptureUs;
    if (bundle.getSize() > 0
        && (offsetUs < 0
            || offsetUs > spanUs + NORMAL_SPAN_US
            || bundle.getSize() + frame.payload().length + 16
                > MediaProfile.VOICE.maxChunkBytes())) {
      flush();
    }
    if (bundle.getSize() == 0) {
      firstCaptureUs = frame.captureTimeUs();
      timer.scheduleAt(context.getNowUs() + flushDelayUs);
    }
    bundle.writeVarint(frame.payload().length + 1L);
    bundle.writeVarint(frame.number());
    bundle.writeVarint(frame.captureTimeUs() - firstCaptureUs);
    bundle.writeBytes(frame.payload());
    remainingTrailerCount = TRAILER_COUNT;
    if (frame.captureTimeUs() - firstCaptureUs >= spanUs) {
      flush();
    }
  }

  private void flush() {
    long nowUs = context.getNowUs();
    if (bundle.getSize() == 0) {
      firstCaptureUs = nowUs;
      remainingTrailerCount--;
    }
    bundle.writeVarint(0);
    output.append(firstCaptureUs, bundle.toByteArray());
    bundle.truncate(0);
    if (remainingTrailerCount > 0) {
      timer.scheduleAt(nowUs + flushDelayUs);
    }
  }
}
