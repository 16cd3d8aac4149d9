package org.guardmesh.core.service.alert.log;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi;
import org.guardmesh.core.service.alert.record.AlertRecord;
import org.guardmesh.core.service.alert.record.RecordBody;
import org.guardmesh.core.service.alert.record.RecordId;
import org.guardmesh.core.service.footage.PhotoId;
import org.jspecify.annotations.Nullable;

/**
 * The open emergencies and orders. Each is listed as soon as its signature is verified, so it waits
 * neither for its predecessors nor for the disk. This device's own are listed when they could be
 * flooded: a crash before that erases the record, and the client's retry gets another ID.
 */
public final class UrgentAlerts implements AlertLog.Observer {
  /** Past this, the oldest order or else the oldest emergency is left to the log. */
  private static final int MAX_OPEN_COUNT = 1024;

  /** A node that lacks more records than this fetches the urgent ones out of order. */
  public static final int BACKLOG_COUNT = 100;

  /** Precedes every reader's position, so that no page has the record. */
  private static final long UNLISTED_SERIAL = 0;

  /** The steps of the wait leave the rest of a second for the delivery of an urgent record. */
  private static final int BOOT_WAIT_STEP_COUNT = 7;

  /** A node that resumes has its links already, so one beacon and one query suffice. */
  private static final int RESUME_WAIT_STEP_COUNT = 3;

  private static final long WAIT_STEP_US = 100_000;

  private record OpenRecord(long serial, AlertRecord record, long receivedAtMs) {}

  private final NodeContext context;
  private final AlertLog log;
  private final ChainTable chains;
  private final Map<RecordId, OpenRecord> openRecords = new LinkedHashMap<>();

  /** When each urgent record arrived that is not in the log yet. */
  private final Map<RecordId, Long> earlyArrivalMsById = new HashMap<>();

  /** The resolutions of records that are not in the log yet. */
  private final Map<RecordId, AlertRecord> earlyResolutionBySubject = new HashMap<>();

  private final Set<RecordId> ownOpenEmergencyIds = new HashSet<>();

  /** The open records from the disk or a pause, until the wait for their resolutions ends. */
  private final Set<RecordId> restoredIds = new LinkedHashSet<>();

  private final Timer waitTimer;
  private int remainingStepCount;

  /** Until then, a received record may have been queued in a socket during a pause. */
  private long resumeEndUs = Timer.DISTANT_PAST_US;

  private long lastSerial;

  public UrgentAlerts(NodeContext context, AlertLog log) {
    this.context = context;
    this.log = log;
    this.chains = log.getChains();
    this.waitTimer = context.createTimer(this::advanceWait);
  }

  /**
   * Returns, after a boot or a pause, the open records that may have been resolved while the node
   * did not run.
   */
  public Collection<RecordId> getRestoredIds() {
    return restoredIds;
  }

  /** Implements {@link AlertApi#isAwaitingResolutions}. */
  public boolean isAwaitingResolutions(String cursor) {
    return !restoredIds.isEmpty()
        && !restoredIds.stream().allMatch(log.parseCursor(cursor)::hasRead);
  }

  /**
   * Notes that the event loop runs again after a pause, in which it may have lost resolutions. A
   * wait in progress is not extended, so repeated pauses cannot withhold a record.
   */
  public void onResumed() {
    resumeEndUs = context.getNowUs() + RESUME_WAIT_STEP_COUNT * WAIT_STEP_US;
    openRecords.keySet().forEach(id -> awaitResolution(id, RESUME_WAIT_STEP_COUNT));
  }

  /** Adds {@code id} to the current wait, or starts one of {@code stepCount} steps. */
  private void awaitResolution(RecordId id, int stepCount) {
    if (!openRecords.containsKey(id)) {
      return;
    }
    restoredIds.add(id);
    if (!waitTimer.isPending()) {
      remainingStepCount = stepCount;
      waitTimer.scheduleAt(context.getNowUs());
    }
  }

  /**
   * Runs at the first poll and after each step. A blocked event loop hears no neighbor, and loading
   * classes can block it for the whole wait, so a late step counts as one. A neighbor with the same
   * log does not end the wait, since that neighbor may have been off too.
   */
  private void advanceWait() {
    if (remainingStepCount-- > 0) {
      waitTimer.scheduleAt(context.getNowUs() + WAIT_STEP_US);
    } else {
      restoredIds.clear();
      log.notifyReaders();
    }
  }

  /**
   * Notes that a neighbor holds a resolution of the restored record {@code id}. The wait for that
   * resolution goes on, and the log has the record either way.
   */
  public void onReportedResolved(RecordId id) {
    openRecords.remove(id);
  }

