package org.guardmesh.node.api;

import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.guardmesh.node.loop.EventLoop;

/**
 * Paces the requests that can have large replies. They get a quarter of the event loop's time,
 * connections take turns, and a client gets its next reply only once it has read the previous one.
 * They also wait for the boot's check of the assignments.
 */
final class ReadScheduler {
  private static final int TIME_SHARE_DIVISOR = 4;
  private static final long BURST_US = 20_000;

  /** A longer request was slowed by class loading or by the host, and is charged no more. */
  private static final long MAX_COST_US = 60_000;

  private static final long BOOT_POLL_INTERVAL_MS = 10;

  /** The paths and names of the other operations that depend on the holder or a suspension. */
  private static final Pattern ASSIGNMENT_OPERATION =
      Pattern.compile(
          Operations.PATH_PREFIX + "/(status|sign-in|sign-out)|get_status|sign_in|sign_out");

  private final EventLoop loop;
  private final BooleanSupplier isBooting;
  private final LongSupplier clockUs;
  private final ArrayDeque<Connection> readyConnections = new ArrayDeque<>();
  private long nextStartUs;
  private boolean isTimerPending;

  /** Keeps a sign-out after the boot from overtaking a sign-in that waited for it. */
  private boolean hasBootBacklog;

  ReadScheduler(EventLoop loop, LongSupplier clockUs, BooleanSupplier isBooting) {
    this.isBooting = isBooting;
    this.loop = loop;
    this.clockUs = clockUs;
  }

  /** Returns whether a request for {@code pathOrName} must wait although its reply is small. */
  boolean isDeferredByBoot(String pathOrName) {
    return (isBooting.getAsBoolean() || hasBootBacklog)
        && ASSIGNMENT_OPERATION.matcher(pathOrName).matches();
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
    if (isBooting.getAsBoolean()) {
      hasBootBacklog = true;
      loop.schedule(BOOT_POLL_INTERVAL_MS, this::runDueRequests);
      return;
    }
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
    hasBootBacklog = false;
  }

  private static boolean isReady(Connection connection) {
    return !connection.deferredRequests.isEmpty()
        && !connection.isResponsePending
        && connection.channel.isWritable();
  }
}
