package org.guardmesh.node.evidence.export;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.node.config.RecorderSettings;
import org.guardmesh.node.loop.Log;
import org.guardmesh.node.storage.DiskThread;
import org.guardmesh.node.storage.IoErrors;
import org.jspecify.annotations.Nullable;

/** Runs the exports that API clients request, one at a time, and keeps the last one's file. */
public final class ExportJobs implements AutoCloseable {
  private static final String DIRECTORY_NAME = "last-api-export";
  private static final int PART_BYTES = 96 * 1024;

  /** One export. It is running until it has a {@code summary} or an {@code error}. */
  public record Job(
      String id,
      String alertId,
      Path file,
      IncidentExport.@Nullable Summary summary,
      @Nullable String error) {
    private Job withFailure(Exception cause) {
      return new Job(id, alertId, file, null, String.valueOf(cause.getMessage()));
    }

    public boolean isRunning() {
      return summary == null && error == null;
    }
  }

  private final RecorderSettings settings;
  private final Executor afterSync;
  private final Executor loop;
  private final DiskThread diskThread = new DiskThread("export");
  private @Nullable Job job;
  private @Nullable Process process;

  /** {@code afterSync} runs a task on {@code loop} once the recording is up to date on the disk. */
  public ExportJobs(RecorderSettings settings, Executor afterSync, Executor loop) {
    this.afterSync = afterSync;
    this.settings = settings;
    this.loop = loop;
  }

  /** Returns the job with {@code id}, unless a newer one has replaced it. */
  public @Nullable Job findJob(String id) {
    return job != null && job.id.equals(id) ? job : null;
  }

  /**
   * Starts exporting an alert. {@code alertId} must be safe in a file name.
   *
   * @throws RefusedException with the reason {@code busy}
   */
  public Job startJob(String alertId, boolean isWholeIncident) throws RefusedException {
    if (job != null && job.isRunning()) {
      throw new RefusedException(
          "busy", "the export of alert " + job.alertId + " is still running");
    }
    Path file =
        settings
            .directory()
            .toAbsolutePath()
            .resolve(DIRECTORY_NAME)
            .resolve("incident-" + alertId + ".zip");
    Job started = new Job(UUID.randomUUID().toString(), alertId, file, null, null);
    job = started;
    afterSync.execute(() -> startProcess(started, isWholeIncident));
    return started;
  }

  private void startProcess(Job started, boolean isWholeIncident) {
    if (job == null) {
      return; // The node is shutting down.
    }
    try {
      Process child = ExportProcess.start(settings, started.alertId, isWholeIncident, started.file);
      process = child;
      diskThread.execute(
          () -> {
            Job finished = waitForJob(started, child);
            loop.execute(() -> job = finished);
          });
    } catch (IOException exception) {
      job = started.withFailure(exception);
    }
  }

  private static Job waitForJob(Job started, Process child) {
    try {
      return new Job(
          started.id, started.alertId, started.file, ExportProcess.waitForSummary(child), null);
    } catch (IOException | UncheckedIOException exception) {
      return started.withFailure(exception);
    }
  }

  /**
   * Passes the next bytes of a finished job's file to {@code callback}: none at its end, and null
   * after an error.
   */
  public void readPart(Job finished, long offset, Consumer<byte @Nullable []> callback) {
    diskThread.execute(
        () -> {
          try (FileChannel file = FileChannel.open(finished.file)) {
            byte[] part =
                Channels.newInputStream(file.position(Math.min(offset, file.size())))
                    .readNBytes(PART_BYTES);
            loop.execute(() -> callback.accept(part));
          } catch (IOException exception) {
            Log.warn("cannot read the export: " + IoErrors.describe(exception));
            loop.execute(() -> callback.accept(null));
          }
        });
  }

  @Override
  public void close() throws IOException {
    job = null;
    if (process != null) {
      process.destroy();
    }
    diskThread.close();
  }
}
