package org.guardmesh.core.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * State that is stored as a whole. Each write makes a new file with a checksum, and then deletes
 * the older ones, so a crash leaves the previous state or the new one.
 *
 * <p>A file name is used for one write only. A file is deleted only after its state was read, so an
 * unreadable one is retried until it can be merged.
 */
public final class SnapshotFile {
  private static final long RETRY_US = 5_000_000;
  private static final long READ_RETRY_US = 1_000_000;

  private final NodeContext context;
  private final Storage storage;
  private final String prefix;
  private final Supplier<byte[]> encoder;
  private final Runnable failureListener;
  private final Timer timer;
  private final Timer readTimer;

  /** The files that the next successful write makes obsolete. */
  private final NavigableSet<Long> generations = new TreeSet<>();

  /** The files that may hold state which the owner lacks. */
  private final NavigableSet<Long> unreadGenerations = new TreeSet<>();

  private final List<Storage.Completion> pendingCompletions = new ArrayList<>();
  private Consumer<byte[]> mergeListener = state -> {};
  private long lastGeneration;
  private boolean isListed;
  private boolean isWriting;
  private boolean isWriteDue;

  /** Creates a store of the files {@code prefix}N, whose contents {@code encoder} supplies. */
  public SnapshotFile(
      NodeContext context,
      Storage storage,
      String prefix,
      Supplier<byte[]> encoder,
      Runnable failureListener) {
    this.context = context;
    this.storage = storage;
    this.prefix = prefix;
    this.encoder = encoder;
    this.failureListener = failureListener;
    this.timer = context.createTimer(this::write);
    this.readTimer = context.createTimer(this::mergeUnreadFiles);
    context.addShutdownTask(this::flushState);
  }

  /** Sets the receiver of each intact state besides the one that {@link #load} returned. */
  public void setMergeListener(Consumer<byte[]> listener) {
    mergeListener = listener;
  }

  /** Returns whether a file may still reach the merge listener. */
  public boolean hasUnreadFiles() {
    return !isListed || !unreadGenerations.isEmpty();
  }

  /** Returns the newest intact state, or no bytes. Call it once, at start-up. */
  public byte[] load() {
    byte[] state = null;
    try {
      listGenerations();
      while (state == null && !unreadGenerations.isEmpty()) {
        state = readGeneration(unreadGenerations.last());
      }
    } catch (IOException failure) {
      failureListener.run();
    }
    scheduleRead();
    return state == null ? new byte[0] : state;
  }

  private void listGenerations() throws IOException {
    if (isListed) {
      return;
    }
    for (String name : storage.listFiles()) {
      if (name.startsWith(prefix) && name.substring(prefix.length()).matches("[1-9][0-9]{0,17}")) {
        unreadGenerations.add(Long.parseLong(name.substring(prefix.length())));
        lastGeneration = unreadGenerations.last();
      }
    }
    isListed = true;
  }

  /** Returns null if the file is torn or corrupt. */
  private byte @Nullable [] readGeneration(long generation) throws IOException {
    byte[] file = storage.readFile(prefix + generation);
    unreadGenerations.remove(generation);
    generations.add(generation);
    byte[] state = Arrays.copyOf(file, Math.max(0, file.length - Integer.BYTES));
    if (Arrays.equals(file, appendChecksum(state))) {
      return state;
    }
    failureListener.run();
    return null;
  }

  private void scheduleRead() {
    if (hasUnreadFiles()) {
      readTimer.scheduleAt(context.getNowUs() + READ_RETRY_US);
    }
  }

  private void mergeUnreadFiles() {
    try {
      listGenerations();
    } catch (IOException failure) {
      failureListener.run();
    }
    for (long generation : new ArrayList<>(unreadGenerations)) {
      try {
        byte[] state = readGeneration(generation);
        if (state != null) {
          mergeListener.accept(state);
          scheduleWrite(0);
        }
      } catch (IOException failure) {
        failureListener.run();
      }
    }
    scheduleRead();
  }

  /** Stores the state within {@code delayUs}, and retries until that succeeds. */
  public void scheduleWrite(long delayUs) {
    timer.scheduleNoLaterThan(context.getNowUs() + delayUs);
  }

  /**
   * Stores the state at once, and passes the outcome of the first attempt to {@code completion}.
   */
  public void writeNow(Storage.Completion completion) {
    pendingCompletions.add(completion);
    write();
  }

  private void write() {
    isWriteDue = isWriting;
    if (isWriting) {
      return;
    }
    writeGeneration();
  }

  private void flushState() {
    if (isWriteDue || timer.isPending()) {
      writeGeneration();
    }
  }

  private void writeGeneration() {
    List<Storage.Completion> completions = new ArrayList<>(pendingCompletions);
    pendingCompletions.clear();
    try {
      listGenerations();
    } catch (IOException failure) {
      failureListener.run();
      scheduleWrite(RETRY_US);
      completions.forEach(completion -> completion.onComplete(failure));
      return;
    }
    isWriting = true;
    long generation = ++lastGeneration;
    storage.append(
        prefix + generation,
        appendChecksum(encoder.get()),
        failure ->
            onWritten(
                generation,
                failure,
                () -> completions.forEach(completion -> completion.onComplete(failure))));
  }

  private void onWritten(long generation, @Nullable IOException failure, Runnable onFinished) {
    isWriting = false;
    if (failure != null) {
      failureListener.run();
      deleteFile(generation, () -> {});
      scheduleWrite(pendingCompletions.isEmpty() ? RETRY_US : 0);
      onFinished.run();
      return;
    }
    List<Long> obsolete = new ArrayList<>(generations);
    generations.clear();
    generations.add(generation);
    if (isWriteDue) {
      scheduleWrite(0);
    }
    deleteFiles(obsolete.iterator(), onFinished);
  }

  /** Until an older file is gone, a corruption of the new one would silently restore it. */
  private void deleteFiles(Iterator<Long> obsolete, Runnable onFinished) {
    if (obsolete.hasNext()) {
      deleteFile(obsolete.next(), () -> deleteFiles(obsolete, onFinished));
    } else {
      onFinished.run();
    }
  }

  private void deleteFile(long generation, Runnable onFinished) {
    storage.delete(
        prefix + generation,
        failure -> {
          if (failure != null) {
            failureListener.run();
            generations.add(generation);
          }
          onFinished.run();
        });
  }

  private static byte[] appendChecksum(byte[] state) {
    CRC32 checksum = new CRC32();
    checksum.update(state, 0, state.length);
    return ByteBuffer.allocate(state.length + Integer.BYTES)
        .put(state)
        .putInt((int) checksum.getValue())
        .array();
  }
}
