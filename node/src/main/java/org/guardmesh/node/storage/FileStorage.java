package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.node.loop.Log;
import org.jspecify.annotations.Nullable;

/**
 * Append-only files, written and synced on their own thread. Appends to a file that queue up during
 * one sync share the next one.
 */
public final class FileStorage implements Storage, AutoCloseable {
  /** Bounds the memory that a stalled disk can hold. */
  private static final long MAX_PENDING_BYTES = 8 << 20;

  private static final String WRITE_CHECK_FILE = "write-check";

  /** An append, or a deletion if {@code bytes} is null. */
  private record Operation(String name, byte @Nullable [] bytes, Completion completion) {
    int getByteCount() {
      return bytes == null ? 0 : bytes.length;
    }
  }

  private final Path directory;
  private final Executor completionExecutor;
  private final Thread writerThread = new Thread(this::writeUntilClosed, "storage");

  // Guarded by this.
  private final ArrayDeque<Operation> pendingOperations = new ArrayDeque<>();
  private long pendingByteCount;
  private boolean isClosed;

  // Confined to the writer thread after construction.
  private final Set<String> syncedDirectoryEntries = new HashSet<>();

  private volatile @Nullable String error;

  FileStorage(Path directory, Executor completionExecutor) throws IOException {
    this.directory = directory;
    this.completionExecutor = completionExecutor;
    // A killed process can leave writes in the page cache, which the protocol would take as
    // durable.
    for (String name : listFiles()) {
      DataDirectory.sync(directory.resolve(name));
      syncedDirectoryEntries.add(name);
    }
    if (!syncedDirectoryEntries.isEmpty()) {
      DataDirectory.sync(directory);
    }
    writerThread.setDaemon(true);
    writerThread.start();
  }

  /** Opens {@code directory}, which is created if necessary. */
  public static FileStorage open(Path directory, Executor completionExecutor) throws IOException {
    DataDirectory.createDirectory(directory.toAbsolutePath());
    return new FileStorage(directory.toAbsolutePath(), completionExecutor);
  }

  /**
   * Writes and deletes a small file, so that {@link #getError} reports an unusable disk, and the
   * write path is linked, before the first alert.
   */
  public void checkWrites() {
    append(WRITE_CHECK_FILE, new byte[1], failure -> {});
    delete(WRITE_CHECK_FILE, failure -> {});
  }

  /** Returns the cause of the last failed write, or null if an append has succeeded since. */
  public @Nullable String getError() {
    return error;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(Files::isRegularFile)
          .map(file -> file.getFileName().toString())
          .sorted()
          .toList();
    }
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return Files.readAllBytes(directory.resolve(name));
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    try (FileChannel file = FileChannel.open(directory.resolve(name))) {
      return Channels.newInputStream(file.position(offset)).readNBytes(maxLength);
    }
  }

  @Override
  public void append(String name, byte[] bytes, Completion completion) {
    enqueue(new Operation(name, bytes, completion));
  }

  @Override
  public void delete(String name, Completion completion) {
    enqueue(new Operation(name, null, completion));
  }

  private synchronized void enqueue(Operation operation) {
    if (pendingByteCount > MAX_PENDING_BYTES) {
      complete(
          List.of(operation), new IOException("over 8 MiB of writes are waiting for the disk"));
      return;
    }
    pendingByteCount += operation.getByteCount();
    pendingOperations.add(operation);
    notifyAll();
  }

  /** Waits for a deletion or a run of appends to one file, and returns none once closed. */
  private synchronized List<Operation> takeBatch() throws InterruptedException {
    while (pendingOperations.isEmpty() && !isClosed) {
      wait();
    }
    List<Operation> batch = new ArrayList<>();
    while (!pendingOperations.isEmpty()
        && (batch.isEmpty() || isSameCommit(batch.get(0), pendingOperations.getFirst()))) {
      Operation operation = pendingOperations.removeFirst();
      pendingByteCount -= operation.getByteCount();
      batch.add(operation);
    }
    return batch;
  }

  private static boolean isSameCommit(Operation first, Operation next) {
    return first.bytes() != null && next.bytes() != null && first.name().equals(next.name());
  }

  private void writeUntilClosed() {
    try {
      for (List<Operation> batch = takeBatch(); !batch.isEmpty(); batch = takeBatch()) {
        try {
          commit(batch);
          complete(batch, null);
        } catch (IOException exception) {
          complete(batch, exception);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void commit(List<Operation> batch) throws IOException {
    String name = batch.get(0).name();
    if (batch.get(0).bytes() == null) {
      syncedDirectoryEntries.remove(name);
      Files.deleteIfExists(directory.resolve(name));
      DataDirectory.sync(directory);
      return;
    }
    try (FileChannel file =
        FileChannel.open(
            directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      appendAndSync(file, batch);
    }
    if (!syncedDirectoryEntries.contains(name)) {
      DataDirectory.sync(directory);
      syncedDirectoryEntries.add(name);
    }
    // An empty file needs no data block, so it says nothing about a full disk.
    if (error != null && batch.get(0).getByteCount() > 0) {
      error = null;
      Log.info("writes to " + directory + " succeed again");
    }
  }

  private static void appendAndSync(FileChannel file, List<Operation> batch) throws IOException {
    long syncedSize = file.size();
    try {
      for (Operation operation : batch) {
        ByteBuffer buffer = ByteBuffer.wrap(Objects.requireNonNull(operation.bytes()));
        while (buffer.hasRemaining()) {
          file.write(buffer);
        }
      }
      file.force(false);
    } catch (IOException exception) {
      // After a failed sync, Linux can keep pages readable that it will never write.
      file.truncate(syncedSize);
      throw exception;
    }
  }

  private void complete(List<Operation> batch, @Nullable IOException failure) {
    if (failure != null) {
      String message = "cannot write to " + directory + ": " + IoErrors.describe(failure);
      if (error == null) {
        Log.warn(message);
      }
      error = message;
    }
    completionExecutor.execute(
        () -> batch.forEach(operation -> operation.completion().onComplete(failure)));
  }

  /** Commits the pending writes and stops the writer thread. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    try {
      writerThread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
