import { compareByCreation } from "../alerts/alert-log.js";
import { IncidentRecords } from "../alerts/incident-records.js";
import { findAlertPosition } from "../api/positions.js";
import { groupIncidents } from "./incidents.js";
/** @import {Device, Entry, FeedList} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {Incident} from "./incidents.js" */

const FEED_POLL_INTERVAL_MS = 500;

/**
 * What the wall's panels share. Each collection is replaced when it changes, never
 * modified, so a panel can skip work by comparing references.
 */
export class WallState {
  /** @type {Entry[]} The open emergencies, oldest first, in the same order on every screen. */
  emergencies = [];
  /** @type {Entry[]} Those of {@link emergencies} that no screen has acknowledged. */
  unacknowledgedEmergencies = [];
  /** @type {Entry[]} The other open alerts: unacknowledged first, then newest first. */
  openReports = [];
  /** @type {Incident[]} Every open emergency is in one, and so are some of {@link openReports}. */
  incidents = [];
  /** @type {Entry[]} Newest first. */
  resolvedAlerts = [];
  /** @type {Set<number>} */
  liveSources = new Set();
  /** @type {Map<number, number>} The last stream ID of each source, kept while it is not live. */
  streamIds = new Map();
  /** @type {Set<number>} */
  pinnedSources = new Set();
  /** @type {Entry | undefined} */
  selectedAlert;
  /** @type {Device[]} The guards that the roll call's search has found. */
  searchedGuards = [];
  /** Whether a search or "Show more" lists resolved alerts beyond the newest. */
  areOlderAlertsListed = false;

  #session;
  #isLogChanged = true;
  #records;
  #areRecordsChanged = false;
  /** @type {Map<Entry, Incident>} */
  #incidentsByAlert = new Map();

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    const { connection, log } = session;
    log.on("change", () => (this.#isLogChanged = true));
    this.#records = new IncidentRecords(connection, log);
    this.#records.on("change", () => {
      this.#areRecordsChanged = true;
      session.requestRender();
    });
    connection.on("close", () => (this.liveSources = new Set()));
    connection.poll(
      "get_feeds",
      FEED_POLL_INTERVAL_MS,
      (/** @type {FeedList} */ { feeds, pinned_sources }) => {
        this.liveSources = new Set(feeds.map(({ source }) => source));
        this.streamIds = new Map(this.streamIds);
        feeds.forEach(({ source, stream_id }) => this.streamIds.set(source, stream_id));
        this.pinnedSources = new Set(pinned_sources);
        session.requestRender();
      },
    );
  }

  /** Whether {@link liveSources} may lack cameras because of this screen's own outage. */
  get isStale() {
    return this.#session.sync.staleReason !== "";
  }

  updateAlerts() {
    const alert = this.selectedAlert;
    this.#records.setOlderIncluded(
      this.areOlderAlertsListed || Boolean(alert && this.#session.log.findResolution(alert)),
    );
    if (!this.#isLogChanged && !this.#areRecordsChanged) return;
    if (this.#isLogChanged) this.#sortAlerts();
    this.#isLogChanged = this.#areRecordsChanged = false;
    this.incidents = groupIncidents(
      [...this.emergencies, ...this.openReports],
      this.#records.byAlertId,
      (alert) => this.#session.log.findAcknowledgement(alert) !== undefined,
    );
    this.#incidentsByAlert = new Map(
      this.incidents.flatMap((incident) => incident.alerts.map((alert) => [alert, incident])),
    );
  }

  #sortAlerts() {
    const { log } = this.#session;
    const isAcknowledged = (/** @type {Entry} */ alert) =>
      log.findAcknowledgement(alert) !== undefined;
    const emergencies = new Set(log.getOpenEmergencies());
    this.emergencies = [...emergencies].sort(compareByCreation);
    this.unacknowledgedEmergencies = this.emergencies.filter((alert) => !isAcknowledged(alert));
    const others = log.entries.filter((entry) => entry.kind === "alert" && !emergencies.has(entry));
    const {
      waiting = [],
      acknowledged = [],
      resolved = [],
    } = Object.groupBy(others.reverse(), (alert) => {
      if (log.findResolution(alert)) return "resolved";
      return isAcknowledged(alert) ? "acknowledged" : "waiting";
    });
    this.openReports = [...waiting, ...acknowledged];
    this.resolvedAlerts = resolved;
  }

  /**
   * Returns the open incident of `alert`, which itself may be resolved.
   * @param {Entry} alert
   */
  findIncident(alert) {
    const record = this.findRecord(alert);
    return (
      this.#incidentsByAlert.get(alert) ??
      (record && this.incidents.find((incident) => incident.record === record))
    );
  }

  /** @param {Entry} alert */
  findRecord({ id }) {
    return this.#records.byAlertId.get(id);
  }

  /**
   * Returns whether `alert`, or another alert of its incident, is open.
   * @param {Entry} alert
   */
  isInOpenIncident(alert) {
    const { log } = this.#session;
    const alerts = [alert, ...(this.findIncident(alert)?.alerts ?? [])];
    return alerts.some((member) => !log.findResolution(member));
  }

  /**
   * Returns the open emergencies that the author of `alert` raised with the same content, oldest
   * first, or only `alert` if it is no open emergency.
   * @param {Entry} alert
   */
  listRepeats(alert) {
    const repeats = this.#incidentsByAlert
      .get(alert)
      ?.alerts.filter((other) => getRepeatKey(other) === getRepeatKey(alert));
    return repeats ?? [alert];
  }

  /** @param {Entry | undefined} alert */
  selectAlert(alert) {
    this.selectedAlert = alert;
    this.#session.requestRender();
  }

  /**
   * Returns the reported position of `alert`, or undefined if only its sender's post is known.
   * @param {Entry} alert
   */
  findPosition(alert) {
    return this.locateAlert(alert).position;
  }

  /**
   * Returns the result of {@link findPosition}, and the device that reported it.
   * @param {Entry} alert
   */
  locateAlert(alert) {
    const { sync, contacts, roster, log } = this.#session;
    const followsGuard = alert.emergency && !log.findResolution(alert);
    const contact = followsGuard
      ? contacts.findAgedContact(roster.findAuthorDeviceId(alert) ?? 0)
      : undefined;
    // A slow clock counts as a delay, so that an old position never looks fresh.
    const delayMs = Math.max(0, alert.received_at_ms - alert.created_at_ms);
    const position = findAlertPosition(alert, sync.getAgeMs(alert) + delayMs, contact);
    const isFromContact = position !== undefined && position === contact?.position;
    return { position, deviceId: isFromContact ? contact.id : alert.sender };
  }
}

/** @param {Entry} alert */
export function getRepeatKey({ id, emergency, sender, sender_staff_id, type, text, subject }) {
  return emergency ? [sender, sender_staff_id, type, subject, text].join("\0") : id;
}
