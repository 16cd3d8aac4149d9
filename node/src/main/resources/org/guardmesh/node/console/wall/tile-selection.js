import { Emitter } from "../api/emitter.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {WallState} from "./wall-state.js" */

const TILE_COUNT = 12;
/** However many feeds are pinned, this many tiles remain for emergencies and the operator's choice. */
const RESERVED_TILE_COUNT = 4;
/** A tile outlasts its camera by this long, to show why there is no picture. */
const CAMERA_OFF_TIMEOUT_MS = 30_000;

/**
 * Decides which feeds the wall shows. Apart from what this operator opens and closes, the choice
 * depends only on the alerts, cameras and pins, so all screens make the same one.
 * @extends {Emitter<{change: undefined}>}
 */
export class TileSelection extends Emitter {
  /** @type {number[]} The sources that the operator opened, newest first. */
  #openedSources = [];
  /** @type {Map<number, {alerts: Entry[], streamId?: number}>} Each source as the operator closed it. */
  #closedSources = new Map();
  /** @type {Map<number, number>} When each source was last live or opened. */
  #activeAtMs = new Map();
  #state;

  /** @param {Pick<WallState, "emergencies" | "unacknowledgedEmergencies" | "openReports" | "liveSources" | "streamIds" | "pinnedSources" | "isStale">} state */
  constructor(state) {
    super();
    this.#state = state;
  }

  /** @param {number} source */
  open(source) {
    this.#openedSources = [...new Set([source, ...this.#openedSources])];
    this.#closedSources.delete(source);
    this.#activeAtMs.set(source, performance.now());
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
  isClosable(source) {
    const { pinnedSources, unacknowledgedEmergencies } = this.#state;
    return !pinnedSources.has(source) && !getSenders(unacknowledgedEmergencies).includes(source);
  }

  /** Returns the sources to show. A routine report never displaces anything but another one. */
  selectSources() {
    this.#expireChoices();
    const { emergencies, unacknowledgedEmergencies, openReports, pinnedSources } = this.#state;
    const isActive = (/** @type {number} */ source) =>
      this.#activeAtMs.has(source) && !this.#closedSources.has(source);
    const unacknowledged = getSenders(unacknowledgedEmergencies);
    const urgent = new Set([
      ...pinnedSources,
      ...this.#openedSources.slice(0, 1),
      ...unacknowledged.filter(isActive),
      ...this.#openedSources,
      ...getSenders(emergencies).filter(isActive),
      ...unacknowledged,
    ]);
    const tileCount = Math.max(
      TILE_COUNT,
      Math.min(urgent.size, pinnedSources.size + RESERVED_TILE_COUNT),
    );
    return [...new Set([...urgent, ...getSenders(openReports).filter(isActive)])].slice(
      0,
      tileCount,
    );
  }

  /** A camera that is missing during this screen's own outage does not count as off. */
  #expireChoices() {
    const nowMs = performance.now();
    const { liveSources, streamIds, isStale } = this.#state;
    liveSources.forEach((source) => this.#activeAtMs.set(source, nowMs));
    for (const [source, activeAtMs] of this.#activeAtMs) {
      if (isStale) this.#activeAtMs.set(source, nowMs);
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
