package org.guardmesh.node.storage;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/**
 * A preallocated file with its own thread, so that a stalled append does not delay its writes. A
 * second thread syncs it, so that writes still reach the page cache, which outlasts the process,
 * while a sync stalls.
 */
final class ReserveFile implements Storage.Reserve, AutoCloseable {
  static final String FILE_NAME = "reserve";
  private static final int ALLOCATION_BYTES = 16 << 10;

  /** Less than the time for which the alert log waits for a write. */
  private static final long SYNC_TIMEOUT_MS = 150;

  /** Syncs a file or a directory. */
  interface Syncer {
    void syncFile(Path path) throws IOException;
  }

  private final Path path;
  private final FileStorage storage;
  private final Executor completionExecutor;
  private final DiskThread thread = new DiskThread("reserve");
  private final DiskThread syncThread = new DiskThread("reserve-sync");
  private final Syncer syncer;

  // Confined to thread.
  private Future<?> lastSync = CompletableFuture.completedFuture(null);

  ReserveFile(Path directory, FileStorage storage, Executor completionExecutor, Syncer syncer) {
    this.path = directory.resolve(FILE_NAME);
    this.storage = storage;
    this.completionExecutor = completionExecutor;
    this.syncer = syncer;
  }

  /** Extends the file to its capacity, as far as the disk has space. */
  void allocateSpace() {
    thread.execute(
        () -> {
          try (FileChannel file = openFile()) {
            for (long size = file.size(); size < CAPACITY_BYTES; size = file.size()) {
              file.write(ByteBuffer.allocate(ALLOCATION_BYTES), size);
            }
            syncThread.execute(this::syncAllocation);
          } catch (IOException exception) {
            reportAllocationFailure(exception);
          }
        });
  }

  private void syncAllocation() {
    try {
      syncer.syncFile(path);
      syncer.syncFile(Objects.requireNonNull(path.getParent()));
    } catch (IOException exception) {
      reportAllocationFailure(exception);
    }
  }

  private void reportAllocationFailure(IOException failure) {
    Log.warn("cannot allocate " + path + ": " + IoErrors.describe(failure));
  }

  @Override
  public byte[] readContents() throws IOException {
    try {
      return storage.readFile(FILE_NAME);
    } catch (NoSuchFileException absent) {
      return new byte[0];
    }
  }

  @Override
  public void writeRange(int offset, byte[] bytes, Storage.Completion completion) {
    thread.execute(
        () -> {
          IOException failure = tryWrite(offset, bytes);
          completionExecutor.execute(() -> completion.onComplete(failure));
        });
  }

  private @Nullable IOException tryWrite(int offset, byte[] bytes) {
    try (FileChannel file = openFile()) {
      Channels.newOutputStream(file.position(offset)).write(bytes);
      if (!lastSync.isDone()) {
        return new InterruptedIOException("an earlier sync of " + path + " has not ended");
      }
      FutureTask<Path> sync =
          new FutureTask<>(
              () -> {
                syncer.syncFile(path);
                return path;
              });
      lastSync = sync;
      syncThread.execute(sync);
      sync.get(SYNC_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      return null;
    } catch (IOException exception) {
      return exception;
    } catch (ExecutionException | TimeoutException exception) {
      return new IOException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      return new IOException(exception);
    }
  }

  private FileChannel openFile() throws IOException {
    storage.prepareWrite();
    return FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  @Override
  public void close() throws IOException {
    thread.close();
    syncThread.close();
  }
}
