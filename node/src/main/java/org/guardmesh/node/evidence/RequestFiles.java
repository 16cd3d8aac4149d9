package org.guardmesh.node.evidence;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Passes an export's requests for footage to the running recorder, which is another process. Each
 * is a file in a directory of the recording, which exists while the recorder runs.
 */
public final class RequestFiles {
  /** Bounds the packets that one export causes. */
  public static final int MAX_REQUEST_COUNT = 32;

  private static final String DIRECTORY_NAME = "requests";
  private static final String SUFFIX = ".request";
  private static final int REQUEST_BYTES = Integer.BYTES + 2 * Long.BYTES;
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Asks for a device's footage of a period on the recorder's wall clock, or for its report. */
  public record Request(int device, long fromMs, long toMs) {
    boolean hasPeriod() {
      return fromMs <= toMs;
    }
  }

  private RequestFiles() {}

  /**
   * Waits until the recorder has stored what {@code devices} hold, or that they are silent. Returns
   * false if it could not be asked, or did not confirm that.
   */
  public static boolean waitForReports(Path recording, Collection<Integer> devices)
      throws IOException {
    Path file =
        writeRequests(
            recording, devices.stream().map(device -> new Request(device, 1, 0)).toList());
    if (file == null) {
      return false;
    }
    long deadlineNs = System.nanoTime() + REPORT_TIMEOUT.toNanos();
    while (Files.exists(file) && System.nanoTime() < deadlineNs) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    return !Files.deleteIfExists(file);
  }

  /** Passes {@code requests} to the recorder if one runs, without waiting. */
  public static void submitRequests(Path recording, List<Request> requests) {
    if (!requests.isEmpty()) {
      writeRequests(recording, requests);
    }
  }

  /**
   * Returns the file that the recorder deletes once it has handled {@code requests}. It is null if
   * no recorder runs, or this user may only read the recording.
   */
  private static @Nullable Path writeRequests(Path recording, List<Request> requests) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Math.min(MAX_REQUEST_COUNT, requests.size()) * REQUEST_BYTES);
    requests.stream()
        .limit(MAX_REQUEST_COUNT)
        .forEach(
            request -> bytes.putInt(request.device).putLong(request.fromMs).putLong(request.toMs));
    Path temporary = resolveDirectory(recording).resolve(UUID.randomUUID().toString());
    try {
      return Files.move(
          Files.write(temporary, bytes.array()),
          temporary.resolveSibling(temporary.getFileName() + SUFFIX),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException notWritable) {
      return null;
    }
  }

  static Path resolveDirectory(Path recording) {
    return recording.resolve(DIRECTORY_NAME);
  }

  static List<Path> listFiles(Path recording) throws IOException {
    try (Stream<Path> files = Files.list(resolveDirectory(recording))) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).toList();
    } catch (UncheckedIOException exception) {
      throw exception.getCause();
    }
  }

  static List<Request> readRequests(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    List<Request> requests = new ArrayList<>();
    while (bytes.remaining() >= REQUEST_BYTES && requests.size() < MAX_REQUEST_COUNT) {
      requests.add(new Request(bytes.getInt(), bytes.getLong(), bytes.getLong()));
    }
    return requests;
  }
}
