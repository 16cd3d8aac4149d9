package org.guardmesh.core.service.alert.log;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.Counters;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Storage;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.AlertCounter;
import org.guardmesh.core.service.alert.log.LogFrame.Checkpoint;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * This device's copy of every sender's log, in one durable order in which each record follows its
 * predecessors. Entries reach the disk in that order, so a synced record has synced predecessors.
 */
public final class AlertLog implements LogWriter.Listener {
  private static final long MICROSECONDS_PER_SECOND = 1_000_000;

  /** Bounds the records that a failing disk leaves in memory to about 25 MB. */
  private static final int MAX_UNSYNCED_COUNT = 20_000;

  /** More entries than one write holds. */
  private static final int MAX_BATCH_COUNT = 4096;

  /** Observes the log. No method may append to it. */
  public interface Observer {
    /** Called once for each frame that was on disk at start-up and still applies. */
    default void onRestored(LogFrame frame) {}

    /** Called in place of {@link #onRestored} for one of the {@link ForeignRecords}. */
    default void onForeignRestored(LogFrame.Entry entry) {
      onRestored(entry);
    }

    /** Called when {@code record} is in memory. */
    default void onAppended(AlertRecord record) {}

    default void onSynced(AlertRecord record) {}

    /** Called when a write fails or stalls. */
    default void onWriteFailed() {}

    /** Adds the observer's own state to a compaction. */
    default void saveState(List<LogFrame> frames) {}
  }

  private final NodeContext context;
  private final Counters<AlertCounter> counters;
  private final AlertApi.Listener listener;
  private final SegmentDirectory directory;
  private final LogWriter writer;
  private final EntryReader reader;
  private final Storage storage;
  private final LogCompactor compactor;
  private final ReserveWriter reserve;
  private final SegmentRecovery recovery;
  private final UnreadableEntries unreadableEntries;
  private final UnsyncedAlertMarker unsyncedMarker;
  private final ChainTable chains = new ChainTable();
  private final Cursors cursors = new Cursors();
  private final List<LogEntry> entries = new ArrayList<>();
  private final List<Observer> observers = new ArrayList<>();
  private final long writerId;
  private final long bootUs;
  private long runClockAtBootS;
  private long lastIndex;
  private long syncedIndex;

  /** The index of the last record that this boot has signed. */
  private long lastSignedIndex;

  /** The last index that clients may read: it is in both files, or the disk is failing. */
  private long readableIndex;

