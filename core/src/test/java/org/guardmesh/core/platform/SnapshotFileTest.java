package org.guardmesh.core.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import org.guardmesh.core.testing.FaultyDisk;
import org.guardmesh.core.testing.TestDevice;
import org.guardmesh.core.testing.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class SnapshotFileTest {
  private final TestNetwork network = new TestNetwork(1);
  private final TestDevice device = network.addGuards(1).get(0);
  private final FaultyDisk disk = new FaultyDisk(device);
  private BitSet state;
  private NodeContext context;
  private SnapshotFile file;

  @BeforeEach
  void storeTheFirstBit() {
    restartDevice();
    storeBit(1);
  }

  @Test
  void neverAppendsToTheFileOfAFailedWrite() {
    disk.setFull(true);
    disk.setDeleteFailing(true);
    storeBit(2);
    disk.setFull(false);
    disk.setDeleteFailing(false);
    storeBit(3);
    restartDevice();
    assertThat(state.stream()).containsExactly(1, 2, 3);
    assertThat(device.getFiles()).hasSize(1);
  }

  @Test
  void keepsAnUnreadableFileAcrossWritesAndRestartsUntilItIsMerged() {
    disk.setUnreadable("state-1"::equals);
    restartDevice();
    storeBit(2);
    restartDevice();
    storeBit(3);
    disk.setUnreadable(name -> false);
    network.runForMs(2000);
    restartDevice();
    assertThat(state.stream()).containsExactly(1, 2, 3);
    assertThat(device.getFiles()).hasSize(1);
  }

  @Test
  void writesADelayedStateAtShutdown() {
    state.set(2);
    file.scheduleWrite(60_000_000);
    context.runShutdownTasks();
    network.runForMs(100);
    restartDevice();
    assertThat(state.stream()).containsExactly(1, 2);
  }

  private void storeBit(int index) {
    state.set(index);
    file.writeNow(failure -> {});
    network.runForMs(100);
  }

  private void restartDevice() {
    context = device.bootLinkStack().context();
    file = new SnapshotFile(context, disk, "state-", () -> state.toByteArray(), () -> {});
    file.setMergeListener(bytes -> state.or(BitSet.valueOf(bytes)));
    state = BitSet.valueOf(file.load());
  }
}
