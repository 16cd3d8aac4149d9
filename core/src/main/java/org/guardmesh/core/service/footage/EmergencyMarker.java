package org.guardmesh.core.service.footage;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.guardmesh.core.platform.NodeContext;

/** Marks the clips of this device's emergencies, with their pre-roll and their keyframes. */
final class EmergencyMarker {
  /** The footage of this time before an emergency is part of it. */
  static final long PRE_ROLL_US = 30_000_000;

  private final NodeContext context;
  private final ClipStore store;
  private final BooleanSupplier hasOpenEmergency;
  private final long bootId;
  private final long bootUs;

  /**
   * The clips of earlier boots, from newest to oldest, until the first emergency has marked them.
   */
  private final List<StoredClip> earlierClips;

  private boolean wasOpen;
  private boolean isNew;

  /** The latest emergency's period. A frame may be written long after its resolution. */
  private long startUs = Long.MAX_VALUE;

  private long endUs = Long.MIN_VALUE;

  EmergencyMarker(
      NodeContext context, ClipStore store, BooleanSupplier hasOpenEmergency, long bootId) {
    this.context = context;
    this.store = store;
    this.hasOpenEmergency = hasOpenEmergency;
    this.bootId = bootId;
    bootUs = context.getNowUs();
    earlierClips = new ArrayList<>(store.getClips());
    Collections.reverse(earlierClips);
  }

  /**
   * Extends the period while an emergency is open. A new emergency starts a new period, unless a
   * frame of the last one is unwritten: {@code unwrittenUs} is the oldest such capture time.
   */
  void updatePeriod(long unwrittenUs) {
    boolean isOpen = hasOpenEmergency.getAsBoolean();
    if (isOpen) {
      if (!wasOpen && unwrittenUs > endUs) {
        startUs = context.getNowUs() - PRE_ROLL_US;
      }
      endUs = context.getNowUs();
    }
    isNew = isOpen && (isNew || !wasOpen);
    wasOpen = isOpen;
  }

  boolean pollNewEmergency() {
    boolean wasNew = isNew;
    isNew = false;
    return wasNew;
  }

  /** Returns whether an emergency was open after the start of {@code clip}. */
  boolean hasEmergencySince(StoredClip clip) {
    return clip.startUs <= endUs;
  }

  void markClips() {
    if (startUs < bootUs) {
      markEarlierBoots();
    }
    store
        .selectWithDependencies(
            clip ->
                clip.id.bootId() == bootId
                    ? hasEmergencySince(clip) && clip.endUs > startUs
                    : clip.isEmergency)
        .forEach(store::markEmergency);
  }

  /**
   * Marks what may be pre-roll. No clock measures a restart, so it counts as instantaneous. The
   * keyframes of these clips are unknown, so one keyframe interval of adjacent clips is marked too.
   */
  private void markEarlierBoots() {
    long remainingUs = bootUs - startUs;
    StoredClip later = null;
    for (StoredClip clip : earlierClips) {
      boolean isSameBoot = later != null && later.id.bootId() == clip.id.bootId();
      long distanceUs = later != null && isSameBoot ? later.startUs - clip.startUs : 0;
      boolean isPreRoll = remainingUs > Math.max(0, distanceUs - ClipManifest.MAX_DURATION_US);
      boolean mayHaveKeyframe =
          isSameBoot
              && distanceUs < 2 * ClipManifest.MAX_DURATION_US
              && remainingUs > -FootageService.MAX_KEYFRAME_INTERVAL_US;
      if (!isPreRoll && !mayHaveKeyframe) {
        break;
      }
      clip.isEmergency = true;
      remainingUs -= distanceUs;
      later = clip;
    }
    earlierClips.clear();
  }
}
