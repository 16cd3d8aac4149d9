package org.guardmesh.core.service.alert.log;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Gets back the frames at which clients' reads have stopped, from the disk or from a neighbor. A
 * cursor must not pass such an entry, since no restart shows it again if its file is intact.
 */
public final class UnreadableEntries {
  private static final long RETRY_US = 100_000;

  /** A read then skips a frame that is corrupt in both copies, which the next start-up fetches. */
  private static final long CORRUPT_TIMEOUT_US = 3_000_000;

  private final NodeContext context;
  private final AlertLog log;
  private final EntryReader reader;
  private final AlertApi.Listener listener;
  private final Timer timer;
  private final Map<LogEntry, Long> failureUsByEntry = new LinkedHashMap<>();
  private final Set<LogEntry> skippedEntries = new HashSet<>();
  private final Set<RecordId> requestedIds = new HashSet<>();
  private Consumer<List<RecordId>> fetcher = ids -> {};

  UnreadableEntries(
      NodeContext context, AlertLog log, EntryReader reader, AlertApi.Listener listener) {
    this.context = context;
    this.log = log;
    this.reader = reader;
    this.listener = listener;
    this.timer = context.createTimer(this::retryReads);
  }

  /** Sets the function that requests records from a neighbor, for {@link #restoreRecord}. */
  public void setFetcher(Consumer<List<RecordId>> newFetcher) {
    fetcher = newFetcher;
  }

  public boolean isRequested(RecordId id) {
    return requestedIds.contains(id);
  }

  /** Takes a neighbor's verified copy of a requested record. */
  public void restoreRecord(AlertRecord record) {
    requestedIds.remove(record.getId());
    LogEntry entry = log.getChains().findEntry(record.getId());
    if (entry != null && entry.cachedFrame == null && record.getKind() == entry.kind) {
      entry.cachedFrame =
          new LogFrame.Entry(
              entry.index,
              entry.writerId,
              entry.storedAtS,
              entry.isLate,
              record,
              entry.receivedAtMs);
      reader.onSynced(entry);
    }
  }

  boolean isEmpty() {
    return failureUsByEntry.isEmpty() && skippedEntries.isEmpty();
  }

  /** Returns whether a read may pass the unreadable {@code entry}, and otherwise retries it. */
  boolean trySkipEntry(LogEntry entry) {
    if (skippedEntries.contains(entry)) {
      return true;
    }
    failureUsByEntry.putIfAbsent(entry, context.getNowUs());
    timer.scheduleNoLaterThan(context.getNowUs() + RETRY_US);
    return false;
  }

  private void retryReads() {
    if (failureUsByEntry
        .entrySet()
        .removeIf(failure -> tryRecover(failure.getKey(), failure.getValue()))) {
      listener.onAlertsAvailable();
    }
    if (!failureUsByEntry.isEmpty()) {
      timer.scheduleAt(context.getNowUs() + RETRY_US);
    }
  }

  private boolean tryRecover(LogEntry entry, long failureUs) {
    if (entry.cachedFrame != null || log.getChains().findEntry(entry.getId()) == null) {
      return true;
    }
    entry.cachedFrame = reader.readFrame(entry);
    if (entry.cachedFrame != null) {
      reader.onSynced(entry);
      return true;
    }
    if (!reader.hadReadError() && context.getNowUs() - failureUs >= CORRUPT_TIMEOUT_US) {
      skippedEntries.add(entry);
      return true;
    }
    List<RecordId> ids =
        log.listEntriesAfter(entry.index - 1).stream()
            .limit(RecordId.MAX_LIST_SIZE)
            .filter(next -> next.cachedFrame == null)
            .map(LogEntry::getId)
            .collect(Collectors.toList());
    requestedIds.addAll(ids);
    fetcher.accept(ids);
    return false;
  }
}
