package org.guardmesh.node.evidence.export;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.guardmesh.core.crypto.Identity;
import org.guardmesh.core.service.footage.ClipFrame;
import org.jspecify.annotations.Nullable;

/** The periods in which a device's input discarded its video, or its speech. */
final class DiscardedMedia {
  /** Covers the difference between the offsets of two clips, and between a frame and a discard. */
  private static final long TOLERANCE_US = 20_000;

  private record Period(long startUs, long endUs, @Nullable Identity holder, String cause) {}

  private final String detailPrefix;
  private final List<Period> periods = new ArrayList<>();

  DiscardedMedia(String detailPrefix) {
    this.detailPrefix = detailPrefix;
  }

  /** Adds a {@code marker} whose period ends at {@code endUs}. Markers are added in order. */
  void addMarker(ClipFrame marker, long endUs, @Nullable Identity holder) {
    Period period = new Period(endUs - marker.reference(), endUs, holder, marker.label());
    Period last = periods.isEmpty() ? null : periods.get(periods.size() - 1);
    if (last != null
        && Math.abs(period.startUs - last.endUs) < TOLERANCE_US
        && Objects.equals(holder, last.holder)) {
      periods.set(periods.size() - 1, new Period(last.startUs, endUs, holder, last.cause));
    } else {
      periods.add(period);
    }
  }

  void markGaps(GapListener listener) {
    for (Period period : periods) {
      listener.onGap(
          Timeline.GAP, period.startUs, period.endUs, period.holder, detailPrefix + period.cause);
    }
  }

  /** Returns a listener that passes on only the gaps that no period explains. */
  GapListener omitExplainedGaps(GapListener listener) {
    return (event, startUs, endUs, holder, detail) -> {
      if (periods.stream()
          .noneMatch(
              period ->
                  period.startUs - TOLERANCE_US <= startUs
                      && endUs <= period.endUs + TOLERANCE_US)) {
        listener.onGap(event, startUs, endUs, holder, detail);
      }
    };
  }
}
