package org.guardmesh.core.transport;

/**
 * Packs a stream's 48-bit ID: source device (16), a tag of its boot (19), a counter (12) and
 * whether it is voice (1). Each camera start and each floor claim is a new stream.
 */
public final class StreamId {
  static final int BYTES = 6;

  private StreamId() {}

  static long create(int source, int bootTag, int counter, MediaProfile profile) {
    return (long) source << 32
        | (bootTag & 0x7ffffL) << 13
        | (counter & 0xfffL) << 1
        | (profile.equals(MediaProfile.VOICE) ? 1 : 0);
  }

  public static int getSource(long id) {
    return (int) (id >>> 32);
  }

  static MediaProfile getProfile(long id) {
    return (id & 1) == 0 ? MediaProfile.VIDEO : MediaProfile.VOICE;
  }

  /** Returns whether two streams come from one boot of one device, and so share a source clock. */
  public static boolean isSameBoot(long first, long second) {
    return first >>> 13 == second >>> 13;
  }
}
