package org.guardmesh.node.api;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import org.guardmesh.node.loop.EventLoop;

/**
 * Paces the requests that can have large replies. They get a quarter of the event loop's time,
 * connections take turns, and a client gets its next reply only once it has read the previous one.
 */
final class ReadScheduler {
  private static final int TIME_SHARE_DIVISOR = 4;
  private static final long BURST_US = 20_000;

  /** A longer request was slowed by class loading or by the host, and is charged no more. */
  private static final long MAX_COST_US = 60_000;

  private final EventLoop loop;
  private final LongSupplier clockUs;
  private final ArrayDeque<Connection> readyConnections = new ArrayDeque<>();
  private long nextStartUs;
  private boolean isTimerPending;

  ReadScheduler(EventLoop loop, LongSupplier clockUs) {
    this.loop = loop;
    this.clockUs = clockUs;
  }

  /** Runs {@code request} now or later. While it waits, it holds about {@code retainedBytes}. */
  void submit(Connection connection, long retainedBytes, Runnable request) {
    connection.deferredBytes += retainedBytes;
    connection.deferredRequests.add(
        () -> {
          connection.deferredBytes -= retainedBytes;
          request.run();
        });
    resume(connection);
  }

  /** Gives {@code connection} a turn if it has a request, and room for the reply. */
  void resume(Connection connection) {
    if (isReady(connection) && !readyConnections.contains(connection)) {
      readyConnections.add(connection);
      if (!isTimerPending) {
        runDueRequests();
      }
    }
  }

  private void runDueRequests() {
    isTimerPending = true; // A request's own write can call resume.
    while (!readyConnections.isEmpty()) {
      long startUs = clockUs.getAsLong();
      if (startUs < nextStartUs) {
        loop.schedule((nextStartUs - startUs) / 1000 + 1, this::runDueRequests);
        return;
      }
      Connection connection = readyConnections.remove();
      if (isReady(connection)) {
        connection.deferredRequests.remove().run();
        long costUs = Math.min(clockUs.getAsLong() - startUs, MAX_COST_US);
        nextStartUs =
            Math.max(nextStartUs, clockUs.getAsLong() - costUs - BURST_US)
                + TIME_SHARE_DIVISOR * costUs;
        resume(connection);
      }
    }
    isTimerPending = false;
  }

  private static boolean isReady(Connection connection) {
    return !connection.deferredRequests.isEmpty() && connection.channel.isWritable();
  }
}
