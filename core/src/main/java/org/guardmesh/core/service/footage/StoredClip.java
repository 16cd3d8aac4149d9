package org.guardmesh.core.service.footage;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A clip on this device's disk. Its file name has all that a start needs, so no file is read then.
 */
final class StoredClip {
  /** An empty file with a clip's name and this suffix marks it as an emergency's footage. */
  static final String EMERGENCY_SUFFIX = ".emergency";

  private static final Pattern FILE_NAME =
      Pattern.compile(
          "(clip|still)-v1_(\\d{1,18})_(\\d{1,18})_(\\d{1,9})_(-?\\d{1,18})_(-?\\d{1,15})");

  static final int NO_INDEX = -1;

  /** The order of eviction. Footage never evicts a clip of a later constant. */
  enum Priority {
    /** One recorder has signed for the clip, and another has not. */
    RECEIPTED,
    ROUTINE,
    PHOTO,
    EMERGENCY
  }

  /** Orders the clips of all boots by age, without a wall clock. */
  final long sequence;

  final ClipId id;
  final long startUs;
  final long startWallMs;
  final boolean isPhoto;

  /** The recorders that have signed for the clip. */
  final Set<Integer> receiptSigners = new HashSet<>();

  /** The signers whose receipt file is synced or being written. */
  final Set<Integer> storedSigners = new HashSet<>();

  long endUs;
  long byteCount;
  boolean isEmergency;

  /** Whether the file that marks it as an emergency's footage is synced or being written. */
  boolean hasMarker;

  /** Whether a recorder has requested it for an export. */
  boolean isAwaited;

  /**
   * The index of the clip with the keyframe that its first picture needs. It is {@link #NO_INDEX}
   * without video, and for a clip of an earlier boot.
   */
  int keyframeIndex = NO_INDEX;

  boolean hasKeyframe;

  /** Whether it has speech on any emergency channel, or is of an earlier boot and so unread. */
  boolean mayHaveEmergencySpeech;

  /** Moves an unreadable or rejected clip behind the others, so that it does not block them. */
  int readFailureCount;

  /** The time until which a rejected clip is not offered. */
  long nextOfferUs = Long.MIN_VALUE;

  /** The SHA-256 of the manifest that was last served, which a receipt must name. */
  byte @Nullable [] manifestHash;

  StoredClip(long sequence, ClipId id, long startUs, long startWallMs, boolean isPhoto) {
    this.sequence = sequence;
    this.id = id;
    this.startUs = startUs;
    this.startWallMs = startWallMs;
    this.isPhoto = isPhoto;
    endUs = startUs;
  }

  /** Returns the clip of an earlier boot, or null if {@code fileName} is not a clip's. */
  static @Nullable StoredClip parseFileName(String fileName) {
    Matcher matcher = FILE_NAME.matcher(fileName);
    if (!matcher.matches()) {
      return null;
    }
    StoredClip clip =
        new StoredClip(
            Long.parseLong(matcher.group(2)),
            new ClipId(Long.parseLong(matcher.group(3)), Integer.parseInt(matcher.group(4))),
            Long.parseLong(matcher.group(5)),
            Long.parseLong(matcher.group(6)),
            "still".equals(matcher.group(1)));
    clip.endUs += clip.isPhoto ? 0 : ClipManifest.MAX_DURATION_US;
    clip.mayHaveEmergencySpeech = !clip.isPhoto;
    return clip;
  }

  String getFileName() {
    return String.format(
        Locale.ROOT,
        "%s-v1_%010d_%d_%d_%d_%d",
        isPhoto ? "still" : "clip",
        sequence,
        id.bootId(),
        id.index(),
        startUs,
        startWallMs);
  }

  /** Returns whether this clip's first picture is undecodable without {@code earlier}. */
  boolean dependsOn(StoredClip earlier) {
    return keyframeIndex != NO_INDEX
        && earlier.keyframeIndex != NO_INDEX
        && keyframeIndex <= earlier.id.index()
        && earlier.id.index() < id.index();
  }

  /** Returns whether its upload precedes enhancement layers. */
  boolean hasUploadPriority() {
    return isEmergency || isAwaited;
  }

  Priority getContentPriority() {
    return isEmergency ? Priority.EMERGENCY : isPhoto ? Priority.PHOTO : Priority.ROUTINE;
  }

  Priority getRetentionPriority() {
    return receiptSigners.isEmpty() ? getContentPriority() : Priority.RECEIPTED;
  }
}
