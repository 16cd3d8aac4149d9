package org.guardmesh.node.storage;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** Runs file operations in order, off the event loop. Its thread starts with the first one. */
public final class DiskThread implements Executor, AutoCloseable {
  private static final long CLOSE_TIMEOUT_S = 3;

  private final String name;
  private final ExecutorService executor;

  public DiskThread(String name) {
    this.name = name;
    executor = Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
  }

  @Override
  public void execute(Runnable operation) {
    // The event loop still runs completions while it shuts down.
    if (!executor.isShutdown()) {
      executor.execute(operation);
    }
  }

  /** Waits briefly for the queued operations. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    try {
      if (!executor.awaitTermination(CLOSE_TIMEOUT_S, TimeUnit.SECONDS)) {
        throw new IOException("the last " + name + " write took over " + CLOSE_TIMEOUT_S + " s");
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }
}
