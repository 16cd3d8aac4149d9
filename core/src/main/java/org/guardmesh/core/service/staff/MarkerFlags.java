package org.guardmesh.core.service.staff;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.guardmesh.core.platform.MarkerSet;
import org.guardmesh.core.platform.Storage;

/**
 * Flags that a full disk can still set and that no corruption changes. A flag is clear while an
 * empty marker file exists, so setting it is a deletion.
 */
final class MarkerFlags {
  /** What a later boot must know even if the snapshot beside the markers is old or corrupt. */
  enum Flag {
    /** The snapshot lacks a critical assignment. */
    INCOMPLETE,
    /** The snapshot may lack more than one sign-in. It is set before {@link #HOLDER_CHANGED}. */
    HOLDER_ENDED,
    /** The snapshot lacks a change of this device's holder. */
    HOLDER_CHANGED,
    /** This device has had a sign-in or a sign-out, which a corrupt snapshot loses. */
    HOLDER_ASSIGNED,
    /** This device is suspended. */
    SUSPENDED
  }

  private static final String PREFIX = "staff-v1-";

  /** Follows the first markers. Without it, a missing marker means nothing. */
  private static final String INITIALIZED = "initialized";

  private final MarkerSet markers;
  private final Set<Flag> setAtBoot = EnumSet.noneOf(Flag.class);
  private final Set<Flag> clearAtBoot = EnumSet.noneOf(Flag.class);
  private final MarkerSet initialization;

  MarkerFlags(Storage storage, List<String> namesAtBoot) {
    markers = new MarkerSet(storage, PREFIX + "not-", namesAtBoot);
    initialization = new MarkerSet(storage, PREFIX, namesAtBoot);
    for (Flag flag : Flag.values()) {
      if (markers.contains(getValue(flag))) {
        clearAtBoot.add(flag);
      } else if (initialization.contains(INITIALIZED)) {
        setAtBoot.add(flag);
      }
    }
  }

  /** In a storage without markers, a flag was neither clear nor set. */
  boolean wasClearAtBoot(Flag flag) {
    return clearAtBoot.contains(flag);
  }

  boolean wasSetAtBoot(Flag flag) {
    return setAtBoot.contains(flag);
  }

  /**
   * Sets {@code flags}, clears the others, and then runs {@code onFinished} whatever the outcome.
   */
  void update(Set<Flag> flags, Runnable onFinished) {
    for (Flag flag : Flag.values()) {
      markers.setPresent(getValue(flag), !flags.contains(flag));
    }
    markers.runWhenIdle(
        () -> {
          if (!markers.hasFailure()) {
            initialization.setPresent(INITIALIZED, true);
          }
          onFinished.run();
        });
  }

  private static String getValue(Flag flag) {
    return flag.name().toLowerCase(Locale.ROOT);
  }
}