  public AlertLog(NodeContext context, Storage storage, AlertApi.Listener listener) {
    this.context = context;
    this.counters = context.getCounters(AlertCounter.class);
    this.listener = listener;
    this.directory = new SegmentDirectory(storage, counters);
    this.writer = new LogWriter(context, directory, this);
    this.reader = new EntryReader(storage, counters);
    this.storage = storage;
    this.compactor = new LogCompactor(context, this, directory, reader);
    this.reserve = new ReserveWriter(context, this::onReserveProgress);
    this.recovery = new SegmentRecovery(context, storage, directory, this, reserve);
    this.unreadableEntries = new UnreadableEntries(context, this, reader, listener);
    this.unsyncedMarker = new UnsyncedAlertMarker(storage);
    this.writerId = new WireReader(context.getBootId()).readLong();
    this.bootUs = context.getHost().getRunningTimeUs();
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /**
   * Restores the log from disk. Call it once, after adding the observers.
   *
   * @param isForeign selects, in log order, the stored entries that clients must not read
   */
  public void load(Predicate<LogFrame.Entry> isForeign) {
    LogScan scan = directory.scanFiles(context.getRandom());
    List<LogFrame> reserveFrames = reserve.loadFrames(storage);
    reserveFrames.forEach(frame -> restoreReserveState(frame, scan));
    unsyncedMarker.restore(scan.hasUnsyncedAlertMarker);
    for (LogFrame frame : scan.otherFrames) {
      if (frame instanceof Checkpoint checkpoint) {
        restoreClocks(checkpoint.writerId(), checkpoint.lastIndex(), checkpoint.runClockS());
      }
    }
    List<LogFrame.Entry> unsyncedFrames = removeUnsyncedTail(scan);
    // Watermarks come first, because they replace predecessors that a compaction removed.
    for (LogEntry entry : scan.entriesByIndex.values()) {
      restoreClocks(entry.writerId, entry.index, entry.storedAtS);
      AlertRecord record = entry.isExpiry ? readRecord(entry) : null;
      if (record != null && record.isExpiry()) {
        chains.expire(record);
      }
    }
    List<LogFrame.Entry> reserveEntries = new ArrayList<>();
    for (LogFrame frame : reserveFrames) {
      if (frame instanceof LogFrame.Entry entry) {
        reserveEntries.add(entry);
        if (entry.record().isExpiry()) {
          restoreReserveWatermark(entry, scan);
        }
      }
    }
    scan.entriesByIndex.values().forEach(entry -> restoreEntry(entry, scan, isForeign));
    syncedIndex = lastIndex;
    if (recovery.startRecovery(scan)) {
      cursors.markFirstGap(entries, lastIndex, ~writerId);
    }
    restoreUnsyncedFrames(unsyncedFrames, isForeign);
    recovery.setImportedIndex(lastIndex);
    restoreUnsyncedFrames(reserveEntries, isForeign);
    reserve.setOfferedIndex(lastIndex);
    readableIndex = lastIndex;
    scan.otherFrames.forEach(this::notifyRestored);
    compactor.restoreSecondCopies();
  }

  public SegmentRecovery getRecovery() {
    return recovery;
  }

  public UnreadableEntries getUnreadableEntries() {
    return unreadableEntries;
  }

  /** Returns whether the record {@code id} must wait for a write to the reserve. */
  public boolean awaitsReserve(RecordId id) {
    LogEntry entry = chains.findEntry(id);
    return entry != null && entry.index >= reserve.getAwaitedIndex();
  }

  public ChainTable getChains() {
    return chains;
  }

  public LogWriter getWriter() {
    return writer;
  }

  /** Returns the random ID of this boot. */
  public long getWriterId() {
    return writerId;
  }

  /** Returns the unexpired entries in order. Callers do not modify the list. */
  public List<LogEntry> getEntries() {
    return entries;
  }

  /** Returns the IDs of up to {@code count} of the last entries, in log order. */
  public List<RecordId> listNewestIds(int count) {
    return entries.subList(Math.max(0, entries.size() - count), entries.size()).stream()
        .map(LogEntry::getId)
        .collect(Collectors.toCollection(ArrayList::new));
  }

  /** Returns whether an earlier boot ended with a record of its own that a failing disk lacked. */
  public boolean mayLackOwnRecords() {
    return unsyncedMarker.wasSetAtBoot();
  }

  public long getLastIndex() {
    return lastIndex;
  }

  /**
   * Returns whether clients can read every entry through {@code index}, and later ones will follow.
   */
  public boolean isReadableThrough(long index) {
    return readableIndex >= index && !isFull() && unreadableEntries.isEmpty();
  }

  /** Returns whether the log takes no more of other devices' records until its disk works again. */
  public boolean isFull() {
    return writer.getUnsyncedCount() >= MAX_UNSYNCED_COUNT;
  }

  /** Returns the seconds that this device has run with this disk: a lower bound on elapsed time. */
  public long getRunClockS() {
    return runClockAtBootS
        + (context.getHost().getRunningTimeUs() - bootUs) / MICROSECONDS_PER_SECOND;
  }

  /** Returns null if the record is missing, expired or unreadable. */
  public @Nullable AlertRecord readRecord(RecordId id) {
    LogEntry entry = chains.findEntry(id);
    return entry == null ? null : readRecord(entry);
  }

  private @Nullable AlertRecord readRecord(LogEntry entry) {
    LogFrame.Entry frame = reader.readFrame(entry);
    return frame == null ? null : frame.record();
  }

  /** Returns the record that resolved or expired {@code subject}, if peers may get one. */
  public @Nullable AlertRecord readResolution(RecordId subject) {
    Chain chain = chains.findChain(subject.chain());
    if (chain != null && chain.expiryId != null && subject.sequence() <= chain.expiredCount) {
      return readPublishedRecords(List.of(chain.expiryId)).peek();
    }
    LogEntry entry = chains.findEntry(subject);
    if (entry == null || entry.resolutionId == null) {
      return null;
    }
    return entry.pendingResolution != null
        ? entry.pendingResolution
        : readPublishedRecords(List.of(entry.resolutionId)).peek();
  }

  /** Returns those of the records {@code ids} that are published and readable. */
  public ArrayDeque<AlertRecord> readPublishedRecords(Collection<RecordId> ids) {
    ArrayDeque<AlertRecord> records = new ArrayDeque<>();
    for (RecordId id : ids) {
      AlertRecord record = chains.isPublished(id) ? readRecord(id) : null;
      if (record != null) {
        records.add(record);
      }
    }
    return records;
  }

  /**
   * Appends a new, valid record whose predecessors are present.
   *
   * @param isPublished false for this node's own record, which peers must not see before its sync
   */
  public void append(AlertRecord record, boolean isPublished, long receivedAtMs) {
    chains.addHeads(record);
    boolean isLate = chains.isLate(record) || (isPublished && mayPrecedeUnsyncedAlert(record));
    addUnsyncedEntry(
        new LogFrame.Entry(lastIndex + 1, writerId, getRunClockS(), isLate, record, receivedAtMs));
    counters.increment(AlertCounter.ALERT_STORED);
    if (isPublished) {
      chains.publish(record.getId());
    } else {
      lastSignedIndex = lastIndex;
    }
    if (writer.isFailing()) {
      writeReserve();
    }
    for (Observer observer : observers) {
      observer.onAppended(record);
    }
    if (writer.isFailing()) {
      showUnsyncedEntries();
    }
  }

  /** Appends a frame other than an entry, which the reserve keeps if the segments cannot. */
  public void appendState(LogFrame frame) {
    writer.append(frame);
    reserve.offerState(frame);
    if (writer.isFailing()) {
      writeReserve();
    }
  }

  /**
   * Writes the unsynced frames before the process exits. The reserve gets them too, because a
   * failure of the segment's write would not be reported in time. No write may follow.
   */
  public void flushFrames() {
    writer.flushQueue();
    reserve.abandonWrite();
    writeReserve();
  }

  private LogEntry addUnsyncedEntry(LogFrame.Entry frame) {
    AlertRecord record = frame.record();
    LogEntry entry = new LogEntry(frame, chains.addHeads(record).id);
    entry.cachedFrame = frame;
    lastIndex = entry.index;
    chains.add(record, entry);
    entries.add(entry);
    writer.appendEntry(frame, entry);
    if (record.isExpiry()) {
      chains.expire(record);
      int previousSize = entries.size();
      entries.removeIf(held -> chains.findEntry(held.getId()) == null);
      compactor.addObsoleteCount(previousSize - entries.size());
      counters.add(AlertCounter.ALERT_EXPIRED, previousSize - entries.size());
    }
    return entry;
  }

  /** Returns a view of the entries whose index exceeds {@code index}. */
  List<LogEntry> listEntriesAfter(long index) {
    return entries.subList(findListIndexAfter(index), entries.size());
  }

  void notifyReaders() {
    listener.onAlertsAvailable();
  }

  void notifyRestored(LogFrame frame) {
    observers.forEach(observer -> observer.onRestored(frame));
  }

  ReadPosition parseCursor(String cursor) {
    return cursors.parseCursor(cursor, chains);
  }

  /** Implements {@link AlertApi#readAlerts}. */
  public List<AlertApi.Entry> readEntries(String cursor, int limit) {
    List<AlertApi.Entry> result = new ArrayList<>();
    ReadPosition position = parseCursor(cursor);
    int listIndex = findListIndexAfter(position.getIndex());
    for (; listIndex < entries.size() && result.size() < limit; listIndex++) {
      LogEntry entry = entries.get(listIndex);
      if (entry.index > readableIndex) {
        break;
      }
      if (entry.kind == null || entry.isForeign || position.hasRead(entry.getId())) {
        continue;
      }
      LogFrame.Entry frame = reader.readFrame(entry);
      if (frame != null) {
        boolean isLate = frame.isLate() || position.isLate(entry);
        String nextCursor = cursors.advanceCursor(position, entry);
        result.add(
            frame
                .record()
                .toClientEntry(
                    nextCursor, frame.receivedAtMs(), isLate, entry.index <= syncedIndex));
      } else if (!unreadableEntries.trySkipEntry(entry)) {
        break;
      }
    }
    return result;
  }

  /** Persists the run clock, which otherwise advances on disk only with entries. */
  public void saveRunClock() {
    if (writer.isIdle()) {
      writer.append(new Checkpoint(writerId, 0, getRunClockS()));
    }
  }

  public void compactIfNeeded() {
    compactor.compactIfNeeded();
  }

  @Override
  public void onSynced(List<LogEntry> syncedEntries) {
    // The exclusions are in the boot's first batch.
    cursors.clearGap();
    for (LogEntry entry : syncedEntries) {
      AlertRecord record = Objects.requireNonNull(entry.cachedFrame).record();
      syncedIndex = entry.index;
      cursors.onDurable(entry.writerId, syncedIndex);
      chains.markSynced(record.getId());
      reader.onSynced(entry);
      for (Observer observer : observers) {
        observer.onSynced(record);
      }
    }
  }

  @Override
  public void onMirrored() {
    if (writer.isIdle()) {
      reserve.onLogSynced();
    }
    advanceReadableIndex(syncedIndex);
  }

  @Override
  public void onWriteDelayed() {
    writeReserve();
  }

  @Override
  public void onWriteFailed() {
    writeReserve();
    compactor.deleteExpiredSegments(reserve);
    observers.forEach(Observer::onWriteFailed);
    showUnsyncedEntries();
  }

  private void onReserveProgress() {
    if (writer.isFailing()) {
      onWriteFailed();
    }
  }

  private void writeReserve() {
    reserve.writeEntries(
        listEntriesAfter(Math.max(syncedIndex, reserve.getOfferedIndex())), syncedIndex);
  }

  private void showUnsyncedEntries() {
    advanceReadableIndex(Math.min(lastIndex, reserve.getAwaitedIndex() - 1));
  }

  private boolean mayPrecedeUnsyncedAlert(AlertRecord fetched) {
    return mayLackOwnRecords()
        && fetched.getId().getSender() == context.getDeviceId()
        && !fetched.isExpiry();
  }

  private void advanceReadableIndex(long index) {
    unsyncedMarker.update(
        reserve.mayLackOwnRecords()
            && Math.min(lastSignedIndex, Math.max(index, readableIndex)) > syncedIndex);
    if (index > readableIndex) {
      readableIndex = index;
      cursors.onReadable(writerId, index);
      listener.onAlertsAvailable();
    }
  }

  List<LogEntry> listUnsyncedEntries() {
    return listEntriesAfter(syncedIndex);
  }

  List<LogEntry> listSyncedEntries() {
    return entries.subList(0, findListIndexAfter(syncedIndex));
  }

  /** Returns the frames besides entries that must outlast the present files. */
  List<LogFrame> listStateFrames() {
    List<LogFrame> frames = new ArrayList<>(cursors.createCheckpoints(getRunClockS()));
    observers.forEach(observer -> observer.saveState(frames));
    frames.addAll(recovery.getExclusions());
    return frames;
  }

  private void restoreClocks(long frameWriterId, long index, long runClockS) {
    if (index > 0) {
      cursors.onDurable(frameWriterId, index);
    }
    lastIndex = Math.max(lastIndex, index);
    runClockAtBootS = Math.max(runClockAtBootS, runClockS);
  }

  /** Queues a frame other than an entry, if the segment that had it is deleted. */
  private void restoreReserveState(LogFrame frame, LogScan scan) {
    if (!(frame instanceof LogFrame.Entry) && scan.otherFrames.add(frame)) {
      writer.append(frame);
    }
  }

  /** Applies {@code frame}, and queues it under its index if its segment is deleted. */
  private void restoreReserveWatermark(LogFrame.Entry frame, LogScan scan) {
    chains.expire(frame.record());
    if (frame.index() <= lastIndex && !scan.entriesByIndex.containsKey(frame.index())) {
      LogEntry entry = new LogEntry(frame, frame.record().getId().chain());
      entry.cachedFrame = frame;
      entry.file = SegmentFile.DELETED;
      entry.hasSecondCopy = true;
      scan.entriesByIndex.put(entry.index, entry);
      writer.append(frame);
    }
  }

  /** Skips an entry that has expired, or whose predecessor is corrupt in both copies. */
  private void restoreEntry(LogEntry entry, LogScan scan, Predicate<LogFrame.Entry> isForeign) {
    boolean isNeeded = !chains.contains(entry.getId()) && !scan.isExcluded(entry);
    LogFrame.Entry frame = isNeeded ? reader.readFrame(entry) : null;
    if (isNeeded && frame == null) {
      scan.excludeSegment(Objects.requireNonNull(entry.file), entry.fileOffset);
    }
    if (frame == null || chains.findMissingPredecessor(frame.record()) != null) {
      if (frame != null) {
        scan.orphanOffsetsByFile.merge(
            Objects.requireNonNull(entry.file), entry.fileOffset, Math::min);
      }
      compactor.addObsoleteCount(1);
      return;
    }
    entry.isForeign = isForeign.test(frame);
    chains.addHeads(frame.record());
    chains.add(frame.record(), entry);
    chains.publish(entry.getId());
    chains.markSynced(entry.getId());
    entries.add(entry);
    notifyEntryRestored(entry, frame);
  }

  private void notifyEntryRestored(LogEntry entry, LogFrame.Entry frame) {
    if (entry.isForeign) {
      observers.forEach(observer -> observer.onForeignRestored(frame));
    } else {
      notifyRestored(frame);
    }
  }

  /**
   * Returns the last batch if it may be only in the page cache. A frame was synced if it is
   * mirrored, or if a checkpoint has set {@link #lastIndex} to its index or beyond.
   */
  private List<LogFrame.Entry> removeUnsyncedTail(LogScan scan) {
    ArrayDeque<LogFrame.Entry> frames = new ArrayDeque<>();
    for (LogEntry entry : scan.entriesByIndex.descendingMap().values()) {
      boolean isSynced =
          entry.hasSecondCopy
              || entry.index <= lastIndex
              || storage.isSyncedAtStartup(Objects.requireNonNull(entry.file).getName());
      LogFrame.Entry frame = isSynced ? null : reader.readFrame(entry);
      if (frame == null || frames.size() == MAX_BATCH_COUNT) {
        break;
      }
      frames.addFirst(frame);
    }
    frames.forEach(frame -> scan.entriesByIndex.remove(frame.index()));
    return new ArrayList<>(frames);
  }

  /** Queues earlier boots' {@code frames} again. They keep their indexes up to the first gap. */
  private void restoreUnsyncedFrames(
      List<LogFrame.Entry> frames, Predicate<LogFrame.Entry> isForeign) {
    boolean isContiguous = true;
    for (LogFrame.Entry stored : frames) {
      AlertRecord record = stored.record();
      if (chains.contains(record.getId())) {
        LogEntry entry = chains.findEntry(record.getId());
        isContiguous &= entry == null || entry.index == stored.index();
        if (isContiguous && stored.index() == lastIndex + 1) {
          // A watermark later in the reserve has expired the entry.
          cursors.onReadable(stored.writerId(), ++lastIndex);
        }
      } else if (chains.findMissingPredecessor(record) != null) {
        recovery.addOrphan(record);
        reserve.retainFrames();
      } else {
        isContiguous &= stored.index() == lastIndex + 1;
        runClockAtBootS = Math.max(runClockAtBootS, stored.storedAtS());
        LogFrame.Entry frame =
            isContiguous
                ? stored
                : new LogFrame.Entry(
                    lastIndex + 1,
                    writerId,
                    getRunClockS(),
                    stored.isLate(),
                    record,
                    stored.receivedAtMs());
        LogEntry entry = addUnsyncedEntry(frame);
        entry.isForeign = isForeign.test(stored);
        chains.publish(record.getId());
        cursors.onReadable(frame.writerId(), frame.index());
        notifyEntryRestored(entry, frame);
      }
    }
  }

  private int findListIndexAfter(long index) {
    int low = 0;
    int high = entries.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (entries.get(middle).index <= index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
