package org.guardmesh.core.link;

/** The channel time of a datagram on 802.11a at 24 Mbps. */
public final class Airtime {
  /** The mean wait for an idle channel before a frame: AIFS plus half a contention window. */
  public static final int ACCESS_US = 70;

  private Airtime() {}

  /** Returns the time on air of a UDP payload of {@code datagramBytes}. */
  public static int getFrameUs(int datagramBytes) {
    return 20 + 4 * ((22 + 8 * (datagramBytes + 66) + 95) / 96);
  }
}
