package org.guardmesh.lab.check;

import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The captured frames of one medium, and the checks that apply to each delivered frame. */
final class CaptureLog {
  private final String medium;
  private final double maxAgeMs;
  private final Promise stalePromise;
  private final Findings findings;
  private final Map<Integer, Map<Long, Capture>> capturesBySource = new TreeMap<>();
  private final Samples agesMs = new Samples();

  /** What one decoder has received from one source. */
  static final class Decoder {
    private final BitSet receivedIndexes = new BitSet();

    /** A source's speech on each talkgroup is a stream of its own. */
    private final Map<String, Long> latestFrameByTalkgroup = new TreeMap<>();
  }

  CaptureLog(String medium, double maxAgeMs, Promise stalePromise, Findings findings) {
    this.medium = medium;
    this.maxAgeMs = maxAgeMs;
    this.stalePromise = stalePromise;
    this.findings = findings;
  }

  void add(
      int source,
      long frame,
      double timeMs,
      ShedOrder.Tier tier,
      @Nullable Long reference,
      String talkgroup) {
    Map<Long, Capture> captures =
        capturesBySource.computeIfAbsent(source, unused -> new LinkedHashMap<>());
    captures.put(frame, new Capture(captures.size(), timeMs, tier, reference, talkgroup));
  }

  /** Checks a delivered frame and returns its capture, or null if it was never captured. */
  @Nullable Capture checkDelivery(
      Decoder decoder, int device, int source, long frame, double timeMs) {
    Map<Long, Capture> captures = capturesBySource.getOrDefault(source, Map.of());
    Capture capture = captures.get(frame);
    if (capture == null) {
      addViolation(Promise.CORRUPT, device, source, frame, "that was never captured");
      return null;
    }
    double ageMs = timeMs - capture.timeMs();
    agesMs.add(ageMs);
    if (ageMs > maxAgeMs) {
      addViolation(stalePromise, device, source, frame, "at age " + Math.round(ageMs) + " ms");
    }
    long latestFrame =
        decoder.latestFrameByTalkgroup.getOrDefault(capture.talkgroup(), Long.MIN_VALUE);
    if (frame <= latestFrame) {
      addViolation(Promise.MEDIA_ORDER, device, source, frame, "after " + latestFrame);
    }
    if (capture.reference() != null) {
      Capture reference = captures.get(capture.reference());
      if (reference == null || !decoder.receivedIndexes.get(reference.index())) {
        addViolation(
            Promise.VIDEO_UNDECODABLE, device, source, frame, "without " + capture.reference());
      }
    }
    decoder.receivedIndexes.set(capture.index());
    decoder.latestFrameByTalkgroup.put(capture.talkgroup(), Math.max(latestFrame, frame));
    return capture;
  }

  private void addViolation(Promise promise, int device, int source, long frame, String detail) {
    findings.addViolation(
        promise, "device %d got %s frame %d of %d %s", device, medium, frame, source, detail);
  }

  /**
   * Tells {@code consumer} whether {@code decoder} received each of {@code captures} whose whole
   * lifetime lies in {@code eligible}.
   */
  void forEachDueFrame(
      Collection<Capture> captures,
      Spans eligible,
      Decoder decoder,
      BiConsumer<Capture, Boolean> consumer) {
    for (int span = 0; span < eligible.getCount(); span++) {
      for (Capture capture : captures) {
        if (eligible.getStartMs(span) <= capture.timeMs()
            && capture.timeMs() < eligible.getEndMs(span) - maxAgeMs) {
          consumer.accept(capture, decoder.receivedIndexes.get(capture.index()));
        }
      }
    }
  }

  Set<Integer> getSources() {
    return capturesBySource.keySet();
  }

  Collection<Capture> getCaptures(int source) {
    return capturesBySource.getOrDefault(source, Map.of()).values();
  }

  /** Reports a source that captured well under {@code framesPerSecond} for {@code activeMs}. */
  void checkRate(int source, double activeMs, int framesPerSecond) {
    int frameCount = getCaptures(source).size();
    if (frameCount + 2 < WorkloadCheck.MIN_RATE_SHARE * framesPerSecond * activeMs / 1000) {
      findings.addViolation(
          Promise.WORKLOAD,
          "device %d captured %d %s frames in %.0f ms",
          source,
          frameCount,
          medium,
          activeMs);
    }
  }

  void finish() {
    findings.addDistribution(medium + "_age", agesMs);
  }
}
