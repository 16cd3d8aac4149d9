package org.guardmesh.node.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.guardmesh.core.platform.Storage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStorageTest {
  @TempDir Path directory;

  @Test
  void operationsTakeEffectAndCompleteInCallOrder() throws IOException {
    List<Integer> completedIndexes = new ArrayList<>();
    try (DataDirectory data = DataDirectory.open(directory)) {
      try (FileStorage storage = data.openStorage(Runnable::run)) {
        for (int index = 0; index < 100; index++) {
          int operationIndex = index;
          Storage.Completion completion =
              failure -> completedIndexes.add(failure == null ? operationIndex : -1);
          if (index == 96) {
            storage.delete("b", completion);
          } else {
            storage.append(index < 2 ? "a" : "b", new byte[] {(byte) index}, completion);
          }
        }
      }
      try (FileStorage reopened = data.openStorage(Runnable::run)) {
        assertThat(reopened.listFiles()).containsExactly("a", "b");
        assertThat(reopened.readFile("a")).containsExactly(0, 1);
        assertThat(reopened.readFile("b")).containsExactly(97, 98, 99);
      }
    }
    assertThat(completedIndexes).isEqualTo(IntStream.range(0, 100).boxed().toList());
  }

  @Test
  void failedWriteIsReportedUntilOneSucceeds() throws IOException {
    try (DataDirectory data = DataDirectory.open(directory);
        FileStorage storage = data.openStorage(Runnable::run)) {
      Path obstacle = Files.createDirectory(directory.resolve("store/log"));
      assertThat(append(storage)).isNotNull();
      assertThat(storage.getError()).contains("cannot write to", "log");

      Files.delete(obstacle);
      assertThat(append(storage)).isNull();
      assertThat(storage.getError()).isNull();
      assertThat(storage.readFile("log")).containsExactly(1);
    }
  }

  @Test
  void directoryHasOneHolderAndKeepsItsPrivateToken() throws IOException {
    String token;
    try (DataDirectory data = DataDirectory.open(directory)) {
      token = data.loadToken();
      assertThatThrownBy(() -> DataDirectory.open(directory)).hasMessageContaining("in use");
    }
    try (DataDirectory data = DataDirectory.open(directory)) {
      assertThat(data.loadToken()).isEqualTo(token);
      assertThat(
              PosixFilePermissions.toString(
                  Files.getPosixFilePermissions(directory.resolve("api-token"))))
          .isEqualTo("rw-------");
      Files.writeString(directory.resolve("api-token"), "");
      assertThat(data.loadToken()).hasSameSizeAs(token).isNotEqualTo(token);
    }
  }

  private static IOException append(FileStorage storage) {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    storage.append("log", new byte[] {1}, failure::complete);
    return failure.join();
  }
}
