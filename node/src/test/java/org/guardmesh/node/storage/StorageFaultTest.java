package org.guardmesh.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.guardmesh.testing.Gate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads and syncs that fail or stall. */
@Timeout(60)
@Gate
class StorageFaultTest {
  @TempDir Path directory;

  @Test
  void stalledReadTimesOutAndARetryTakesItsResult() throws Exception {
    CompletableFuture<byte[]> contents = new CompletableFuture<>();
    AtomicInteger readCount = new AtomicInteger();
    TimedReader reader =
        new TimedReader(
            request -> {
              readCount.incrementAndGet();
              return contents.join();
            });
    reader.finishStartup();
    TimedReader.Request request = new TimedReader.Request("log", 0, 1);
    assertThatThrownBy(() -> reader.readBytes(request)).hasMessageContaining("timed out");

    contents.complete(new byte[] {7});
    while (true) {
      try {
        assertThat(reader.readBytes(request)).containsExactly(7);
        break;
      } catch (InterruptedIOException timeout) {
        Thread.sleep(10);
      }
    }
    assertThat(readCount).hasValue(1);
  }

  @Test
  void writesTheReserveWhileItsSyncStalls() throws Exception {
    CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
    try (FileStorage storage = FileStorage.open(directory, Runnable::run);
        ReserveFile reserve =
            new ReserveFile(directory, storage, Runnable::run, path -> stallEnd.join())) {
      for (byte offset = 0; offset < 3; offset++) {
        CompletableFuture<IOException> failure = new CompletableFuture<>();
        reserve.writeRange(offset, new byte[] {offset}, failure::complete);
        assertThat(failure.get()).isNotNull();
      }
      assertThat(reserve.readContents()).containsExactly(0, 1, 2);
      stallEnd.complete(true);
    }
  }

  @Test
  void stallIsAnErrorWhileItLasts() throws IOException {
    AtomicLong clockNs = new AtomicLong();
    DiskHealth health = new DiskHealth(directory, clockNs::get);
    String error =
        health.monitorOperation(
            () -> {
              clockNs.set(3_000_000_000L);
              return health.getError();
            });
    assertThat(error).contains("stalled");
    assertThat(health.getError()).isNull();
  }

  @Test
  void writeErrorEndsWithoutAnotherWriteOfTheProtocol() throws Exception {
    try (FileStorage storage = FileStorage.open(directory, Runnable::run)) {
      CompletableFuture<String> error = new CompletableFuture<>();
      storage.append("missing/log", new byte[1], failure -> error.complete(storage.getError()));
      assertThat(error.join()).contains("cannot write");
      while (storage.getError() != null) {
        Thread.sleep(50);
      }
    }
  }

  @Test
  void opensAndListsFilesWhoseSyncFailsOrStalls() throws Exception {
    Files.createSymbolicLink(directory.resolve("failing"), directory.resolve("failing"));
    // Opening a FIFO blocks until it has a writer.
    Path fifo = directory.resolve("stalled");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    try (FileStorage storage = FileStorage.open(directory, Runnable::run)) {
      assertThat(storage.listFiles())
          .containsExactly("failing", "stalled")
          .noneMatch(storage::isSyncedAtStartup);
    }
    Files.newOutputStream(fifo).close();
  }
}
