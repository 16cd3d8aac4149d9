package org.guardmesh.node.net;

import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Linux's CLOCK_BOOTTIME. Unlike {@link System#nanoTime} it counts suspend, as frame deadlines
 * require.
 */
final class BootClock {
  private static final int CLOCK_BOOTTIME = 7;

  private final ByteBuffer timespec =
      ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.nativeOrder());
  private final Pointer timespecPointer = Native.getDirectBufferPointer(timespec);

  private BootClock() {}

  static BootClock createSystemClock() throws IOException {
    if (!Platform.isLinux()) {
      throw new IOException("cannot read CLOCK_BOOTTIME: real interfaces need Linux");
    }
    // As for the JVM's own clocks, a preloaded library such as libfaketime takes effect.
    Native.register(BootClock.class, NativeLibrary.getProcess());
    return new BootClock();
  }

  synchronized long getTimeUs() {
    if (clock_gettime(CLOCK_BOOTTIME, timespecPointer) != 0) {
      throw new IllegalStateException(
          "clock_gettime(CLOCK_BOOTTIME) failed with errno " + Native.getLastError());
    }
    return Native.LONG_SIZE == Long.BYTES
        ? 1_000_000 * timespec.getLong(0) + timespec.getLong(Long.BYTES) / 1_000
        : 1_000_000L * timespec.getInt(0) + timespec.getInt(Integer.BYTES) / 1_000;
  }

  private static native int clock_gettime(int clockId, Pointer result);
}
