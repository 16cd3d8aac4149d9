package org.guardmesh.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.RepeatedTest;

class LockstepPoolTest {
  /** A live worker keeps the simulation reachable, so a full heap could not be reported. */
  @RepeatedTest(20)
  void closeEndsTheWorkers() {
    CompletableFuture<Thread> worker = new CompletableFuture<>();
    try (LockstepPool pool =
        new LockstepPool(List.of(worker::join, () -> worker.complete(Thread.currentThread())))) {
      pool.runRound();
    }
    boolean isAlive = worker.join().isAlive();

    assertThat(isAlive).isFalse();
  }
}
