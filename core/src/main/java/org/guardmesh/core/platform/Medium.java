package org.guardmesh.core.platform;

/** The kinds of network interface that a device can have. */
public enum Medium {
  /** The shared ad hoc radio: broadcast and unicast. */
  RADIO,
  /** The command post's wired network: broadcast and unicast. */
  LAN,
  /** A cell or Wi-Fi path between one guard and one relay: unicast only. */
  UPLINK
}
