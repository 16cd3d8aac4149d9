package org.guardmesh.core.service.incident;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.guardmesh.core.platform.NodeContext;
import org.guardmesh.core.platform.RefusedException;
import org.guardmesh.core.platform.Role;
import org.guardmesh.core.platform.Timer;
import org.guardmesh.core.service.alert.AlertApi.Draft;
import org.guardmesh.core.service.alert.AlertApi.Entry;
import org.guardmesh.core.service.alert.AlertApi.Kind;
import org.guardmesh.core.service.alert.AlertApi.UrgentPage;
import org.guardmesh.core.service.alert.facade.AlertService;
import org.guardmesh.core.service.alert.record.ChainId;
import org.guardmesh.core.service.alert.record.RecordId;

/**
 * Checks the drafts that change incidents. It keeps an {@link IncidentTable} of the alert log, and
 * on a screen ends the dispatches and shares of closed incidents. It sends no message of its own.
 */
public final class IncidentService {
  private static final long POLL_INTERVAL_US = 500_000;

  /** Other devices poll only so that their own emergency finds no backlog. */
  private static final long IDLE_POLL_INTERVAL_US = 10_000_000;

  /** A backlog is read in pages with pauses, so that it does not delay the node's media. */
  private static final long BACKLOG_INTERVAL_US = 5000;

  private static final int PAGE_SIZE = 200;

  /** The screen that gave a dispatch ends it at once. The others wait this long for that. */
  private static final long TAKEOVER_DELAY_US = 5_000_000;

  /** They then follow one another by device ID, so that one record mostly suffices. */
  private static final long TAKEOVER_STEP_US = 500_000;

  private static final int TAKEOVER_STEP_COUNT = 64;
  private static final String ENDING_TYPE = "incident_closed";
  private static final String SHARE_ENDING_TEXT = "The incident was closed.";

  private final NodeContext context;
  private final AlertService alerts;
  private final Timer timer;
  private final boolean isScreen;

  /** The highest sequence number that was read of each chain. */
  private final Map<ChainId, Integer> readSequences = new HashMap<>();

  /** A resubmitted draft must be stored with the same content. */
  private final Map<Long, String> typesByRequestId = new HashMap<>();

  /** When this screen ends each open dispatch and share of a closed incident. */
  private Map<String, Long> endTimesUsById = new HashMap<>();

  private IncidentTable table = new IncidentTable();
  private String cursor = "";
  private String firstId = "";
  private long urgentSerial;
  private long lastRevision;
  private boolean hasBacklog = true;

  public IncidentService(NodeContext context, AlertService alerts) {
    this.context = context;
    this.alerts = alerts;
    isScreen = context.getConfig().role() == Role.SCREEN;
    timer = context.createTimer(this::onTimer);
    timer.scheduleAt(context.getNowUs() + POLL_INTERVAL_US);
  }

  /** Returns the incidents of the records that this device has read, oldest first. */
  public List<Incident> listIncidents() {
    readPage();
    scheduleRead();
    return table.listIncidents();
  }

  /** Returns whether the node has caught up, and the last list covers its whole log. */
  public boolean isCurrent() {
    return !hasBacklog && alerts.isCurrent();
  }

  /**
   * Returns the draft to store for {@code draft}. An operator's change gets a revision above every
   * one that this screen has, so that it takes effect even if the screen's clock is slow.
   */
  public Draft prepareDraft(Draft draft) throws RefusedException {
    if (draft.kind() != Kind.INCIDENT) {
      return draft;
    }
    IncidentAction action = checkChange(draft);
    if (action.isAnswer()) {
      return draft;
    }
    do {
      readPage();
    } while (hasBacklog);
    lastRevision = Math.max(lastRevision + 1, context.getHost().getWallTimeMs());
    String newType =
        action == IncidentAction.OUTCOME
            ? IncidentAction.formatOutcomeType(
                lastRevision, table.countIncidentAlerts(draft.subject()))
            : action.formatType(lastRevision);
    String storedType = typesByRequestId.get(draft.requestId());
    // A request_id that is reused for another action must still be refused as such.
    String type = storedType != null && storedType.startsWith(draft.type()) ? storedType : newType;
    if (draft.requestId() != 0) {
      typesByRequestId.putIfAbsent(draft.requestId(), type);
    }
    return new Draft(
        Kind.INCIDENT,
        type,
        draft.isEmergency(),
        draft.text(),
        draft.subject(),
        draft.position(),
        draft.requestId());
  }

  private IncidentAction checkChange(Draft draft) throws RefusedException {
    IncidentAction action = IncidentAction.findByLabel(draft.type());
    if (action == null) {
      String labels =
          Arrays.stream(IncidentAction.values())
              .map(IncidentAction::getLabel)
              .collect(Collectors.joining(", "));
      throw new RefusedException("invalid", "type of kind incident must be one of: " + labels);
    }
    if (action.isAnswer() == isScreen) {
      throw new RefusedException(
          "forbidden",
          "only a " + (isScreen ? "guard" : "screen") + " can submit the type " + draft.type());
    }
    if (action == IncidentAction.MERGE && RecordId.parse(draft.text()) == null) {
      throw new RefusedException("invalid", "text of a merge is not the ID of an alert");
    }
    if ((action == IncidentAction.NOTE || action == IncidentAction.OUTCOME)
        && draft.text().trim().isEmpty()) {
      throw new RefusedException("invalid", "text of the type " + draft.type() + " is empty");
    }
    return action;
  }

