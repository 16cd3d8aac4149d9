package org.guardmesh.core.platform;

/**
 * The clocks and network interfaces that a driver lends to a protocol. No method may block or call
 * back into the protocol.
 */
public interface Host {
  /** The address of every device in range on {@link Medium#RADIO} or {@link Medium#LAN}. */
  long BROADCAST = -1;

  /** The result of an interface signal that the driver cannot read. */
  int UNAVAILABLE = -1;

  /** The signal strength of a datagram whose interface reports none. */
  int SIGNAL_UNAVAILABLE = Byte.MIN_VALUE;

  /** The largest UDP payload. */
  int MAX_DATAGRAM_BYTES = 1472;

  /** Returns the monotonic clock: non-negative, with an arbitrary origin, and counting suspend. */
  long getTimeUs();

  /** Returns a monotonic clock, with an arbitrary origin, that stops during suspend. */
  default long getRunningTimeUs() {
    return getTimeUs();
  }

  /** Returns the wall clock in Unix milliseconds. It can be wrong and can step. */
  long getWallTimeMs();

  /**
   * Queues {@code bytes} on an interface. The protocol does not modify the array afterwards.
   *
   * @param address {@link #BROADCAST}, a configured relay address, or an address that was passed to
   *     the protocol with a received datagram
   */
  void send(Medium medium, long address, AccessClass accessClass, byte[] bytes);

  /** Returns the frames waiting in the radio's queue for one class, or {@link #UNAVAILABLE}. */
  int getRadioQueueLength(AccessClass accessClass);

  /** Returns the radio's cumulative channel busy time, or {@link #UNAVAILABLE}. */
  long getRadioBusyUs();

  /** Returns whether the uplink interface is attached, which does not imply that it works. */
  boolean isUplinkAttached();

  /** Returns when the datagram that the protocol is handling arrived, or a later time up to now. */
  default long getArrivalTimeUs() {
    return getTimeUs();
  }

  /** Reports that the protocol made or verified a signature. A simulator charges time for it. */
  default void onSignatureOperation() {}

  /**
   * Reports that the protocol multiplied and added {@code byteCount} bytes in GF(256) to recode or
   * decode a keyframe. A simulator charges time for it.
   */
  default void onCodingOperation(long byteCount) {}
}
