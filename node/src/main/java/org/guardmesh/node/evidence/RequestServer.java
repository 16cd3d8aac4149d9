package org.guardmesh.node.evidence;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.guardmesh.core.service.footage.FootageRequester;
import org.guardmesh.node.loop.RateLimitedLog;
import org.guardmesh.node.storage.DataDirectory;
import org.guardmesh.node.storage.DiskThread;
import org.guardmesh.node.storage.IoErrors;

/** The recorder's side of {@link RequestFiles}: passes each request on to its device. */
final class RequestServer implements AutoCloseable {
  /** Keeps an age in microseconds far from overflow. */
  private static final long MAX_AGE_MS = 365 * 86_400_000L;

  private final Path directory;
  private final Recording recording;
  private final FootageRequester requester;
  private final ContactLog contacts;
  private final Executor loop;
  private final DiskThread diskThread = new DiskThread("requests");
  private final RateLimitedLog log = new RateLimitedLog();

  /** The files that are being handled. Only the disk thread uses it. */
  private final Set<Path> activeFiles = new HashSet<>();

  private boolean isPolling;

  RequestServer(
      Path directory,
      Recording recording,
      FootageRequester requester,
      ContactLog contacts,
      Executor loop) {
    this.directory = directory.toAbsolutePath();
    this.recording = recording;
    this.requester = requester;
    this.contacts = contacts;
    this.loop = loop;
  }

  void pollRequests() {
    if (!isPolling) {
      isPolling = true;
      diskThread.execute(
          () -> {
            try {
              readNewFiles();
            } finally {
              loop.execute(() -> isPolling = false);
            }
          });
    }
  }

  private void readNewFiles() {
    try {
      DataDirectory.createDirectory(directory);
      DataDirectory.createDirectory(RequestFiles.resolveDirectory(directory));
      for (Path file : RequestFiles.listFiles(directory)) {
        if (activeFiles.add(file)) {
          List<RequestFiles.Request> requests = RequestFiles.readRequests(file);
          loop.execute(() -> handleRequests(file, requests));
        }
      }
    } catch (IOException exception) {
      log.warn("cannot read the exports' requests: " + IoErrors.describe(exception));
    }
  }

  private void handleRequests(Path file, List<RequestFiles.Request> requests) {
    Set<Integer> awaitedDevices = new HashSet<>();
    for (RequestFiles.Request request : requests) {
      int device = request.device();
      if (request.hasPeriod()) {
        requester.requestFootage(device, getAgeUs(request.fromMs()), getAgeUs(request.toMs()));
      } else if (awaitedDevices.add(device)) {
        requester.requestBacklog(
            device,
            isAnswered -> {
              if (!isAnswered) {
                contacts.onUnanswered(device);
              }
              awaitedDevices.remove(device);
              if (awaitedDevices.isEmpty()) {
                confirmAfterSync(file);
              }
            });
      }
    }
    if (requests.isEmpty()) {
      confirmAfterSync(file);
    } else if (awaitedDevices.isEmpty()) {
      deleteFile(file);
    }
  }

  /** After a failed write the file stays, and is handled again until its export gives up. */
  private void confirmAfterSync(Path file) {
    contacts.recordOverdueDevices();
    recording.confirmSync(
        failure -> {
          if (failure == null) {
            deleteFile(file);
          } else {
            diskThread.execute(() -> activeFiles.remove(file));
          }
        });
  }

  private long getAgeUs(long wallTimeMs) {
    long nowMs = recording.getWallTimeMs();
    return 1000 * (nowMs - Math.max(nowMs - MAX_AGE_MS, Math.min(nowMs, wallTimeMs)));
  }

  private void deleteFile(Path file) {
    diskThread.execute(
        () -> {
          try {
            Files.deleteIfExists(file);
            activeFiles.remove(file);
          } catch (IOException exception) {
            log.warn("cannot delete an export's request: " + IoErrors.describe(exception));
          }
        });
  }

  /** Removes the directory unless it holds a request, so that no export waits for this node. */
  @Override
  public void close() throws IOException {
    diskThread.execute(() -> RequestFiles.resolveDirectory(directory).toFile().delete());
    diskThread.close();
  }
}
