package org.guardmesh.core.transport.message;

/**
 * Packs a stream's 48-bit ID: source device (16), a tag of its boot (19), a counter (11) and
 * whether it is voice (1) or previews (1). Each camera start and each floor claim is a new stream.
 */
public final class StreamId {
  static final int BYTES = 6;
  static final int TAG_BYTES = 3;
  private static final int VOICE_BIT = 1;
  private static final int PREVIEW_BIT = 2;

  private StreamId() {}

  public static long create(int source, int bootTag, int counter, MediaProfile profile) {
    return (long) source << 32
        | (bootTag & 0x7ffffL) << 13
        | (counter & 0x7ffL) << 2
        | (profile.equals(MediaProfile.VOICE) ? VOICE_BIT : 0);
  }

  public static int getSource(long id) {
    return (int) (id >>> 32);
  }

  public static MediaProfile getProfile(long id) {
    return (id & VOICE_BIT) != 0
        ? MediaProfile.VOICE
        : (id & PREVIEW_BIT) != 0 ? MediaProfile.PREVIEW : MediaProfile.VIDEO;
  }

  /** Returns the ID of the stream that carries the previews of the video stream {@code id}. */
  public static long toPreviews(long id) {
    return id | PREVIEW_BIT;
  }

  /** Returns whether two streams come from one boot of one device, and so share a source clock. */
  public static boolean isSameBoot(long first, long second) {
    return first >>> 13 == second >>> 13;
  }

  /** Returns a short form of {@code id}, which tells apart the concurrent streams of a venue. */
  public static int getTag(long id) {
    return getSource(id) << 8 | (int) ((id ^ id >>> 13) & 0xff);
  }
}
