package org.guardmesh.core.platform;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Append-only files in the device's data directory. Operations take effect in call order, and the
 * driver runs each completion later on the protocol's thread, followed by a poll.
 */
public interface Storage {
  /** Receives the outcome of a write. */
  interface Completion {
    /** Called with null once the operation is durable, or with the cause of its failure. */
    void onComplete(@Nullable IOException failure);
  }

  /** Preallocated space that is overwritten in place, so that a full disk still takes it. */
  interface Reserve {
    int CAPACITY_BYTES = 1 << 20;

    /** Returns the contents, which may omit the bytes that were never written. For start-up. */
    byte[] readContents() throws IOException;

    /** Overwrites and syncs the range from {@code offset}. It does not wait for other files. */
    void writeRange(int offset, byte[] bytes, Completion completion);
  }

  /** Returns the reserve, which belongs to the alert log, or null if the driver has none. */
  default @Nullable Reserve openReserve() {
    return null;
  }

  /** Returns false for a file that start-up could not sync, whose end a power loss can remove. */
  default boolean isSyncedAtStartup(String name) {
    return true;
  }

  /** Returns the file names in ascending order. Blocks, so it is for start-up only. */
  List<String> listFiles() throws IOException;

  /**
   * Returns a file's contents. Blocks, but after start-up a driver bounds the wait and then throws.
   * An exception never means that the file is empty or corrupt: keep the file and retry.
   */
  byte[] readFile(String name) throws IOException;

  /**
   * Returns {@code maxLength} bytes of a file from {@code offset}, or fewer at its end. Blocks as
   * {@link #readFile} does. A storage whose files can be large overrides this, so as not to read
   * the whole file.
   */
  default byte[] readRange(String name, long offset, int maxLength) throws IOException {
    byte[] contents = readFile(name);
    return Arrays.copyOfRange(
        contents,
        (int) Math.min(offset, contents.length),
        (int) Math.min(offset + maxLength, contents.length));
  }

  /**
   * Appends {@code bytes} to a file, creating it if necessary, and syncs the file and its directory
   * entry. A crash or failure before the completion can leave any prefix of the bytes, or garbage
   * in their place. The caller does not modify the array afterwards.
   */
  void append(String name, byte[] bytes, Completion completion);

  /** Deletes a file. */
  void delete(String name, Completion completion);
}
