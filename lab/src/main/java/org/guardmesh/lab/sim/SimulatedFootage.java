package org.guardmesh.lab.sim;

import java.io.IOException;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.footage.FootageStorage;
import org.jspecify.annotations.Nullable;

/** A simulated device's footage store, on a disk queue of its own. */
record SimulatedFootage(SimulatedDisk disk, FootageLedger ledger, boolean isRecorder)
    implements FootageStorage {
  /** Runs {@code task} after one operation of the disk, unless the device crashes first. */
  void runAfterSync(Runnable task) {
    disk.delete("", failure -> task.run());
  }

  @Override
  public NavigableMap<String, Long> listFileSizes() throws IOException {
    NavigableMap<String, Long> sizes = new TreeMap<>();
    for (String name : disk.listFiles()) {
      sizes.put(name, (long) disk.readFile(name).length);
    }
    return sizes;
  }

  @Override
  public void readFileAsync(String name, Consumer<byte @Nullable []> callback) {
    runAfterSync(
        () -> {
          try {
            callback.accept(disk.readFile(name));
          } catch (IOException missing) {
            callback.accept(null);
          }
        });
  }

  @Override
  public void append(String name, byte[] bytes, Storage.Completion completion) {
    if (disk.isFull()) {
      // Other files have filled the disk, so no deletion of footage restores the reserve.
      runAfterSync(
          () ->
              completion.onComplete(new DiskFullException("the disk is full", Integer.MAX_VALUE)));
    } else {
      disk.append(name, bytes, completion);
    }
  }

  @Override
  public void delete(String name) {
    disk.delete(name, failure -> {});
  }
}
