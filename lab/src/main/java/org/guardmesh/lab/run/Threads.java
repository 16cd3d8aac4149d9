package org.guardmesh.lab.run;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Creates the harness's threads. All are daemons, so none keeps a failed command alive. */
final class Threads {
  private Threads() {}

  static EventLoop createEventLoop(String name) {
    return new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(name, true), NioIoHandler.newFactory())
        .next();
  }

  /** Creates an event loop with {@link RealTimePriority}, where the system grants it. */
  static EventLoop createRealTimeEventLoop(String name) {
    EventLoop loop = createEventLoop(name);
    loop.execute(RealTimePriority::requestForCurrentThread);
    return loop;
  }

  static ExecutorService createWorker(String name) {
    return Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
  }

  static Thread startThread(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  static void stopEventLoop(EventLoop loop) {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Discards the waiting tasks of {@code worker}, and returns when its running task has ended. */
  static void stopWorker(ExecutorService worker) {
    worker.shutdownNow();
    try {
      worker.awaitTermination(1, TimeUnit.MINUTES);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
  }

  /** Ends the run with any failure of {@code future}. */
  static void propagateFailure(CompletableFuture<?> future, CompletableFuture<?> outcome) {
    var unused =
        future.exceptionally(
            failure -> {
              outcome.completeExceptionally(failure);
              return null;
            });
  }

  /** A task that does file or process I/O. */
  interface IoTask {
    void run() throws IOException;
  }

  /** Returns a task that ends the run with any failure of {@code task}, instead of logging it. */
  static Runnable wrapTask(CompletableFuture<?> outcome, IoTask task) {
    return () -> {
      try {
        task.run();
      } catch (IOException | RuntimeException failure) {
        outcome.completeExceptionally(failure);
      }
    };
  }
}
