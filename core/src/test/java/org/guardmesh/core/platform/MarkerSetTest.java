package org.guardmesh.core.platform;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** The files that a crash can leave while one value replaces another. */
final class MarkerSetTest {
  private final InodeLimitedStorage storage = new InodeLimitedStorage();
  private final MarkerSet names = new MarkerSet(storage, "marker-", storage.listFiles());

  @Test
  void hasTheOldOrTheNewValueAfterEachOperation() {
    storage.inodeCount = 2;

    names.setValues(List.of("new"));

    assertThat(storage.runOperations())
        .containsExactly(List.of("marker-new", "marker-old"), List.of("marker-new"));
  }

  @Test
  void reusesTheInodeOfTheOldValueBeforeItIsIdle() {
    storage.inodeCount = 1;
    List<String> namesWhenIdle = new ArrayList<>();

    names.setValues(List.of("new"));
    names.runWhenIdle(() -> namesWhenIdle.addAll(storage.listFiles()));
    storage.runOperations();

    assertThat(namesWhenIdle).containsExactly("marker-new");
  }

  @Test
  void retriesNoValueThatIsAlreadyReplaced() {
    storage.inodeCount = 1;

    names.setValues(List.of("replaced"));
    names.setValues(List.of());
    storage.runOperations();

    assertThat(storage.listFiles()).isEmpty();
  }

  @Test
  void deletesTheOldValueIfTheNewOneCannotBeCreated() {
    names.setValues(List.of("new"));
    storage.runOperations();

    assertThat(storage.listFiles()).isEmpty();
  }

  @Test
  void keepsTheOldValueUntilARetryCreatesTheNewOne() {
    names.setValuesOnceCreated(List.of("new"));
    storage.runOperations();
    assertThat(storage.listFiles()).containsExactly("marker-old");

    storage.inodeCount = 2;
    names.setValuesOnceCreated(List.of("new"));
    storage.runOperations();
    assertThat(storage.listFiles()).containsExactly("marker-new");
  }

  @Test
  void repeatsOnlyAnOperationThatFailed() {
    names.setPresent("new", true);
    storage.runOperations();
    assertThat(names.hasFailure()).isTrue();

    storage.inodeCount = 2;
    names.setPresent("new", true);
    names.setPresent("new", true);
    names.setPresent("old", true);
    names.setPresent("absent", false);

    assertThat(storage.runOperations()).containsExactly(List.of("marker-new", "marker-old"));
    assertThat(names.hasFailure()).isFalse();
  }

  private static final class InodeLimitedStorage implements Storage {
    private final Set<String> fileNames = new TreeSet<>(Set.of("marker-old"));
    private final Queue<Runnable> operations = new ArrayDeque<>();
    private int inodeCount;

    /** Returns the file names after each queued operation. */
    List<List<String>> runOperations() {
      List<List<String>> states = new ArrayList<>();
      while (!operations.isEmpty()) {
        operations.remove().run();
        states.add(listFiles());
      }
      return states;
    }

    @Override
    public List<String> listFiles() {
      return List.copyOf(fileNames);
    }

    @Override
    public byte[] readFile(String name) {
      return new byte[0];
    }

    @Override
    public void append(String name, byte[] bytes, Completion completion) {
      operations.add(
          () -> {
            if (fileNames.size() < inodeCount) {
              fileNames.add(name);
            }
            completion.onComplete(
                fileNames.contains(name) ? null : new IOException("No space left on device"));
          });
    }

    @Override
    public void delete(String name, Completion completion) {
      operations.add(
          () -> {
            fileNames.remove(name);
            completion.onComplete(null);
          });
    }
  }
}
