package org.guardmesh.core.platform;

/** What a device is enrolled as. A roster stores the ordinal. */
public enum Role {
  /** A handheld, with a radio, an uplink or both. */
  GUARD,
  /** A computer on command's LAN, with command's authority. */
  SCREEN,
  /** A server on command's LAN that terminates the guards' uplinks. */
  RELAY,
  /** A fixed radio that only forwards. */
  REPEATER,
  /** A fixed radio on command's LAN, at which traffic for command leaves the radio mesh. */
  WIRED_RADIO;

  /** Returns whether a person uses the device. Only such a device submits or witnesses alerts. */
  public boolean isAttended() {
    return this == GUARD || this == SCREEN;
  }

  /** Returns whether the device is on command's LAN. */
  public boolean isWired() {
    return this != GUARD && this != REPEATER;
  }

  /** Returns whether the device is an unattended radio in the venue. */
  public boolean isFixedRadio() {
    return this == REPEATER || this == WIRED_RADIO;
  }
}
