package org.guardmesh.core.service.staff;

import org.guardmesh.core.crypto.AssignmentTable;

/** The version and the kind of this device's last change of holder, as part of a file name. */
record HolderMarker(long version, boolean isSignedIn) {
  static final HolderMarker NONE = new HolderMarker(0, false);

  static HolderMarker create(AssignmentTable table, int deviceId) {
    return new HolderMarker(table.getHolderVersion(deviceId), table.findSignIn(deviceId) != null);
  }

  /** Reverses {@link #formatValue}, or returns {@link #NONE}. */
  static HolderMarker parseValue(String value) {
    return value.matches("(in|out)-[0-9]{1,14}")
        ? new HolderMarker(
            Long.parseLong(value.substring(value.indexOf('-') + 1)), value.startsWith("in"))
        : NONE;
  }

  String formatValue() {
    return (isSignedIn ? "in-" : "out-") + version;
  }

  HolderMarker selectLater(HolderMarker other) {
    return other.version > version ? other : this;
  }
}
