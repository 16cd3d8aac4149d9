package org.guardmesh.lab.scenario;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Derives independent random streams from a run's seed, so that one use never shifts another. */
public final class Seeds {
  /** The uses of randomness outside the emulator. */
  public enum Stream {
    BOOT_TIME,
    SPREAD,
    CAMERA,
    VIDEO_PAYLOAD,
    VOICE_PAYLOAD,
    PING_PAYLOAD,
    DEVICE,
    DISK,
    CREDENTIALS,
    CHAOS,
    PREVIEW_PAYLOAD,
    CHAOS_RECORDS,
    BIT_FLIP,
    PHOTO,
    CHAOS_LANS
  }

  private Seeds() {}

  /** Returns {@code byteCount} bytes from the generator of {@link #createRandom}. */
  public static byte[] createBytes(int byteCount, long seed, Stream stream, long... keys) {
    SplittableRandom random = createRandom(seed, stream, keys);
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    while (buffer.hasRemaining()) {
      buffer.put((byte) random.nextInt());
    }
    return buffer.array();
  }

  /** Returns the generator that {@code seed}, {@code stream} and {@code keys} determine. */
  public static SplittableRandom createRandom(long seed, Stream stream, long... keys) {
    long state = new SplittableRandom(seed).nextLong() + stream.ordinal();
    for (long key : keys) {
      state = new SplittableRandom(state).nextLong() + key;
    }
    return new SplittableRandom(new SplittableRandom(state).nextLong());
  }
}
