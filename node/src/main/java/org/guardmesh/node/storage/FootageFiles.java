package org.guardmesh.node.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.footage.FootageStorage;
import org.guardmesh.node.loop.RateLimitedLog;
import org.jspecify.annotations.Nullable;

/** The files of this device's footage, read and written on their own thread. */
public final class FootageFiles implements FootageStorage, AutoCloseable {
  /** The free space that footage leaves for the alert log. */
  private static final long RESERVE_BYTES = 64 << 20;

  private final Path directory;
  private final Executor completionExecutor;
  private final DiskThread diskThread = new DiskThread("footage");
  private final RateLimitedLog log = new RateLimitedLog();

  /** {@code completionExecutor} runs the callbacks. */
  public FootageFiles(Path directory, Executor completionExecutor) {
    this.directory = directory.toAbsolutePath();
    this.completionExecutor = completionExecutor;
  }

  @Override
  public NavigableMap<String, Long> listFileSizes() throws IOException {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    if (Files.isDirectory(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        files.forEach(file -> sizes.put(file.getFileName().toString(), file.toFile().length()));
      }
    }
    return sizes;
  }

  @Override
  public void readFileAsync(String name, Consumer<byte @Nullable []> callback) {
    diskThread.execute(
        () -> {
          try {
            byte[] bytes = Files.readAllBytes(directory.resolve(name));
            completionExecutor.execute(() -> callback.accept(bytes));
          } catch (IOException exception) {
            log.warn("cannot read footage: " + IoErrors.describe(exception));
            completionExecutor.execute(() -> callback.accept(null));
          }
        });
  }

  @Override
  public void append(String name, byte[] bytes, Storage.Completion completion) {
    diskThread.execute(
        () -> {
          try {
            appendAndSync(directory.resolve(name), bytes);
            completionExecutor.execute(() -> completion.onComplete(null));
          } catch (IOException exception) {
            completionExecutor.execute(() -> completion.onComplete(exception));
          }
        });
  }

  private void appendAndSync(Path file, byte[] bytes) throws IOException {
    DataDirectory.createDirectory(directory);
    long missingBytes = RESERVE_BYTES + bytes.length - directory.toFile().getUsableSpace();
    if (bytes.length > 0 && missingBytes > 0) {
      throw new FootageStorage.DiskFullException(
          "the disk has under " + (RESERVE_BYTES >> 20) + " MiB free", missingBytes);
    }
    boolean isNew = Files.notExists(file);
    DataDirectory.sync(
        Files.write(file, bytes, StandardOpenOption.CREATE, StandardOpenOption.APPEND));
    if (isNew) {
      DataDirectory.sync(directory);
    }
  }

  @Override
  public void delete(String name) {
    diskThread.execute(
        () -> {
          try {
            Files.deleteIfExists(directory.resolve(name));
          } catch (IOException exception) {
            log.warn("cannot delete footage: " + IoErrors.describe(exception));
          }
        });
  }

  @Override
  public void close() throws IOException {
    diskThread.close();
  }
}