  private void onTimer() {
    readPage();
    scheduleRead();
    if (isScreen && isCurrent()) {
      endClosedIncidents();
    }
  }

  private void scheduleRead() {
    long intervalUs = isScreen ? POLL_INTERVAL_US : IDLE_POLL_INTERVAL_US;
    timer.scheduleNoLaterThan(context.getNowUs() + (hasBacklog ? BACKLOG_INTERVAL_US : intervalUs));
  }

  private void readPage() {
    // No event reports that records have expired, but the oldest one changes.
    List<Entry> first = alerts.readAlerts("", 1);
    String newFirstId = first.isEmpty() ? "" : first.get(0).id();
    if (!newFirstId.equals(firstId)) {
      firstId = newFirstId;
      table = new IncidentTable();
      readSequences.clear();
      cursor = "";
      urgentSerial = 0;
    }
    List<Entry> entries = alerts.readAlerts(cursor, PAGE_SIZE);
    for (Entry entry : entries) {
      cursor = entry.cursor();
      addEntry(entry);
      RecordId id = RecordId.parse(entry.id());
      if (id != null) {
        readSequences.merge(id.chain(), id.sequence(), Math::max);
      }
    }
    UrgentPage urgent = alerts.readUrgentAlerts(cursor, urgentSerial, PAGE_SIZE);
    urgentSerial = urgent.lastSerial();
    urgent.entries().forEach(this::addEntry);
    hasBacklog = entries.size() == PAGE_SIZE || urgent.entries().size() == PAGE_SIZE;
  }

  /**
   * Leaves out the routine alerts and their replies, which are most of a log, until one is named.
   */
  private void addEntry(Entry entry) {
    Draft content = entry.content();
    boolean isReply = content.kind() == Kind.ACKNOWLEDGE || content.kind() == Kind.RESOLVE;
    if ((content.kind() == Kind.ALERT && !table.isMember(entry))
        || (isReply && wasLeftOut(content.subject()))) {
      return;
    }
    table.addEntry(entry);
    for (String id : IncidentTable.listNamedIds(content)) {
      if (wasLeftOut(id)) {
        alerts.readWithResolution(id).forEach(table::addEntry);
      }
    }
    if (content.kind() == Kind.INCIDENT) {
      lastRevision = Math.max(lastRevision, IncidentAction.parseRevision(content));
      if (entry.sender() == context.getDeviceId() && content.requestId() != 0) {
        typesByRequestId.put(content.requestId(), content.type());
      }
    }
  }

  private boolean wasLeftOut(String id) {
    RecordId recordId = RecordId.parse(id);
    return recordId != null
        && !table.contains(id)
        && recordId.sequence() <= readSequences.getOrDefault(recordId.chain(), 0);
  }

  /** Without an end of its share, a further emergency would reopen an incident as shared. */
  private void endClosedIncidents() {
    Map<String, Long> nextEndTimesUs = new HashMap<>();
    for (Incident incident : table.listIncidents()) {
      if (incident.isOpen()) {
        continue;
      }
      for (Entry dispatch : incident.dispatches()) {
        if (incident.openIds().contains(dispatch.id())) {
          Draft end = new Draft(Kind.RESOLVE, ENDING_TYPE, false, "", dispatch.id(), null, 0);
          nextEndTimesUs.put(dispatch.id(), endIfDue(dispatch, end));
        }
      }
      Entry share = incident.share();
      if (share != null) {
        String type = IncidentAction.UNSHARE.getLabel();
        Draft end =
            new Draft(Kind.INCIDENT, type, false, SHARE_ENDING_TEXT, incident.getId(), null, 0);
        nextEndTimesUs.put(share.id(), endIfDue(share, end));
      }
    }
    endTimesUsById = nextEndTimesUs;
  }

  private long getEndDelayUs(Entry entry) {
    return entry.sender() == context.getDeviceId()
        ? 0
        : TAKEOVER_DELAY_US + context.getDeviceId() % TAKEOVER_STEP_COUNT * TAKEOVER_STEP_US;
  }

  /** Submits {@code end} if it is this screen's turn, and returns the time of the next attempt. */
  private long endIfDue(Entry entry, Draft end) {
    long nowUs = context.getNowUs();
    long endUs = endTimesUsById.getOrDefault(entry.id(), nowUs + getEndDelayUs(entry));
    if (nowUs < endUs) {
      return endUs;
    }
    try {
      alerts.submitAlert(prepareDraft(end));
      return Timer.NEVER;
    } catch (RefusedException refusal) {
      return nowUs + TAKEOVER_DELAY_US;
    }
  }
}
