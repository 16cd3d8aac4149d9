package org.guardmesh.gateway.connector;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.guardmesh.node.api.Json;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.IoErrors;
import org.guardmesh.node.storage.SecretFiles;
import org.jspecify.annotations.Nullable;

/**
 * Small JSON files that outlast the process. They are written on a thread of their own, and a
 * failure is only logged, so that no connector waits for the disk or depends on it.
 */
public final class StateDirectory {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final long CLOSE_TIMEOUT_S = 3;

  private interface FileTask {
    void run() throws IOException;
  }

  private final Path directory;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private @Nullable FileChannel lockFile;

  public StateDirectory(Path directory) {
    this.directory = directory;
  }

  /**
   * Holds the directory until {@link #close}.
   *
   * @throws IOException if another process holds it, since both would do the same work
   */
  public void lock() throws IOException {
    runTask(
        () -> {
          SecretFiles.createDirectories(directory);
          lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
        });
    if (lockFile != null && lockFile.tryLock() == null) {
      throw new IOException("the state directory " + directory + " is in use by another process");
    }
  }

  /** Returns the files that match {@code glob}, by name. A damaged one has no fields. */
  public Map<String, JsonNode> readFiles(String glob) {
    Map<String, JsonNode> files = new TreeMap<>();
    runTask(
        () -> {
          try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory, glob)) {
            for (Path path : paths) {
              String name = String.valueOf(path.getFileName());
              files.put(name, MissingNode.getInstance());
              runTask(() -> files.put(name, MAPPER.readTree(path.toFile())));
            }
          }
        });
    return files;
  }

  public void writeFile(String name, Map<String, ?> content) {
    byte[] bytes = Json.encode(content);
    writer.execute(
        () ->
            runTask(
                () -> {
                  SecretFiles.createDirectories(directory);
                  SecretFiles.replace(directory.resolve(name), bytes, true);
                }));
  }

  public void deleteFile(String name) {
    writer.execute(() -> runTask(() -> Files.deleteIfExists(directory.resolve(name))));
  }

  /** Waits for the pending writes. */
  public void close() {
    writer.shutdown();
    try {
      writer.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
    if (lockFile != null) {
      runTask(lockFile::close);
    }
  }

  private void runTask(FileTask task) {
    try {
      task.run();
    } catch (IOException exception) {
      Log.warn("the state directory " + directory + ": " + IoErrors.describe(exception));
    }
  }
}
