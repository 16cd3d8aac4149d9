package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The span of each boot's clips that were evicted or never stored, for the backlog to report. */
final class DroppedClips {
  static final int MAX_BOOT_COUNT = 4;
  private static final int MAX_RANGE_CLIP_COUNT = 0xffff;

  private record Span(int firstIndex, int lastIndex, long startUs, long endUs) {
    Span merge(Span other) {
      return new Span(
          Math.min(firstIndex, other.firstIndex),
          Math.max(lastIndex, other.lastIndex),
          Math.min(startUs, other.startUs),
          Math.max(endUs, other.endUs));
    }
  }

  private final Map<Long, Span> spansByBoot = new LruMap<>(MAX_BOOT_COUNT);

  private boolean mayHaveEmergencySpeech;
  private boolean hasChanged;

  /** Returns whether a clip was added since the last call. */
  boolean pollChange() {
    boolean hadChanged = hasChanged;
    hasChanged = false;
    return hadChanged;
  }

  boolean mayHaveEmergencySpeech() {
    return mayHaveEmergencySpeech;
  }

  /** The times are on this boot's clock. */
  void addClip(ClipId id, long startUs, long endUs, boolean mayBeEmergencySpeech) {
    hasChanged = true;
    mayHaveEmergencySpeech |= mayBeEmergencySpeech;
    spansByBoot.merge(id.bootId(), new Span(id.index(), id.index(), startUs, endUs), Span::merge);
  }

  List<Backlog.Range> listRanges(long nowUs) {
    List<Backlog.Range> ranges = new ArrayList<>();
    spansByBoot.forEach(
        (bootId, span) -> {
          int clipCount = Math.min(MAX_RANGE_CLIP_COUNT, span.lastIndex - span.firstIndex + 1);
          ranges.add(
              new Backlog.Range(
                  new ClipId(bootId, span.lastIndex + 1 - clipCount),
                  clipCount,
                  nowUs - span.startUs,
                  nowUs - span.endUs));
        });
    return ranges;
  }
}
