package org.guardmesh.core.service.footage;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Storage;
import org.jspecify.annotations.Nullable;

/**
 * The files of clips and photos. Writes behave as those of {@link Storage}, but have their own
 * queue, so that no alert waits behind them.
 */
public interface FootageStorage {
  /** The failure of an append for lack of space. */
  final class DiskFullException extends IOException {
    private static final long serialVersionUID = 1;

    private final long missingBytes;

    /** The append would succeed with {@code missingBytes} more of free space. */
    public DiskFullException(String message, long missingBytes) {
      super(message);
      this.missingBytes = missingBytes;
    }

    long getMissingBytes() {
      return missingBytes;
    }
  }

  /** Returns each file's size in bytes, by name. Blocks, so it is for start-up only. */
  NavigableMap<String, Long> listFileSizes() throws IOException;

  /** Passes a file's contents, or null if it is unreadable, to {@code callback} as a completion. */
  void readFileAsync(String name, Consumer<byte @Nullable []> callback);

  void append(String name, byte[] bytes, Storage.Completion completion);

  /** Deletes a file, best effort. A clip that survives is offered again after the next start. */
  void delete(String name);
}
