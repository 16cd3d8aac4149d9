import { compareByCreation } from "../alerts/alert-log.js";
import { getMonotonicTimeMs } from "../api/clock.js";
import { Emitter } from "../api/emitter.js";
import { isFixedCamera } from "../api/feeds.js";
import { OPEN_MICROPHONE_MS } from "../api/roster.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Incident} from "./incidents.js" */
/** @import {WallState} from "./wall-state.js" */

const TILE_COUNT = 12;
/** However many feeds are pinned, this many tiles remain for emergencies and the operator's choice. */
const RESERVED_TILE_COUNT = 4;
/** A tile outlasts its camera by this long, to show why there is no picture. */
const CAMERA_OFF_TIMEOUT_MS = 30_000;
/** A camera that is missing from the feeds for less time keeps its rank. */
const CAMERA_GAP_MS = 3000;
/** After this long without a picture, a camera yields to the others of its incident. */
const FAILURE_TIMEOUT_MS = 5000;
const FAILURE_PENALTY_MS = 60_000;

/**
 * Decides which feeds the wall shows and hears. Apart from what this operator opens and closes, and
 * cameras that fail, the choice depends only on the incidents, cameras and pins, so all screens make
 * the same one, and share its airtime.
 * @extends {Emitter<{change: undefined}>}
 */
export class TileSelection extends Emitter {
  /** @type {number[]} The sources that the operator opened, newest first. */
  #openedSources = [];
  /** @type {Map<number, {alerts: Entry[], streamId?: number}>} Each source as the operator closed it. */
  #closedSources = new Map();
  /** @type {Map<number, number>} When each source was last live or opened. */
  #activeAtMs = new Map();
  /** @type {Map<number, number>} Since when each shown source has had no picture. */
  #blankSinceMs = new Map();
  /** @type {Map<number, number>} When each source last exceeded {@link FAILURE_TIMEOUT_MS}. */
  #failedAtMs = new Map();
  /** @type {number[]} The last result of {@link selectSources}. */
  #shownSources = [];
  #state;

  /** @param {Pick<WallState, "emergencies" | "incidents" | "openReports" | "liveSources" | "streamIds" | "pinnedSources" | "isStale">} state */
  constructor(state) {
    super();
    this.#state = state;
  }

  /** @param {number} source */
  open(source) {
    this.#openedSources = [...new Set([source, ...this.#openedSources])];
    this.#closedSources.delete(source);
    this.#activeAtMs.set(source, getMonotonicTimeMs());
    this.emit("change");
  }

