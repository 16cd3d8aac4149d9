package org.guardmesh.emulator;

/** The timing of 802.11a. */
final class Timing {
  static final int SLOT_US = 9;
  static final int SIFS_US = 16;
  static final int ACK_US = 28;
  static final int ACK_TIMEOUT_US = 45;
  static final int NAV_US = SIFS_US + ACK_US;

  /** The deferral after a failed reception, in addition to AIFS. */
  static final int EIFS_US = 60;

  /**
   * The time that a receiver needs to detect a preamble. Two frames that start at most this far
   * apart, a window of one slot, collide even though their senders are in range of each other.
   */
  static final int DETECTION_US = 4;

  static final int PREAMBLE_US = 20;
  static final int UNICAST_MBPS = 24;
  static final int ACK_BITS = 8 * 14;

  private static final int SYMBOL_US = 4;
  private static final int SERVICE_AND_TAIL_BITS = 22;
  private static final int HEADER_BYTES = 66;

  private Timing() {}

  /** Returns the size of the MAC frame that carries a UDP payload of {@code payloadBytes}. */
  static int getFrameBits(int payloadBytes) {
    return 8 * (payloadBytes + HEADER_BYTES);
  }

  static int getFrameUs(int frameBits, int rateMbps) {
    int bitsPerSymbol = SYMBOL_US * rateMbps;
    int symbolCount = (SERVICE_AND_TAIL_BITS + frameBits + bitsPerSymbol - 1) / bitsPerSymbol;
    return PREAMBLE_US + SYMBOL_US * symbolCount;
  }
}
