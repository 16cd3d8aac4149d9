package org.guardmesh.node.loop;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.IoEventLoop;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The node's one thread for sockets, timers, the protocol and client sessions.
 *
 * <p>It drives Netty's selector by hand for two reasons: the protocol is polled once for each batch
 * of inputs, and its deadlines need finer resolution than the selector's whole milliseconds.
 */
public final class EventLoop implements Executor {
  /** For a node's few connections, Netty's default pool would only add 3 MB. */
  public static final ByteBufAllocator ALLOCATOR = UnpooledByteBufAllocator.DEFAULT;

  static final long SELECTOR_RESOLUTION_US = 1_000;

  /** A parked thread does not see its sockets, so this bounds the delay of an arriving datagram. */
  private static final long MAX_PARK_US = 400;

  /** The selector's timeout does not count suspend, so the deadline is rechecked this often. */
  static final long MAX_TIMEOUT_US = 1_000_000;

  /** The longest time that a datagram waits in a batched channel. */
  private static final long MAX_BATCH_US = 100_000;

  /** A busy loop reads its batched channels no more often than this. */
  private static final long MIN_BATCH_NS = 1_000_000;

  /** See {@link ChannelReader#startBatching}. */
  final List<Runnable> batchedReads = new ArrayList<>();

  private long batchedReadNs = System.nanoTime();
  private final ManualIoEventLoop selectorLoop =
      new ManualIoEventLoop(Thread.currentThread(), NioIoHandler.newFactory());
  private @Nullable Throwable failure;

  /** Returns the loop on which to register Netty channels. */
  public IoEventLoop getNettyLoop() {
    return selectorLoop;
  }

  /** Runs {@code task} on the loop. Any thread may call this. */
  @Override
  public void execute(Runnable task) {
    selectorLoop.execute(() -> runFailFast(task));
  }

  /** Runs {@code task} on the loop after {@code delayMs}. */
  @SuppressWarnings("FutureReturnValueIgnored") // runFailFast reports the task's failure.
  public void schedule(long delayMs, Runnable task) {
    selectorLoop.schedule(() -> runFailFast(task), delayMs, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code task} on the loop every {@code intervalMs}. */
  public void repeat(long intervalMs, Runnable task) {
    schedule(
        intervalMs,
        () -> {
          task.run();
          repeat(intervalMs, task);
        });
  }

  /** Runs {@code task}; an exception ends the node, where Netty would log it and continue. */
  void runFailFast(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error exception) {
      failure = exception;
    }
  }

  /**
   * Waits for at most {@code timeoutUs}, and handles the socket events and tasks that are ready.
   */
  public void runOnce(long timeoutUs) {
    if (timeoutUs >= SELECTOR_RESOLUTION_US) {
      long maxTimeoutUs = batchedReads.isEmpty() ? MAX_TIMEOUT_US : MAX_BATCH_US;
      selectorLoop.run(
          1_000 * Math.min(timeoutUs - timeoutUs % SELECTOR_RESOLUTION_US, maxTimeoutUs));
    } else if (selectorLoop.runNow() == 0 && timeoutUs > 0) {
      LockSupport.parkNanos(1_000 * Math.min(timeoutUs, MAX_PARK_US));
    }
    runBatchedReads();
    if (failure != null) {
      throw new IllegalStateException("a handler on the event loop failed", failure);
    }
  }

  void runBatchedReads() {
    if (!batchedReads.isEmpty() && System.nanoTime() - batchedReadNs >= MIN_BATCH_NS) {
      batchedReads.forEach(this::runFailFast);
      batchedReadNs = System.nanoTime();
    }
  }

  /** Closes every registered socket. */
  @SuppressWarnings("FutureReturnValueIgnored") // The loop below waits for termination.
  public void close() {
    selectorLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    while (!selectorLoop.isTerminated()) {
      selectorLoop.runNow();
    }
  }
}
