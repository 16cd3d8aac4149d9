package org.guardmesh.core.service.staff;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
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
  private static final String INITIALIZED_FILE = PREFIX + "initialized";

  private final Storage storage;
  private final Set<Flag> setAtBoot = EnumSet.noneOf(Flag.class);
  private final Set<Flag> clearAtBoot = EnumSet.noneOf(Flag.class);

  /** The state after the queued operations. A flag whose last operation failed has no entry. */
  private final Map<Flag, Boolean> queuedStates = new EnumMap<>(Flag.class);

  private final List<Runnable> callbacks = new ArrayList<>();
  private boolean isInitialized;
  private int pendingCount;

  MarkerFlags(Storage storage, List<String> namesAtBoot) {
    this.storage = storage;
    isInitialized = namesAtBoot.contains(INITIALIZED_FILE);
    for (Flag flag : Flag.values()) {
      boolean isAbsent = !namesAtBoot.contains(getFileName(flag));
      queuedStates.put(flag, isAbsent);
      if (!isAbsent) {
        clearAtBoot.add(flag);
      } else if (isInitialized) {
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
      boolean isSet = flags.contains(flag);
      if (!Boolean.valueOf(isSet).equals(queuedStates.put(flag, isSet))) {
        writeMarker(flag, isSet);
      }
    }
    callbacks.add(onFinished);
    finishIfIdle();
  }

  private void writeMarker(Flag flag, boolean isSet) {
    pendingCount++;
    Storage.Completion completion =
        failure -> {
          pendingCount--;
          if (failure != null) {
            queuedStates.remove(flag);
          }
          finishIfIdle();
        };
    if (isSet) {
      storage.delete(getFileName(flag), completion);
    } else {
      storage.append(getFileName(flag), new byte[0], completion);
    }
  }

  private void finishIfIdle() {
    if (pendingCount > 0) {
      return;
    }
    if (!isInitialized && queuedStates.size() == Flag.values().length) {
      isInitialized = true;
      storage.append(INITIALIZED_FILE, new byte[0], failure -> isInitialized = failure == null);
    }
    List<Runnable> finished = List.copyOf(callbacks);
    callbacks.clear();
    finished.forEach(Runnable::run);
  }

  private static String getFileName(Flag flag) {
    return PREFIX + "not-" + flag.name().toLowerCase(Locale.ROOT);
  }
}