  /**
   * Closes a feed until its guard raises another alert, or its camera goes off and returns.
   * @param {number} source
   */
  close(source) {
    this.#expireChoices();
    this.#openedSources = this.#openedSources.filter((opened) => opened !== source);
    this.#closedSources.set(source, {
      alerts: this.#getOpenAlerts(source),
      streamId: this.#state.streamIds.get(source),
    });
    this.emit("change");
  }

  /** @param {number} source */
  isClosed(source) {
    return this.#closedSources.has(source);
  }

  /**
   * A pin stays, and so does the last tile of an unacknowledged incident.
   * @param {number} source
   */
  isClosable(source) {
    const { pinnedSources, incidents } = this.#state;
    const isLastTile = (/** @type {Incident} */ { alerts }) =>
      alerts.some(({ sender }) => sender === source) &&
      !alerts.some(({ sender }) => sender !== source && this.#shownSources.includes(sender));
    return !pinnedSources.has(source) && !incidents.filter(isUnacknowledged).some(isLastTile);
  }

  /**
   * @param {number} source
   * @param {boolean} isFaulty whether its tile has no picture, for a reason of that camera alone
   */
  reportPicture(source, isFaulty) {
    const nowMs = getMonotonicTimeMs();
    const sinceMs = this.#blankSinceMs.get(source) ?? nowMs;
    if (isFaulty) this.#blankSinceMs.set(source, sinceMs);
    else this.#blankSinceMs.delete(source);
    if (isFaulty && nowMs - sinceMs >= FAILURE_TIMEOUT_MS) this.#failedAtMs.set(source, nowMs);
  }

  /**
   * Returns the sources to show: one camera of each incident, and then further angles in turns. A
   * camera that is off takes no tile from one that is on, and a report takes none from an incident.
   */
  selectSources() {
    this.#expireChoices();
    const { incidents, openReports, pinnedSources } = this.#state;
    const cameras = incidents.map((incident) => this.#rankCameras(incident));
    const unacknowledgedCount = incidents.filter(isUnacknowledged).length;
    const first = new Set([
      ...pinnedSources,
      ...this.#openedSources.slice(0, 1),
      ...cameras.slice(0, unacknowledgedCount).flatMap((sources) => sources.slice(0, 1)),
      ...this.#openedSources,
      ...cameras.flatMap((sources) => sources.slice(0, 1)),
    ]);
    const angles = Array.from({ length: TILE_COUNT }, (_, rank) =>
      cameras.flatMap((sources) => sources.slice(rank, rank + 1)),
    ).flat();
    // These tiles say why there is no picture, and request a camera that is about to start.
    const blanks = incidents
      .filter((incident, index) => isUnacknowledged(incident) && cameras[index].length === 0)
      .map(({ unacknowledged }) => unacknowledged[0].sender);
    const isActive = (/** @type {number} */ source) =>
      this.#activeAtMs.has(source) && !this.#closedSources.has(source);
    const reports = getSenders(openReports).filter(isActive);
    const tileCount = Math.max(
      TILE_COUNT,
      Math.min(new Set([...first, ...blanks]).size, pinnedSources.size + RESERVED_TILE_COUNT),
    );
    const sources = new Set([
      ...first,
      ...angles,
      ...reports.filter((source) => this.#isOn(source)),
      ...blanks,
      ...getSenders(this.#state.emergencies).filter(isActive),
      ...reports,
    ]);
    this.#shownSources = [...sources].slice(0, tileCount);
    for (const source of this.#blankSinceMs.keys()) {
      if (!this.#shownSources.includes(source)) this.#blankSinceMs.delete(source);
    }
    return this.#shownSources;
  }

  /**
   * Returns the guards whose emergency channels to hear, most important first: those on the tiles,
   * one of each other incident, and those who have no camera to show.
   */
  selectMicrophones() {
    const { incidents, emergencies } = this.#state;
    const senders = new Set(getSenders(emergencies));
    const unshown = incidents.filter(({ alerts }) =>
      alerts.every(({ sender }) => !this.#shownSources.includes(sender)),
    );
    const sources = new Set([
      ...this.#shownSources.filter((source) => this.#isOn(source)),
      ...getSenders(
        unshown
          .map(({ alerts }) => findSpeaker(alerts))
          .sort(compareByCreation)
          .reverse(),
      ),
      ...this.#shownSources,
      ...getSenders(emergencies.toReversed()).filter((source) => !this.#isOn(source)),
    ]);
    return [...sources].filter((source) => senders.has(source));
  }

  /** @param {number} source */
  #isOn(source) {
    return getMonotonicTimeMs() - (this.#activeAtMs.get(source) ?? -Infinity) < CAMERA_GAP_MS;
  }

  /**
   * Returns the incident's cameras that are on. The oldest is first, so that it rarely changes.
   * @param {Incident} incident
   */
  #rankCameras({ alerts }) {
    const filming = alerts.filter(
      ({ sender }) => this.#isOn(sender) && !this.#closedSources.has(sender),
    );
    const working = filming.filter(
      ({ sender }) =>
        getMonotonicTimeMs() - (this.#failedAtMs.get(sender) ?? -Infinity) > FAILURE_PENALTY_MS,
    );
    const preferred = working.length > 0 ? [working[0], findSpeaker(working)] : [];
    return [...new Set(getSenders([...preferred, ...working, ...filming]))];
  }

  /** A camera that is missing during this screen's own outage does not count as off. */
  #expireChoices() {
    const nowMs = getMonotonicTimeMs();
    const { liveSources, streamIds, isStale } = this.#state;
    liveSources.forEach((source) => this.#activeAtMs.set(source, nowMs));
    for (const [source, activeAtMs] of this.#activeAtMs) {
      if (isStale || isFixedCamera(source)) this.#activeAtMs.set(source, nowMs);
      else if (nowMs - activeAtMs > CAMERA_OFF_TIMEOUT_MS) this.#activeAtMs.delete(source);
    }
    for (const [source, { alerts, streamId }] of this.#closedSources) {
      const hasNewAlert = this.#getOpenAlerts(source).some((alert) => !alerts.includes(alert));
      const hasRestarted = streamIds.get(source) !== streamId;
      if (hasNewAlert || hasRestarted || !this.#activeAtMs.has(source))
        this.#closedSources.delete(source);
    }
    this.#openedSources = this.#openedSources.filter((source) => this.#activeAtMs.has(source));
  }

  /** @param {number} source */
  #getOpenAlerts(source) {
    const { emergencies, openReports } = this.#state;
    return [...emergencies, ...openReports].filter(({ sender }) => sender === source);
  }
}

/** @param {Entry[]} alerts */
export function getSenders(alerts) {
  return alerts.map(({ sender }) => sender);
}

/** @param {Incident} incident */
function isUnacknowledged({ unacknowledged }) {
  return unacknowledged.length > 0;
}

/**
 * Returns a recent one of `alerts`, which are oldest first. The choice moves on only once its open
 * microphone has closed, so a burst of presses does not start a feed each.
 * @param {Entry[]} alerts
 */
function findSpeaker(alerts) {
  return alerts.reduce((speaker, alert) =>
    alert.created_at_ms - speaker.created_at_ms >= OPEN_MICROPHONE_MS ? alert : speaker,
  );
}
