package org.guardmesh.core.service.footage;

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
    store
        .selectWithDependencies(
            clip -> clip.id.bootId() == bootId && hasEmergencySince(clip) && clip.endUs > startUs)
        .forEach(store::markEmergency);
  }
}
