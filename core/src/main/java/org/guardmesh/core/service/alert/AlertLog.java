package org.guardmesh.core.service.alert;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.LogFrame.Checkpoint;
import org.guardmesh.core.service.alert.LogFrame.Entry;
import org.guardmesh.core.wire.WireReader;

/**
 * This device's copy of every sender's log, in one durable order in which each record follows its
 * predecessors. Entries reach the disk in that order, so a synced record has synced predecessors.
 */
final class AlertLog implements LogFiles.Listener {
  private static final long MICROSECONDS_PER_SECOND = 1_000_000;

  /** Observes the log. No method may append to it. */
  interface Observer {
    /** Called once for each frame that was on disk at start-up and still applies. */
    default void onRestored(LogFrame frame) {}

    /** Called when {@code record} is in memory. */
    default void onAppended(AlertRecord record) {}

    default void onSynced(AlertRecord record) {}

    default void onWriteFailed() {}

    /** Adds the observer's own state to a rewrite of the files. */
    default void saveState(List<LogFrame> frames) {}
  }

  private final NodeContext context;
  private final Counters<AlertCounter> counters;
  private final AlertApi.Listener listener;
  private final LogFiles files;
  private final ChainTable chains = new ChainTable();
  private final Cursors cursors = new Cursors();
  private final List<Entry> entries = new ArrayList<>();
  private final List<Observer> observers = new ArrayList<>();
  private final long writerId;
  private final long bootUs;
  private long runClockAtBootS;
  private long lastIndex;
  private long syncedIndex;

  /** The entries on disk that a rewrite would remove. */
  private int obsoleteCount;

  AlertLog(NodeContext context, Storage storage, AlertApi.Listener listener) {
    this.context = context;
    this.counters = context.getCounters(AlertCounter.class);
    this.listener = listener;
    this.files = new LogFiles(context, storage, this);
    this.writerId = new WireReader(context.getBootId()).readLong();
    this.bootUs = context.getNowUs();
  }

  void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Restores the log from disk. Call it once, after adding the observers. */
  void load() {
    NavigableMap<Long, Entry> entriesByIndex = new TreeMap<>();
    Set<LogFrame> otherFrames = new LinkedHashSet<>();
    for (LogFrame frame : files.load()) {
      if (frame instanceof Entry entry) {
        entriesByIndex.put(entry.index(), entry);
      } else if (frame instanceof Checkpoint checkpoint) {
        restoreClocks(checkpoint.writerId(), checkpoint.lastIndex(), checkpoint.runClockS());
      } else {
        otherFrames.add(frame);
      }
    }
    // Watermarks come first, because they stand in for predecessors that a rewrite removed.
    for (Entry entry : entriesByIndex.values()) {
      restoreClocks(entry.writerId(), entry.index(), entry.storedAtS());
      if (entry.record().isExpiry()) {
        chains.expire(entry.record());
      }
    }
    entriesByIndex.values().forEach(this::restoreEntry);
    syncedIndex = lastIndex;
    otherFrames.forEach(frame -> observers.forEach(observer -> observer.onRestored(frame)));
  }

  ChainTable getChains() {
    return chains;
  }

  LogFiles getFiles() {
    return files;
  }

  /** Returns the random ID of this boot. */
  long getWriterId() {
    return writerId;
  }

  /** Returns the unexpired entries in order. Callers do not modify the list. */
  List<Entry> getEntries() {
    return entries;
  }

  long getLastIndex() {
    return lastIndex;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  /** Returns the seconds that this device has run with this disk: a lower bound on elapsed time. */
  long getRunClockS() {
    return runClockAtBootS + (context.getNowUs() - bootUs) / MICROSECONDS_PER_SECOND;
  }

  /**
   * Appends a new, valid record whose predecessors are present.
   *
   * @param isPublished false for this node's own record, which peers must not see before its sync
   */
  void append(AlertRecord record, boolean isPublished) {
    Entry entry = new Entry(++lastIndex, writerId, getRunClockS(), chains.add(record), record);
    entries.add(entry);
    files.append(entry);
    counters.increment(AlertCounter.ALERT_STORED);
    if (isPublished) {
      chains.publish(record.getId());
    }
    if (record.isExpiry()) {
      chains.expire(record);
      int previousSize = entries.size();
      entries.removeIf(held -> chains.findRecord(held.record().getId()) == null);
      obsoleteCount += previousSize - entries.size();
      counters.add(AlertCounter.ALERT_EXPIRED, previousSize - entries.size());
    }
    for (Observer observer : observers) {
      observer.onAppended(record);
    }
  }

  /** Implements {@link AlertApi#readAlerts}. */
  List<AlertApi.Entry> read(String cursor, int limit) {
    List<AlertApi.Entry> result = new ArrayList<>();
    int position = findPositionAfter(cursors.parseIndex(cursor));
    for (; position < entries.size() && result.size() < limit; position++) {
      Entry entry = entries.get(position);
      if (entry.index() > syncedIndex) {
        break;
      }
      if (entry.record().getKind() != null) {
        result.add(toClientEntry(entry));
      }
    }
    return result;
  }

  /** Persists the run clock, which otherwise advances on disk only with entries. */
  void saveRunClock() {
    if (files.isIdle()) {
      files.append(new Checkpoint(writerId, 0, getRunClockS()));
    }
  }

  /** Rewrites the files if a third of their entries are obsolete, or if they are fragmented. */
  void compactIfNeeded() {
    boolean isWasteful = 2 * obsoleteCount > entries.size();
    if (files.isIdle() && (isWasteful || files.isFragmented())) {
      List<LogFrame> frames = new ArrayList<>(cursors.createCheckpoints(getRunClockS()));
      frames.addAll(entries);
      observers.forEach(observer -> observer.saveState(frames));
      obsoleteCount = 0;
      files.rewrite(frames);
    }
  }

  @Override
  public void onSynced(List<LogFrame> frames) {
    long previousIndex = syncedIndex;
    for (LogFrame frame : frames) {
      if (frame instanceof Entry entry) {
        syncedIndex = entry.index();
        chains.markSynced(entry.record().getId());
        for (Observer observer : observers) {
          observer.onSynced(entry.record());
        }
      }
    }
    if (syncedIndex != previousIndex) {
      cursors.onDurable(writerId, syncedIndex);
      listener.onAlertsAvailable();
    }
  }

  @Override
  public void onWriteFailed() {
    observers.forEach(Observer::onWriteFailed);
  }

  private void restoreClocks(long frameWriterId, long index, long runClockS) {
    if (index > 0) {
      cursors.onDurable(frameWriterId, index);
    }
    lastIndex = Math.max(lastIndex, index);
    runClockAtBootS = Math.max(runClockAtBootS, runClockS);
  }

  /** Skips an entry that has expired, or whose predecessor is corrupt in both copies. */
  private void restoreEntry(Entry entry) {
    AlertRecord record = entry.record();
    if (chains.contains(record.getId()) || chains.findMissingPredecessor(record) != null) {
      obsoleteCount++;
      return;
    }
    chains.add(record);
    chains.publish(record.getId());
    chains.markSynced(record.getId());
    entries.add(entry);
    observers.forEach(observer -> observer.onRestored(entry));
  }

  private int findPositionAfter(long index) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).index() <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private static AlertApi.Entry toClientEntry(Entry entry) {
    RecordId id = entry.record().getId();
    RecordBody.Content content = entry.record().decodeContent();
    return new AlertApi.Entry(
        Cursors.format(entry),
        id.toString(),
        id.getSender(),
        content.createdAtMs(),
        content.post(),
        content.draft(),
        entry.isLate());
  }
}
