package org.guardmesh.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs a fixed list of tasks concurrently, again and again.
 *
 * <p>A round lasts about as long as it takes to wake a parked thread, so a worker spins briefly
 * before it parks. Each task has its own worker, whose cache holds its data. The caller runs the
 * tasks that no worker has started, so a worker without a free core does not stall a round.
 */
final class LockstepPool implements AutoCloseable {
  private static final long MAX_SPIN_NS = 200_000;

  /** Keeps the tasks' entries in {@link #states} on separate cache lines. */
  private static final int STRIDE = 32;

  private static final int TAKEN = 0;
  private static final int READY = 1;

  private final List<Runnable> tasks;
  private final Thread caller = Thread.currentThread();
  private final List<Thread> workers = new ArrayList<>();
  private final AtomicIntegerArray states;
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private volatile boolean isClosed;
  private volatile @Nullable Throwable failure;

  /** Starts a thread for each task but the first, which runs on the calling thread. */
  LockstepPool(List<Runnable> tasks) {
    this.tasks = tasks;
    states = new AtomicIntegerArray(STRIDE * tasks.size());
    for (int index = 1; index < tasks.size(); index++) {
      int taskIndex = index;
      Thread worker = new Thread(() -> runWorker(taskIndex), "simulation-shard");
      worker.setDaemon(true);
      worker.start();
      workers.add(worker);
    }
  }

  /** Runs each task once, and returns when all have finished. It rethrows a task's failure. */
  void runRound() {
    unfinishedCount.set(tasks.size());
    for (int index = 0; index < tasks.size(); index++) {
      states.set(STRIDE * index, READY);
    }
    workers.forEach(LockSupport::unpark);
    for (int index = 0; index < tasks.size(); index++) {
      runIfReady(index);
    }
    for (long startNs = System.nanoTime(); unfinishedCount.get() > 0; ) {
      spinOrPark(startNs);
    }
    if (failure instanceof Error error) {
      throw error;
    } else if (failure instanceof RuntimeException exception) {
      throw exception;
    }
  }

  /**
   * Ends the workers, which keep the tasks reachable. It allocates nothing, not even an iterator,
   * because the heap may be exhausted.
   */
  @Override
  public void close() {
    isClosed = true;
    for (int index = 0; index < workers.size(); index++) {
      LockSupport.unpark(workers.get(index));
    }
    try {
      for (int index = 0; index < workers.size(); index++) {
        workers.get(index).join();
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  private void runWorker(int taskIndex) {
    long idleStartNs = System.nanoTime();
    while (!isClosed) {
      if (runIfReady(taskIndex)) {
        idleStartNs = System.nanoTime();
      } else {
        spinOrPark(idleStartNs);
      }
    }
  }

  private boolean runIfReady(int taskIndex) {
    int index = STRIDE * taskIndex;
    if (states.get(index) != READY || !states.compareAndSet(index, READY, TAKEN)) {
      return false;
    }
    try {
      tasks.get(taskIndex).run();
    } catch (RuntimeException | Error e) {
      failure = e;
    }
    if (unfinishedCount.decrementAndGet() == 0) {
      LockSupport.unpark(caller);
    }
    return true;
  }

  private static void spinOrPark(long idleStartNs) {
    if (System.nanoTime() - idleStartNs < MAX_SPIN_NS) {
      Thread.onSpinWait();
    } else {
      LockSupport.park();
    }
  }
}
