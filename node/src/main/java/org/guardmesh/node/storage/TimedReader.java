package org.guardmesh.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.guardmesh.core.platform.TokenBucket;

/**
 * Reads on other threads and bounds the caller's wait, so that a stalled disk cannot stop the event
 * loop. A read that times out continues, and a repeated request takes its result.
 */
final class TimedReader {
  private static final long POLL_US = 5_000;

  /** The wait for one read at start-up, and for each one after a read has timed out. */
  private static final long STARTUP_TIMEOUT_US = 3_000_000;

  private static final long STALLED_STARTUP_TIMEOUT_US = 100_000;

  /** Bounds the threads that one stalled file holds, and its results that nobody takes. */
  private static final int MAX_PENDING_COUNT = 4;

  /** The arguments of a read. */
  record Request(String name, long offset, int maxLength) {}

  /** A blocking read. */
  interface Source {
    byte[] readBytes(Request request) throws IOException;
  }

  private final Source source;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(new DefaultThreadFactory("storage-read", true));
  private final Map<Request, Future<byte[]>> pendingReads = new HashMap<>();

  /** In microseconds. The waits beyond each read's first poll take a tenth of the caller's time. */
  private final TokenBucket waitBudget = new TokenBucket(100_000, 400_000);

  private final long originNs = System.nanoTime();
  private boolean isStarting = true;

  TimedReader(Source source) {
    this.source = source;
  }

  void finishStartup() {
    isStarting = false;
  }

  byte[] readBytes(Request request) throws IOException {
    Future<byte[]> result = pendingReads.get(request);
    try {
      if (result == null && hasCapacity(request.name())) {
        result = executor.submit(() -> source.readBytes(request));
        awaitResult(result);
        pendingReads.put(request, result);
      }
      if (result == null || !result.isDone()) {
        throw new InterruptedIOException("the read of " + request.name() + " timed out");
      }
      pendingReads.keySet().remove(request);
      return result.get();
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause ? cause : new IOException(exception);
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
      throw new IOException(exception);
    }
  }

  private boolean hasCapacity(String name) {
    if (countPendingReads(name) == MAX_PENDING_COUNT) {
      pendingReads.values().removeIf(Future::isDone);
    }
    return countPendingReads(name) < MAX_PENDING_COUNT;
  }

  private long countPendingReads(String name) {
    return pendingReads.keySet().stream().filter(request -> request.name().equals(name)).count();
  }

  /** Counts polls and not elapsed time, which a pause of the process would exhaust. */
  private void awaitResult(Future<byte[]> result) throws ExecutionException, InterruptedException {
    long remainingUs = pendingReads.isEmpty() ? STARTUP_TIMEOUT_US : STALLED_STARTUP_TIMEOUT_US;
    while (true) {
      try {
        result.get(POLL_US, TimeUnit.MICROSECONDS);
        return;
      } catch (TimeoutException timeout) {
        remainingUs -= POLL_US;
        long nowUs = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - originNs);
        if (isStarting ? remainingUs <= 0 : !waitBudget.tryTake(POLL_US, nowUs)) {
          return;
        }
      }
    }
  }
}
