package org.guardmesh.lab.sim;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.lab.client.HarnessClock;
import org.guardmesh.lab.scenario.Disk;
import org.jspecify.annotations.Nullable;

/**
 * One device's disk, which outlives its crashes. Operations complete in call order, and one sync
 * covers the appends to one file that were queued when it began. A crash drops every unsynced
 * operation, and can leave a prefix of the append in progress, with or without garbage after it.
 */
public final class SimulatedDisk implements Storage {
  private static final long SYNC_US = 5_000;
  private static final long SLOW_SYNC_US = 50_000;
  private static final double SLOW_SYNC_PROBABILITY = 0.01;

  /** An append, or a deletion if {@code bytes} is null. */
  private record Operation(String name, byte @Nullable [] bytes, Completion completion) {}

  private final HarnessClock clock;
  private final SplittableRandom random;
  private final Consumer<Runnable> completionExecutor;
  private final ArrayDeque<Operation> unsyncedOperations = new ArrayDeque<>();

  /** Files are lists of the appended arrays, so that devices share the memory of equal records. */
  private Map<String, List<byte[]>> files = new TreeMap<>();

  private Map<String, List<byte[]>> snapshot = new TreeMap<>();
  private byte[] reserveBytes = new byte[0];
  private byte[] reserveSnapshot = reserveBytes;
  private int crashCount;
  private long fullUntilUs = Long.MIN_VALUE;

  SimulatedDisk(
      HarnessClock clock, SplittableRandom random, Consumer<Runnable> completionExecutor) {
    this.clock = clock;
    this.random = random;
    this.completionExecutor = completionExecutor;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public byte[] readFile(String name) throws IOException {
    return readRange(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte[] readRange(String name, long offset, int maxLength) throws IOException {
    List<byte[]> chunks = files.get(name);
    if (chunks == null) {
      throw new NoSuchFileException(name);
    }
    ByteArrayOutputStream contents = new ByteArrayOutputStream();
    long chunkOffset = 0;
    for (byte[] chunk : chunks) {
      long start = Math.max(0, offset - chunkOffset);
      long end = Math.min(chunk.length, offset + maxLength - chunkOffset);
      if (start < end) {
        contents.write(chunk, (int) start, (int) (end - start));
      }
      chunkOffset += chunk.length;
    }
    return contents.toByteArray();
  }

  @Override
  public void append(String name, byte[] bytes, Completion completion) {
    enqueue(new Operation(name, bytes, completion));
  }

  @Override
  public void delete(String name, Completion completion) {
    enqueue(new Operation(name, null, completion));
  }

  @Override
  public Reserve openReserve() {
    return new Reserve() {
      @Override
      public byte[] readContents() {
        return reserveBytes;
      }

      @Override
      public void writeRange(int offset, byte[] bytes, Completion completion) {
        int expectedCrashCount = crashCount;
        clock.schedule(
            clock.getTimeUs() + SYNC_US,
            () -> {
              if (crashCount == expectedCrashCount) {
                reserveBytes =
                    Arrays.copyOf(
                        reserveBytes, Math.max(reserveBytes.length, offset + bytes.length));
                System.arraycopy(bytes, 0, reserveBytes, offset, bytes.length);
                completionExecutor.accept(() -> completion.onComplete(null));
              }
            });
      }
    };
  }

  /** Saves the synced contents as the state that {@link Disk#OLD} restores. */
  void takeSnapshot() {
    snapshot = copyFiles(files);
    reserveSnapshot = reserveBytes;
  }

  /** Until {@code endUs}, makes each append fail and leave a random prefix of its bytes. */
  void fillUntil(long endUs) {
    fullUntilUs = Math.max(fullUntilUs, endUs);
  }

  boolean isFull() {
    return clock.getTimeUs() < fullUntilUs;
  }

  /** Flips a random bit of a random non-empty file whose name starts with {@code prefix}. */
  void flipBit(String prefix, SplittableRandom flipRandom) {
    List<List<byte[]>> candidates =
        files.entrySet().stream()
            .filter(file -> file.getKey().startsWith(prefix))
            .map(Map.Entry::getValue)
            .filter(chunks -> chunks.stream().anyMatch(chunk -> chunk.length > 0))
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    List<byte[]> chunks = candidates.get(flipRandom.nextInt(candidates.size()));
    int offset = flipRandom.nextInt(chunks.stream().mapToInt(chunk -> chunk.length).sum());
    int index = 0;
    while (offset >= chunks.get(index).length) {
      offset -= chunks.get(index++).length;
    }
    // Other files and devices share the array.
    byte[] corrupted = chunks.get(index).clone();
    corrupted[offset] ^= (byte) (1 << flipRandom.nextInt(Byte.SIZE));
    chunks.set(index, corrupted);
  }

  void crash(Disk disk) {
    crashCount++;
    Operation interrupted = unsyncedOperations.peek();
    unsyncedOperations.clear();
    if (disk != Disk.KEEP) {
      reserveBytes = disk == Disk.OLD ? reserveSnapshot : new byte[0];
      files = disk == Disk.OLD ? copyFiles(snapshot) : new TreeMap<>();
    } else if (interrupted != null && interrupted.bytes() != null && random.nextBoolean()) {
      apply(interrupted.name(), tearWrite(interrupted.bytes()));
    }
  }

  private byte[] tearWrite(byte[] bytes) {
    byte[] torn = Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
    int intactCount = random.nextBoolean() ? torn.length : random.nextInt(torn.length + 1);
    for (int index = intactCount; index < torn.length; index++) {
      torn[index] = (byte) random.nextInt();
    }
    return torn;
  }

  private void enqueue(Operation operation) {
    unsyncedOperations.add(operation);
    if (unsyncedOperations.size() == 1) {
      startSync();
    }
  }

  private void startSync() {
    String name = unsyncedOperations.element().name();
    long operationCount =
        unsyncedOperations.stream().takeWhile(operation -> operation.name().equals(name)).count();
    long durationUs = random.nextDouble() < SLOW_SYNC_PROBABILITY ? SLOW_SYNC_US : SYNC_US;
    int expectedCrashCount = crashCount;
    clock.schedule(
        clock.getTimeUs() + durationUs,
        () -> {
          if (crashCount == expectedCrashCount) {
            finishSync(operationCount);
          }
        });
  }

  private void finishSync(long operationCount) {
    List<Runnable> completions = new ArrayList<>();
    while (completions.size() < operationCount) {
      Operation operation = unsyncedOperations.remove();
      IOException failure = commit(operation);
      completions.add(() -> operation.completion().onComplete(failure));
    }
    if (!unsyncedOperations.isEmpty()) {
      startSync();
    }
    completionExecutor.accept(() -> completions.forEach(Runnable::run));
  }

  private @Nullable IOException commit(Operation operation) {
    byte[] bytes = operation.bytes();
    if (bytes == null || !isFull()) {
      apply(operation.name(), bytes);
      return null;
    }
    apply(operation.name(), Arrays.copyOf(bytes, random.nextInt(bytes.length + 1)));
    return new IOException("No space left on device");
  }

  private void apply(String name, byte @Nullable [] bytes) {
    if (bytes == null) {
      files.remove(name);
    } else {
      files.computeIfAbsent(name, unused -> new ArrayList<>()).add(bytes);
    }
  }

  private static Map<String, List<byte[]>> copyFiles(Map<String, List<byte[]>> source) {
    Map<String, List<byte[]>> copy = new TreeMap<>();
    source.forEach((name, chunks) -> copy.put(name, new ArrayList<>(chunks)));
    return copy;
  }
}
