package org.guardmesh.emulator;

/** One device as the network sees it. Its index in {@link Venue#stations} is its address. */
public record Station(Kind kind, Point post, Elevation elevation, boolean hasRadio) {
  /** Determines a station's interfaces other than the radio, and whether it patrols. */
  public enum Kind {
    /** Patrols, and has an uplink to the relays. */
    GUARD,
    /** Is on the LAN. */
    SCREEN,
    /** Is on the LAN, and terminates the guards' uplinks. */
    RELAY,
    /** Has no other interface. */
    REPEATER,
    /** Is on the LAN. */
    WIRED_RADIO
  }

  public Station(Kind kind, Point post, boolean hasRadio) {
    this(kind, post, Elevation.GROUND, hasRadio);
  }

  public boolean isWired() {
    return kind != Kind.GUARD && kind != Kind.REPEATER;
  }
}
