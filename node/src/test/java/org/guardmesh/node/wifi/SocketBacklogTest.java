package org.guardmesh.node.wifi;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Random;
import org.guardmesh.core.platform.AccessClass;
import org.junit.jupiter.api.Test;

class SocketBacklogTest {
  private record KernelFrame(AccessClass accessClass, int memory) {}

  private final ArrayDeque<KernelFrame> kernelQueue = new ArrayDeque<>();
  private final SocketBacklog backlog =
      new SocketBacklog(() -> kernelQueue.stream().mapToInt(KernelFrame::memory).sum());

  private void sendFrame(AccessClass accessClass, int payloadBytes, boolean isOldestTransmitted)
      throws IOException {
    backlog.sendFrame(
        accessClass,
        payloadBytes,
        () -> {
          kernelQueue.add(
              new KernelFrame(accessClass, 256 + 2 * Integer.highestOneBit(payloadBytes + 400)));
          if (isOldestTransmitted) {
            kernelQueue.remove();
          }
          return true;
        });
  }

  @Test
  void countsEachClassWhileFramesLeaveDuringSends() throws IOException {
    for (int payloadBytes = 44; payloadBytes <= 1_472; payloadBytes++) {
      sendFrame(AccessClass.BE, payloadBytes, false);
      kernelQueue.clear();
    }
    Random random = new Random(1);
    for (int step = 0; step < 5_000; step++) {
      if (random.nextInt(5) < 2) {
        kernelQueue.poll();
      } else {
        sendFrame(
            AccessClass.values()[random.nextInt(4)],
            random.nextInt(44, 1_473),
            random.nextInt(3) == 0);
      }
      for (AccessClass accessClass : AccessClass.values()) {
        assertThat(backlog.getFrameCount(accessClass))
            .isEqualTo(
                kernelQueue.stream().filter(each -> each.accessClass() == accessClass).count());
      }
    }
  }

  @Test
  void frameOfUnmeasuredMemoryCountsUntilTheQueueIsEmpty() throws IOException {
    sendFrame(AccessClass.BE, 1_400, false);
    sendFrame(AccessClass.VO, 100, true);
    assertThat(backlog.getFrameCount(AccessClass.VO)).isEqualTo(1);

    kernelQueue.clear();
    assertThat(backlog.getFrameCount(AccessClass.VO)).isZero();
    assertThat(backlog.getFrameCount(AccessClass.BE)).isZero();
  }
}
