package org.guardmesh.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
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

  /** Longer than the alert log's retry interval, so that its own writes decide while it has any. */
  private static final long WRITE_CHECK_INTERVAL_MS = 1_500;

  private static final int STARTUP_SYNC_THREAD_COUNT = 32;
  private static final long STARTUP_SYNC_TIMEOUT_S = 2;

  /** What must succeed before each write, such as taking the directory's lock. */
  interface WritePrecondition {
    void check() throws IOException;
  }

  /** An append, or a deletion if {@code bytes} is null. */
  private record Operation(String name, byte @Nullable [] bytes, Completion completion) {
    int getByteCount() {
      return bytes == null ? 0 : bytes.length;
    }
  }

  private final Path directory;
  private final Executor completionExecutor;
  private final WritePrecondition writePrecondition;
  private final DiskHealth health;
  private final TimedReader reader = new TimedReader(this::readBlocking);
  private final Set<String> unsyncedNames = ConcurrentHashMap.newKeySet();
  private volatile @Nullable ReserveFile reserve;
  private final Thread writerThread = new Thread(this::writeUntilClosed, "storage");

  // Guarded by this.
  private final ArrayDeque<Operation> pendingOperations = new ArrayDeque<>();
  private long pendingByteCount;
  private boolean isClosed;

  // Confined to the writer thread after construction.
  private final Set<String> syncedDirectoryEntries = new HashSet<>();

  private volatile @Nullable String error;
  private volatile boolean isDirectoryCreated;

  FileStorage(Path directory, Executor completionExecutor, WritePrecondition writePrecondition) {
    this.directory = directory.toAbsolutePath();
    this.completionExecutor = completionExecutor;
    this.writePrecondition = writePrecondition;
    this.health = new DiskHealth(directory, System::nanoTime);
    try {
      DataDirectory.createDirectory(this.directory);
      isDirectoryCreated = true;
      syncExistingFiles();
    } catch (IOException exception) {
      reportWriteFailure(exception);
    }
    writerThread.setDaemon(true);
    writerThread.start();
  }

  /** Opens {@code directory}, which is created if necessary. */
  public static FileStorage open(Path directory, Executor completionExecutor) throws IOException {
    DataDirectory.createDirectory(directory.toAbsolutePath());
    return new FileStorage(directory, completionExecutor, () -> {});
  }

  /**
   * A killed process can leave writes in the page cache, which the protocol would take as durable.
   */
  private void syncExistingFiles() throws IOException {
    List<String> names = new ArrayList<>(listFiles());
    // The empty name stands for the directory.
    names.add(0, "");
    unsyncedNames.addAll(names);
    ExecutorService executor =
        Executors.newFixedThreadPool(
            Math.min(STARTUP_SYNC_THREAD_COUNT, 1 + names.size() / 4),
            new DefaultThreadFactory("storage-sync", true));
    for (String name : names) {
      executor.execute(
          () -> {
            try {
              DataDirectory.sync(directory.resolve(name));
              unsyncedNames.remove(name);
            } catch (IOException exception) {
              Log.warn(
                  "cannot sync " + directory.resolve(name) + ": " + IoErrors.describe(exception));
            }
          });
    }
    executor.shutdown();
    try {
      if (!executor.awaitTermination(STARTUP_SYNC_TIMEOUT_S, TimeUnit.SECONDS)) {
        Log.warn("the sync of " + directory + " continues after " + STARTUP_SYNC_TIMEOUT_S + " s");
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Shortens the timeout of reads to what the event loop can afford. */
  public void finishStartup() {
    reader.finishStartup();
  }

  @Override
  public boolean isSyncedAtStartup(String name) {
    return !unsyncedNames.contains(name) && !unsyncedNames.contains("");
  }

  @Override
  public Reserve openReserve() {
    ReserveFile file = new ReserveFile(directory, this, completionExecutor, DataDirectory::sync);
    file.allocateSpace();
    reserve = file;
    return file;
  }

  void prepareWrite() throws IOException {
    writePrecondition.check();
    if (!isDirectoryCreated) {
      DataDirectory.createDirectory(directory);
      isDirectoryCreated = true;
    }
  }

  /**
   * Writes and deletes a small file, so that {@link #getError} reports an unusable disk, and the
   * write path is linked, before the first alert.
   */
  public void checkWrites() {
    append(WRITE_CHECK_FILE, new byte[1], failure -> {});
    delete(WRITE_CHECK_FILE, failure -> {});
  }

  /** Returns the cause of a failure or stall that still lasts, or null. */
  public @Nullable String getError() {
    String writeError = error;
    return writeError != null ? writeError : health.getError();
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .filter(file -> !Files.isDirectory(file))
          .map(file -> file.getFileName().toString())
          .filter(name -> !name.equals(ReserveFile.FILE_NAME))
          .sorted()
          .toList();
    } catch (NoSuchFileException absent) {
      return List.of();
    } catch (UncheckedIOException exception) {
      throw new IOException(exception);
    }
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return readRange(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    return reader.readBytes(new TimedReader.Request(name, offset, maxLength));
  }

  private byte[] readBlocking(TimedReader.Request request) throws IOException {
    return health.monitorRead(
        request.name(),
        () -> {
          try (FileChannel file = FileChannel.open(directory.resolve(request.name()))) {
            long remainingBytes = Math.max(0, file.size() - request.offset());
            byte[] bytes = new byte[(int) Math.min(request.maxLength(), remainingBytes)];
            // Unlike readNBytes(int), which reads 8 KiB at a time, this needs one system call.
            int byteCount =
                Channels.newInputStream(file.position(request.offset()))
                    .readNBytes(bytes, 0, bytes.length);
            return byteCount == bytes.length ? bytes : Arrays.copyOf(bytes, byteCount);
          }
        });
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
      wait(error == null ? 0 : WRITE_CHECK_INTERVAL_MS);
      if (error != null && pendingOperations.isEmpty() && !isClosed) {
        checkWrites();
      }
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
          List<Operation> operations = batch;
          health.monitorOperation(
              () -> {
                commit(operations);
                return operations;
              });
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
    prepareWrite();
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
      ReserveFile file = reserve;
      if (file != null) {
        file.allocateSpace();
      }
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

  private void reportWriteFailure(IOException failure) {
    String message = "cannot write to " + directory + ": " + IoErrors.describe(failure);
    if (error == null) {
      Log.warn(message);
    }
    error = message;
  }

  private void complete(List<Operation> batch, @Nullable IOException failure) {
    if (failure != null) {
      reportWriteFailure(failure);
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
      ReserveFile file = reserve;
      if (file != null) {
        file.close();
      }
    } catch (IOException exception) {
      reportWriteFailure(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
