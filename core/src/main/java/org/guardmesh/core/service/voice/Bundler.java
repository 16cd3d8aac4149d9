package org.guardmesh.core.service.voice;

import java.util.ArrayList;
import java.util.List;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.transport.Stream;
import org.guardmesh.core.wire.WireReader;
import org.guardmesh.core.wire.WireWriter;

/** Packs a talker's frames into chunks. One datagram for three frames saves most of the airtime. */
final class Bundler {
  /** Three 20 ms frames span 40 ms. */
  private static final long BUNDLE_SPAN_US = 38_000;

  private static final long FLUSH_DELAY_US = 55_000;

  /** Empty chunks after the last one reveal its loss in time for a repair. */
  private static final int TRAILER_COUNT = 2;

  private final NodeContext context;
  private final Stream stream;
  private final Timer timer;
  private final WireWriter bundle = new WireWriter();
  private long firstCaptureUs;
  private int remainingTrailerCount;

  Bundler(NodeContext context, Stream stream) {
    this.context = context;
    this.stream = stream;
    timer = context.createTimer(this::flush);
  }

  /** Returns the frames of a chunk, dated from its capture time. */
  static List<VoiceFrame> unpack(byte[] data, long captureUs) {
    WireReader reader = new WireReader(data);
    List<VoiceFrame> frames = new ArrayList<>(3);
    // Every chunk ends with a zero length, so that a trailer is not empty.
    for (int length = reader.readVarint(VoiceFrame.MAX_PAYLOAD_BYTES + 1);
        length > 0;
        length = reader.readVarint(VoiceFrame.MAX_PAYLOAD_BYTES + 1)) {
      frames.add(
          new VoiceFrame(
              reader.readVarint(),
              captureUs + reader.readVarint((int) VoiceFrame.MAX_AGE_US),
              reader.readBytes(length - 1)));
    }
    return frames;
  }

  void add(VoiceFrame frame) {
    long offsetUs = frame.captureTimeUs() - firstCaptureUs;
    if (bundle.getSize() > 0
        && (offsetUs < 0
            || offsetUs > 2 * BUNDLE_SPAN_US
            || bundle.getSize() + frame.payload().length + 16 > Stream.MAX_VOICE_CHUNK_BYTES)) {
      flush();
    }
    if (bundle.getSize() == 0) {
      firstCaptureUs = frame.captureTimeUs();
      timer.scheduleAt(context.getNowUs() + FLUSH_DELAY_US);
    }
    bundle.writeVarint(frame.payload().length + 1L);
    bundle.writeVarint(frame.number());
    bundle.writeVarint(frame.captureTimeUs() - firstCaptureUs);
    bundle.writeBytes(frame.payload());
    remainingTrailerCount = TRAILER_COUNT;
    // On slow hosts, a long path needs the time that the third frame would take.
    if (frame.captureTimeUs() - firstCaptureUs
        >= BUNDLE_SPAN_US / (stream.isLatencyBound() ? 2 : 1)) {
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
    stream.append(0, firstCaptureUs, bundle.toByteArray(), false, false, true);
    bundle.truncate(0);
    if (remainingTrailerCount > 0) {
      timer.scheduleAt(nowUs + FLUSH_DELAY_US);
    }
  }
}
