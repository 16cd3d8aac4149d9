package org.guardmesh.core.transport.message;

/**
 * Packs a stream's 48-bit ID: source device (16), whether it is a fixed camera (1), a tag of its
 * boot (18), a counter (11) and whether it is voice (1) or previews (1). A fixed camera's number
 * replaces the tag's top 8 bits. Each camera start and each floor claim is a new stream.
 */
public final class StreamId {
  static final int BYTES = 6;
  static final int TAG_BYTES = 3;
  private static final int VOICE_BIT = 1;
  private static final int PREVIEW_BIT = 2;
  private static final long FIXED_CAMERA_BIT = 1L << 31;
  private static final int CAMERA_NUMBER_SHIFT = 23;

  private StreamId() {}

  public static long create(int source, int bootTag, int counter, MediaProfile profile) {
    return (long) source << 32
        | (bootTag & 0x3ffffL) << 13
        | (counter & 0x7ffL) << 2
        | (profile.equals(MediaProfile.VOICE) ? VOICE_BIT : 0);
  }

  /** Offsets the counter by the bits of {@code bootTag} that {@code cameraNumber} displaces. */
  public static long createForCamera(int source, int bootTag, int counter, int cameraNumber) {
    return create(source, bootTag & 0x3ff, counter + (bootTag >>> 10), MediaProfile.VIDEO)
        | FIXED_CAMERA_BIT
        | (long) cameraNumber << CAMERA_NUMBER_SHIFT;
  }

  /** Returns the number of the stream's fixed camera, or 0 for the device's own streams. */
  public static int getCameraNumber(long id) {
    return (id & FIXED_CAMERA_BIT) == 0 ? 0 : (int) (id >>> CAMERA_NUMBER_SHIFT & 0xff);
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
