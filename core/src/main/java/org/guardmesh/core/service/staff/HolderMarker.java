package org.guardmesh.core.service.staff;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.crypto.Assignment;
import org.guardmesh.core.crypto.AssignmentBody.SignIn;
import org.guardmesh.core.crypto.AssignmentTable;
import org.guardmesh.core.wire.WireReader;

/**
 * This device's last change of holder, as part of a file name.
 *
 * @param firstVersion the version that the holder's sign-in had before it was amended or repeated.
 *     Other devices may have any version from this one to {@code version}.
 * @param keyHash identifies the holder's key, or is 0
 */
record HolderMarker(long version, boolean isSignedIn, long firstVersion, long keyHash) {
  static final HolderMarker NONE = new HolderMarker(0, false, 0, 0);

  private static final Pattern VALUE =
      Pattern.compile("(in|out)-([0-9]{1,14})(?:-([0-9]{1,14})-([0-9]{1,10}))?");

  /** Reverses {@link #formatValue}, or returns {@link #NONE}. */
  static HolderMarker parseValue(String value) {
    Matcher matcher = VALUE.matcher(value);
    if (!matcher.matches()) {
      return NONE;
    }
    long version = Long.parseLong(matcher.group(2));
    boolean hasHolder = matcher.group(3) != null;
    return new HolderMarker(
        version,
        value.startsWith("in"),
        hasHolder ? Long.parseLong(matcher.group(3)) : version,
        hasHolder ? Long.parseLong(matcher.group(4)) : 0);
  }

  String formatValue() {
    return isSignedIn ? "in-" + version + "-" + firstVersion + "-" + keyHash : "out-" + version;
  }

  /** Returns the marker of the holder in {@code table}, who may be the holder of this one. */
  HolderMarker applyTable(AssignmentTable table, int deviceId) {
    long holderVersion = table.getHolderVersion(deviceId);
    SignIn signIn = table.findSignIn(deviceId);
    if (signIn == null) {
      return new HolderMarker(holderVersion, false, holderVersion, 0);
    }
    long hash = hashKey(signIn);
    return new HolderMarker(
        holderVersion, true, hash == keyHash ? firstVersion : holderVersion, hash);
  }

  /** Returns whether {@code assignment} of this device is a sign-in that this holder replaced. */
  boolean isOfEarlierHolder(Assignment assignment) {
    return keyHash != 0
        && assignment.version() < version
        && assignment.body() instanceof SignIn signIn
        && hashKey(signIn) != keyHash;
  }

  HolderMarker selectLater(HolderMarker other) {
    return other.version > version ? other : this;
  }

  private static long hashKey(SignIn signIn) {
    return Integer.toUnsignedLong(new WireReader(signIn.proof().publicKey()).readInt()) + 1;
  }
}
