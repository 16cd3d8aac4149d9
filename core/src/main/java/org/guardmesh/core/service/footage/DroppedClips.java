package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The span of each boot's clips that were evicted or never stored, for the backlog to report. */
final class DroppedClips {
  static final int MAX_BOOT_COUNT = 4;
  private static final int MAX_RANGE_CLIP_COUNT = 0xffff;

  /** The boot's ID, and the indexes of its first and last dropped clip. */
  private static final Pattern FILE_NAME =
      Pattern.compile("dropped-v1_([0-9a-f]{1,14})_(\\d{1,9})_(\\d{1,9})");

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
  private final MarkerFiles markers;

  private boolean mayHaveEmergencySpeech;
  private boolean hasChanged;

  /**
   * Restores the unreported spans. They have no times, which a recorder ignores for earlier boots.
   */
  DroppedClips(FootageStorage storage, long nowUs) throws IOException {
    markers = new MarkerFiles(storage, FILE_NAME);
    for (Matcher match : markers.listMatches()) {
      long bootId = Long.parseLong(match.group(1), 16);
      for (String index : List.of(match.group(2), match.group(3))) {
        addClip(new ClipId(bootId, Integer.parseInt(index)), nowUs, nowUs, true);
      }
    }
  }

  /**
   * Stores what the next boot must report: the spans if {@code isUnreported}, and {@code
   * blockedId}, the clip whose frames wait in memory for free space.
   */
  void updateMarkers(boolean isUnreported, @Nullable ClipId blockedId) {
    List<String> names = new ArrayList<>();
    if (isUnreported) {
      spansByBoot.forEach(
          (bootId, span) -> names.add(formatFileName(bootId, span.firstIndex, span.lastIndex)));
    }
    if (blockedId != null) {
      names.add(formatFileName(blockedId.bootId(), blockedId.index(), blockedId.index()));
    }
    markers.storeNames(names);
  }

  private static String formatFileName(long bootId, int firstIndex, int lastIndex) {
    return String.format(Locale.ROOT, "dropped-v1_%x_%d_%d", bootId, firstIndex, lastIndex);
  }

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