  /** Notes an authentic record that is not in the log yet. */
  public void onVerified(AlertRecord record) {
    if (record.getKind() == AlertApi.Kind.RESOLVE) {
      resolveSubject(record);
    } else if (record.isExpiry()) {
      removeExpiredRestoredRecords(record);
    } else if (record.isUrgent() && !earlyArrivalMsById.containsKey(record.getId())) {
      long nowMs = context.getHost().getWallTimeMs();
      earlyArrivalMsById.put(record.getId(), nowMs);
      addIfOpen(record, nowMs);
      if (context.getNowUs() < resumeEndUs
          && record.getId().chain().bootId() != log.getWriterId()) {
        awaitResolution(record.getId(), RESUME_WAIT_STEP_COUNT);
      }
    }
  }

  /** Notes a record that this node has just made, and not yet written. */
  public void onSigned(AlertRecord record) {
    onVerified(record);
    if (!log.getWriter().isFailing()) {
      openRecords.computeIfPresent(
          record.getId(),
          (id, open) -> new OpenRecord(UNLISTED_SERIAL, record, open.receivedAtMs()));
    }
  }

  public boolean hasOwnOpenEmergency() {
    return !ownOpenEmergencyIds.isEmpty();
  }

  /** Returns whether {@code id} is an open order, which need not be in the log yet. */
  public boolean isOpenOrder(RecordId id) {
    OpenRecord open = openRecords.get(id);
    return open != null && open.record().getKind() == AlertApi.Kind.ORDER;
  }

  /** Returns a number that grows whenever a record opens, is listed or closes. */
  public long getRevision() {
    return 2 * lastSerial - openRecords.size();
  }

  /** Returns the photos of the listed open orders, by order in order of arrival. */
  public Map<RecordId, PhotoId> listOrderPhotos() {
    Map<RecordId, PhotoId> photos = new LinkedHashMap<>();
    openRecords.forEach(
        (id, open) -> {
          if (open.record().getPhoto() != null && open.serial() != UNLISTED_SERIAL) {
            photos.put(id, open.record().getPhoto());
          }
        });
    return photos;
  }

  /** Returns whether a resolution of {@code id}, which is not in the log, has arrived. */
  public boolean hasEarlyResolution(RecordId id) {
    return earlyResolutionBySubject.containsKey(id);
  }

  /** Returns the IDs of the resolutions whose subjects are not in the log yet. */
  public List<RecordId> listEarlyResolutionIds() {
    return earlyResolutionBySubject.values().stream()
        .map(AlertRecord::getId)
        .collect(Collectors.toList());
  }

  /** Returns whether the urgent record {@code id} has arrived, in order or not. */
  public boolean hasArrived(RecordId id) {
    return chains.contains(id) || earlyArrivalMsById.containsKey(id);
  }

  /** Returns the wall-clock time at which a record that is about to be appended first arrived. */
  public long getArrivalMs(AlertRecord record) {
    Long earlyArrivalMs = record.isUrgent() ? earlyArrivalMsById.get(record.getId()) : null;
    return earlyArrivalMs != null ? earlyArrivalMs : context.getHost().getWallTimeMs();
  }

  /** Returns the IDs of up to {@code limit} open records that peers can fetch, newest first. */
  public List<RecordId> listPublishedIds(int limit) {
    List<RecordId> ids = new ArrayList<>(openRecords.keySet());
    Collections.reverse(ids);
    return ids.stream()
        .filter(id -> chains.isPublished(id) || isAheadOfBacklog(id))
        .limit(limit)
        .collect(Collectors.toList());
  }

  /** Returns whether an open record has overtaken a backlog that this node is still fetching. */
  public boolean hasRecordAheadOfBacklog() {
    return earlyArrivalMsById.keySet().stream().anyMatch(id -> findAheadOfBacklog(id) != null);
  }

  /** Returns the open record {@code id} if it has overtaken a backlog, so that peers can too. */
  public @Nullable AlertRecord findAheadOfBacklog(RecordId id) {
    OpenRecord open = openRecords.get(id);
    return open != null && isAheadOfBacklog(id) ? open.record() : null;
  }

  private boolean isAheadOfBacklog(RecordId id) {
    return id.sequence() - chains.getCount(id.chain()) > BACKLOG_COUNT;
  }

