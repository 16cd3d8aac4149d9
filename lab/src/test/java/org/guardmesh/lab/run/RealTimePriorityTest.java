package org.guardmesh.lab.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.FutureTask;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;

@Gate
class RealTimePriorityTest {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_FIFO = 1;

  /** The index of the policy among the fields of /proc/PID/stat that follow the name. */
  private static final int POLICY_INDEX = 38;

  @Test
  void eventLoopHasThePriorityAndItsChildThreadDoesNot() throws Exception {
    assumeTrue(Runtime.getRuntime().availableProcessors() >= RealTimePriority.MIN_CORE_COUNT);
    assumeTrue(new ProcessBuilder("sh", "-c", "chrt --fifo 1 true").start().waitFor() == 0);
    EventLoop loop = Threads.createRealTimeEventLoop("real-time");
    try {
      FutureTask<Integer> childPolicy = new FutureTask<>(RealTimePriorityTest::readPolicy);
      loop.execute(() -> Threads.startThread("child", childPolicy));

      assertThat(loop.submit(RealTimePriorityTest::readPolicy).get()).isEqualTo(SCHED_FIFO);
      assertThat(childPolicy.get()).isEqualTo(SCHED_OTHER);
    } finally {
      Threads.stopEventLoop(loop);
    }
  }

  private static int readPolicy() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[POLICY_INDEX]);
  }
}
