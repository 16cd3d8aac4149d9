package org.guardmesh.core.service.alert;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Reads the log's segment files at start-up and appends to them, with one write in flight so that
 * concurrent frames share a sync.
 *
 * <p>A segment is never appended to after a restart or a failure, so a torn tail needs no repair.
 * Each segment has a mirror that is written a little later. With it, a corrupt frame keeps its
 * index instead of being fetched and shown to clients again.
 */
final class LogFiles {
  private static final Pattern NAME =
      Pattern.compile("alerts-v([0-9]{1,4})-([0-9]{8})\\.(log|mirror)");
  private static final int VERSION = 1;
  private static final long DEFERRED_WRITE_US = 1_000_000;
  private static final long RETRY_US = 1_000_000;
  private static final int MAX_FILE_COUNT = 16;

  /** Receives the outcome of each write. */
  interface Listener {
    void onSynced(List<LogFrame> frames);

    /** The frames stay queued, and the write is retried. */
    void onWriteFailed();
  }

  private final NodeContext context;
  private final Storage storage;
  private final Listener listener;
  private final Counters<AlertCounter> counters;
  private final Timer writeTimer;
  private final Timer mirrorTimer;
  private final Set<String> fileNames = new TreeSet<>();
  private WireWriter mirrorBuffer = new WireWriter();
  private List<LogFrame> queue = new ArrayList<>();
  private int segment;
  private int lastSegment;
  private boolean isWriting;
  private boolean isFailing;
  private boolean isDamaged;

  LogFiles(NodeContext context, Storage storage, Listener listener) {
    this.context = context;
    this.storage = storage;
    this.listener = listener;
    this.counters = context.getCounters(AlertCounter.class);
    this.writeTimer = context.createTimer(this::writeQueue);
    this.mirrorTimer = context.createTimer(this::writeMirror);
  }

  /** Returns the intact frames of all files, oldest segment first, with duplicates. */
  List<LogFrame> load() {
    List<LogFrame> frames = new ArrayList<>();
    try {
      for (String name : storage.listFiles()) {
        Matcher matcher = NAME.matcher(name);
        if (!matcher.matches()) {
          continue;
        }
        if (Integer.parseInt(matcher.group(1)) == VERSION) {
          lastSegment = Math.max(lastSegment, Integer.parseInt(matcher.group(2)));
          loadFile(name, frames);
        } else {
          counters.increment(AlertCounter.ALERT_UNSUPPORTED_FILES);
        }
      }
    } catch (IOException failure) {
      // Without the names, a write could land behind a torn tail, where it would be unreadable.
      throw new UncheckedIOException("cannot list the data directory", failure);
    }
    segment = ++lastSegment;
    return frames;
  }

  /** Writes {@code frame} as soon as the previous write completes. */
  void append(LogFrame frame) {
    enqueue(frame, 0);
  }

  /** Writes {@code frame}, whose loss only repeats some work, with the next write. */
  void appendDeferred(LogFrame frame) {
    enqueue(frame, DEFERRED_WRITE_US);
  }

  boolean isFailing() {
    return isFailing;
  }

  boolean isIdle() {
    return !isWriting && queue.isEmpty();
  }

  /** Returns whether a rewrite would restore a lost copy or merge many small files. */
  boolean isFragmented() {
    return isDamaged || fileNames.size() > MAX_FILE_COUNT;
  }

  /**
   * Replaces all files with {@code frames}. Requires {@link #isIdle}. The old files are deleted
   * only once both new copies are durable; until then the loader merges old and new.
   */
  void rewrite(List<LogFrame> frames) {
    writeMirror();
    List<String> oldNames = new ArrayList<>(fileNames);
    int newSegment = ++lastSegment;
    segment = ++lastSegment;
    List<String> newNames =
        List.of(formatName(newSegment, "log"), formatName(newSegment, "mirror"));
    byte[] bytes = LogFrame.encodeAll(frames);
    fileNames.addAll(newNames);
    storage.append(
        newNames.get(0),
        bytes,
        failure -> {
          if (isSuccess(failure)) {
            storage.append(
                newNames.get(1),
                bytes,
                mirrorFailure -> {
                  isDamaged = !isSuccess(mirrorFailure);
                  (isDamaged ? newNames : oldNames).forEach(this::delete);
                });
          } else {
            newNames.forEach(this::delete);
          }
        });
  }

  private void loadFile(String name, List<LogFrame> frames) {
    boolean isIntact;
    try {
      byte[] bytes = storage.readFile(name);
      isIntact = LogFrame.decodeAll(bytes, frames::add) == bytes.length;
      fileNames.add(name);
    } catch (IOException unreadable) {
      // The file is left out of fileNames, so that a rewrite does not delete it.
      isIntact = false;
    }
    if (!isIntact) {
      isDamaged = true;
      counters.increment(AlertCounter.ALERT_DAMAGED_FILES);
    }
  }

  private void enqueue(LogFrame frame, long delayUs) {
    queue.add(frame);
    if (!isWriting && !isFailing) {
      writeTimer.scheduleNoLaterThan(context.getNowUs() + delayUs);
    }
  }

  private void writeQueue() {
    List<LogFrame> batch = queue;
    queue = new ArrayList<>();
    byte[] bytes = LogFrame.encodeAll(batch);
    String name = formatName(segment, "log");
    boolean isNewFile = fileNames.add(name);
    isWriting = true;
    storage.append(
        name,
        bytes,
        failure -> {
          isWriting = false;
          isFailing = !isSuccess(failure);
          if (!isFailing) {
            onWritten(batch, bytes);
            return;
          }
          if (isNewFile) {
            delete(name);
          }
          writeMirror();
          segment = ++lastSegment;
          batch.addAll(queue);
          queue = batch;
          writeTimer.scheduleAt(context.getNowUs() + RETRY_US);
          listener.onWriteFailed();
        });
  }

  private void onWritten(List<LogFrame> batch, byte[] bytes) {
    mirrorBuffer.writeBytes(bytes);
    mirrorTimer.scheduleNoLaterThan(context.getNowUs() + DEFERRED_WRITE_US);
    if (!queue.isEmpty()) {
      writeTimer.scheduleAt(context.getNowUs());
    }
    listener.onSynced(batch);
  }

  private void writeMirror() {
    if (mirrorBuffer.getSize() > 0) {
      String name = formatName(segment, "mirror");
      fileNames.add(name);
      storage.append(name, mirrorBuffer.toByteArray(), failure -> isDamaged |= !isSuccess(failure));
      mirrorBuffer = new WireWriter();
    }
  }

  private void delete(String name) {
    storage.delete(
        name,
        failure -> {
          if (isSuccess(failure)) {
            fileNames.remove(name);
          }
        });
  }

  private boolean isSuccess(@Nullable IOException failure) {
    if (failure != null) {
      counters.increment(AlertCounter.ALERT_WRITE_FAILURES);
    }
    return failure == null;
  }

  private static String formatName(int segment, String extension) {
    String digits = Integer.toString(segment);
    return "alerts-v"
        + VERSION
        + "-"
        + "00000000".substring(digits.length())
        + digits
        + "."
        + extension;
  }
}