  /** Implements {@link AlertApi#readUrgentAlerts}. */
  public AlertApi.UrgentPage readPage(String cursor, long afterSerial, int limit) {
    if (afterSerial >= lastSerial) {
      return new AlertApi.UrgentPage(List.of(), lastSerial);
    }
    ReadPosition position = log.parseCursor(cursor);
    List<AlertApi.Entry> entries = new ArrayList<>();
    for (OpenRecord open : openRecords.values()) {
      RecordId id = open.record().getId();
      if (open.serial() > afterSerial && !position.hasRead(id)) {
        entries.add(
            open.record().toClientEntry("", open.receivedAtMs(), false, chains.isSynced(id)));
        if (entries.size() == limit) {
          return new AlertApi.UrgentPage(entries, open.serial());
        }
      }
    }
    return new AlertApi.UrgentPage(entries, lastSerial);
  }

  @Override
  public void onRestored(LogFrame frame) {
    if (frame instanceof LogFrame.Entry entry) {
      if (entry.record().getKind() == AlertApi.Kind.RESOLVE) {
        resolveSubject(entry.record());
      } else if (entry.record().isUrgent() && !isForeign(entry.record().getId())) {
        addIfOpen(entry.record(), entry.receivedAtMs());
        awaitResolution(entry.record().getId(), BOOT_WAIT_STEP_COUNT);
      }
      onAppended(entry.record());
    }
  }

  @Override
  public void onAppended(AlertRecord record) {
    RecordId id = record.getId();
    if (record.isExpiry()) {
      openRecords.keySet().removeIf(this::isExpired);
      ownOpenEmergencyIds.removeIf(this::isExpired);
      earlyArrivalMsById.keySet().removeIf(chains::contains);
      earlyResolutionBySubject.keySet().removeIf(chains::contains);
      return;
    }
    AlertRecord resolution = earlyResolutionBySubject.remove(id);
    if (record.isUrgent()) {
      earlyArrivalMsById.remove(id);
      if (resolution != null) {
        resolveSubject(resolution);
      }
    } else if (record.getKind() == AlertApi.Kind.RESOLVE) {
      resolveSubject(record);
    }
  }

  @Override
  public void onSynced(AlertRecord record) {
    listIfUnlisted(record.getId());
  }

  @Override
  public void onWriteFailed() {
    new ArrayList<>(openRecords.keySet()).forEach(this::listIfUnlisted);
  }

  /** Applies {@code expiry} to the restored records, without waiting for its predecessors. */
  private void removeExpiredRestoredRecords(AlertRecord expiry) {
    for (RecordId watermark : ((RecordBody.Expiry) expiry.decodeBody()).watermarks()) {
      for (RecordId id : List.copyOf(restoredIds)) {
        if (id.chain().equals(watermark.chain()) && id.sequence() <= watermark.sequence()) {
          restoredIds.remove(id);
          openRecords.remove(id);
        }
      }
    }
  }

  private boolean isForeign(RecordId id) {
    LogEntry entry = chains.findEntry(id);
    return entry != null && entry.isForeign;
  }

  private boolean isExpired(RecordId id) {
    return chains.contains(id) && chains.findEntry(id) == null;
  }

  private void addIfOpen(AlertRecord record, long receivedAtMs) {
    if (earlyResolutionBySubject.containsKey(record.getId())) {
      return;
    }
    if (record.getKind() == AlertApi.Kind.ALERT
        && record.getId().getSender() == context.getDeviceId()) {
      ownOpenEmergencyIds.add(record.getId());
    }
    if (openRecords.size() == MAX_OPEN_COUNT) {
      openRecords.remove(selectEvictedId());
    }
    openRecords.put(record.getId(), new OpenRecord(++lastSerial, record, receivedAtMs));
  }

  private void listIfUnlisted(RecordId id) {
    OpenRecord open = openRecords.get(id);
    if (open != null && open.serial() == UNLISTED_SERIAL) {
      // Pages need the listed records in the order of their serials.
      openRecords.remove(id);
      openRecords.put(id, new OpenRecord(++lastSerial, open.record(), open.receivedAtMs()));
    }
  }

  private RecordId selectEvictedId() {
    for (OpenRecord open : openRecords.values()) {
      if (open.record().getKind() == AlertApi.Kind.ORDER) {
        return open.record().getId();
      }
    }
    return openRecords.keySet().iterator().next();
  }

  private void resolveSubject(AlertRecord resolution) {
    RecordId subject = RecordId.parse(resolution.decodeContent().draft().subject());
    if (subject == null) {
      return;
    }
    openRecords.remove(subject);
    restoredIds.remove(subject);
    ownOpenEmergencyIds.remove(subject);
    LogEntry entry = chains.findEntry(subject);
    if (entry != null) {
      entry.resolutionId = resolution.getId();
      entry.pendingResolution = chains.contains(resolution.getId()) ? null : resolution;
    } else if (!chains.contains(subject)) {
      earlyResolutionBySubject.put(subject, resolution);
    }
  }
}
