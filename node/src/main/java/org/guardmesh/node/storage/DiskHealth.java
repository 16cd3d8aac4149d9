package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/** The failed reads and the stalled operations of one directory. Any thread may call it. */
final class DiskHealth {
  private static final long STALL_TIMEOUT_NS = 1_000_000_000L;

  /** A blocking file operation. */
  interface Operation<T> {
    T run() throws IOException;
  }

  private final Path directory;
  private final LongSupplier clockNs;
  private final Map<Thread, Long> startNsByThread = new ConcurrentHashMap<>();
  private final Map<String, String> readErrorsByName = new ConcurrentHashMap<>();

  DiskHealth(Path directory, LongSupplier clockNs) {
    this.directory = directory;
    this.clockNs = clockNs;
  }

  /** Runs {@code operation}, during which {@link #getError} can report a stall. */
  <T> T monitorOperation(Operation<T> operation) throws IOException {
    startNsByThread.put(Thread.currentThread(), clockNs.getAsLong());
    try {
      return operation.run();
    } finally {
      startNsByThread.remove(Thread.currentThread());
    }
  }

  /** Runs {@code read}. A failure is reported, and retried each second, while it lasts. */
  byte[] monitorRead(String name, Operation<byte[]> read) throws IOException {
    try {
      return monitorOperation(read);
    } catch (NoSuchFileException absent) {
      throw absent;
    } catch (IOException failure) {
      String message = "cannot read " + directory.resolve(name) + ": " + IoErrors.describe(failure);
      if (readErrorsByName.put(name, message) == null) {
        Log.warn(message);
        scheduleRetry(name, read);
      }
      throw failure;
    }
  }

  private void scheduleRetry(String name, Operation<byte[]> read) {
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
        .execute(
            () -> {
              try {
                read.run();
                readErrorsByName.remove(name);
              } catch (NoSuchFileException deleted) {
                readErrorsByName.remove(name);
              } catch (IOException failure) {
                scheduleRetry(name, read);
              }
            });
  }

  @Nullable String getError() {
    long nowNs = clockNs.getAsLong();
    return startNsByThread.values().stream().anyMatch(startNs -> nowNs - startNs > STALL_TIMEOUT_NS)
        ? "a read or write in " + directory + " has stalled for over 1 s"
        : readErrorsByName.values().stream().findAny().orElse(null);
  }
}
