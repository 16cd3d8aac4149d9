import { Emitter } from "./emitter.js";
/** @import {Device, Talkgroup} from "./types.d.ts" */

/** The talkgroup, and the order subject, that includes every device. */
export const EVERYONE = "all";
/** Sorts `zone-2` before `zone-10`. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @type {Record<string, string>} The roles of the venue's unattended radios. */
export const FIXED_RADIO_LABELS = { repeater: "repeater", wired_radio: "wired radio" };

const DEVICE_LIST_PREFIX = "@";
const EMERGENCY_CHANNEL_PREFIX = "emergency-";

/**
 * Returns the talkgroup that only the device `id` hears.
 * @param {number} id
 */
export function getCallChannel(id) {
  return `call-${id}`;
}

/** @param {string} talkgroup */
export function isCallChannel(talkgroup) {
  return /^call-[1-9]\d*$/.test(talkgroup);
}

/**
 * Returns the talkgroup that joins the device `id` to command while it has an open emergency.
 * @param {number} id
 */
export function getEmergencyChannel(id) {
  return EMERGENCY_CHANNEL_PREFIX + id;
}

/** @param {string} talkgroup */
export function isEmergencyChannel(talkgroup) {
  return (
    talkgroup === getEmergencyChannel(Number(talkgroup.slice(EMERGENCY_CHANNEL_PREFIX.length)))
  );
}

/**
 * Returns the subject of an order to the devices `ids`.
 * @param {number[]} ids
 */
export function formatDeviceList(ids) {
  return DEVICE_LIST_PREFIX + ids.join(",");
}

/**
 * Returns the device IDs of an order's subject, or undefined if it is a talkgroup.
 * @param {string} subject
 */
export function parseDeviceList(subject) {
  if (!subject.startsWith(DEVICE_LIST_PREFIX)) return undefined;
  return subject.slice(DEVICE_LIST_PREFIX.length).split(",").map(Number);
}

/**
 * The venue's enrolled devices and talkgroups.
 * @extends {Emitter<{change: undefined}>}
 */
export class Roster extends Emitter {
  /** @type {Map<number, Device>} */
  #devices = new Map();
  /** @type {Device[]} */
  guards = [];
  /** @type {Device[]} */
  fixedRadios = [];
  /** @type {Talkgroup[]} */
  talkgroups = [];
  /** Whether the venue has a staff list, so that guards sign in. */
  hasStaff = false;

  /** @param {{devices: Device[], talkgroups: Talkgroup[], staff_count?: number}} result of `get_roster` */
  update({ devices, talkgroups, staff_count }) {
    this.hasStaff = Boolean(staff_count);
    this.#devices = new Map(devices.map((device) => [device.id, device]));
    this.guards = devices.filter(({ role }) => role === "guard");
    this.fixedRadios = devices.filter(({ role }) => role in FIXED_RADIO_LABELS);
    this.talkgroups = talkgroups.toSorted((a, b) => compareNames(a.name, b.name));
    this.emit("change");
  }

  listDevices() {
    return [...this.#devices.values()];
  }

  /** Returns the names of all talkgroups but the private ones that this device is not in. */
  listAudibleTalkgroups() {
    return this.talkgroups
      .filter((group) => group.may_listen || !group.private)
      .map(({ name }) => name);
  }

  /** Returns the names of the talkgroups that a guard can be moved to. */
  listZones() {
    return this.talkgroups
      .filter((group) => !group.private && group.name !== EVERYONE)
      .map(({ name }) => name);
  }

  /** @param {number} id */
  findDevice(id) {
    return this.#devices.get(id);
  }

  /** @param {number} id */
  getName(id) {
    return this.#devices.get(id)?.name ?? `Device ${id}`;
  }

  /** @param {number} id */
  getZone(id) {
    return this.#devices.get(id)?.zone ?? EVERYONE;
  }

  /** @param {number} id */
  getTalkgroups(id) {
    return this.#devices.get(id)?.talkgroups ?? [];
  }

  /**
   * Returns the guards that an order to `subject` addresses.
   * @param {string} subject
   */
  getRecipients(subject) {
    return this.guards.filter(({ id, suspended }) => !suspended && this.isAddressed(subject, id));
  }

  /**
   * Returns whether an order to `subject` addresses the device `id`.
   * @param {string} subject
   * @param {number} id
   */
  isAddressed(subject, id) {
    return (
      parseDeviceList(subject)?.includes(id) ??
      (subject === EVERYONE || this.getTalkgroups(id).includes(subject))
    );
  }
}
