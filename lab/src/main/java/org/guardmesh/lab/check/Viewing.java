package org.guardmesh.lab.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One {@code watch} request and what the viewer got. */
final class Viewing extends Request {
  final int source;
  final CaptureLog.Decoder decoder = new CaptureLog.Decoder();
  final CaptureLog.Decoder previewDecoder = new CaptureLog.Decoder();
  final Samples showTimesMs = new Samples();
  final BitSet liveShows = new BitSet();
  final Samples refusalTimesMs = new Samples();

  /** When the viewer had an unexpired picture. Its requests for one source share this. */
  final Spans.Builder visibleSpans;

  private final List<String> refusalReasons = new ArrayList<>();

  Viewing(int device, int source, double startMs, @Nullable Viewing previous) {
    super(device, startMs);
    this.source = source;
    visibleSpans = previous == null ? new Spans.Builder() : previous.visibleSpans;
  }

  void addRefusal(String reason, double timeMs) {
    refusalReason = reason;
    refusalReasons.add(reason);
    refusalTimesMs.add(timeMs);
  }

  /** Returns the reason that stood for longest between two consecutive frames, if any did. */
  @Nullable String findMainRefusal(double fromMs, double untilMs) {
    Map<String, Double> durationsMs = new HashMap<>();
    for (int index = 0; refusalTimesMs.getOrInfinity(index) < untilMs; index++) {
      double timeMs = refusalTimesMs.getOrInfinity(index);
      if (timeMs >= fromMs) {
        double nextMs = Math.min(refusalTimesMs.getOrInfinity(index + 1), untilMs);
        durationsMs.merge(refusalReasons.get(index), nextMs - timeMs, Double::sum);
      }
    }
    return durationsMs.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .orElse(null);
  }
}
