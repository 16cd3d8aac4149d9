import { Emitter } from "./emitter.js";
import { getLevel } from "./positions.js";
/** @import {Device, Entry, GuardIdentity, Talkgroup} from "./types.d.ts" */

/** The talkgroup, and the order subject, that includes every device. */
export const EVERYONE = "all";
/** Sorts `zone-2` before `zone-10`. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

/** @type {Record<string, string>} The roles of the venue's unattended radios. */
export const FIXED_RADIO_LABELS = { repeater: "repeater", wired_radio: "wired radio" };

/** How long an emergency opens its guard's microphone. */
export const OPEN_MICROPHONE_MS = 10_000;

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

/** @param {string} talkgroup */
export function isIncidentTalkgroup(talkgroup) {
  return /^incident-\d+-[\da-f]{4}-\d+$/.test(talkgroup);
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
 * Returns a key that follows a person from device to device, or is the device's if nobody is signed in.
 * @param {Pick<Device, "id" | "staff_id">} holder
 */
export function getHolderKey({ id, staff_id }) {
  return staff_id ? `staff/${staff_id}` : String(id);
}

/** @typedef {Pick<Entry, "subject" | "guards">} Addressing */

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
  screens = [];
  /** @type {Device[]} */
  fixedRadios = [];
  /** @type {Talkgroup[]} */
  talkgroups = [];
  /** Whether the venue has a staff list, so that guards sign in. */
  hasStaff = false;
  /** @type {number[]} The levels that have a post, ascending. */
  levels = [];

  /** @param {{devices: Device[], talkgroups: Talkgroup[], staff_count?: number}} result of `get_roster` */
  update({ devices, talkgroups, staff_count }) {
    this.hasStaff = Boolean(staff_count);
    this.#devices = new Map(devices.map((device) => [device.id, device]));
    this.guards = devices.filter(({ role }) => role === "guard");
    this.screens = devices.filter(({ role }) => role === "screen");
    this.fixedRadios = devices.filter(({ role }) => role in FIXED_RADIO_LABELS);
    this.levels = [...new Set(devices.map(({ post }) => getLevel(post)))].sort((a, b) => a - b);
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
   * Returns the device that a person holds now, if any. Without a staff ID, that is the device `id`.
   * @param {{id: number, staff_id?: string}} holder
   */
  findHeldDevice({ id, staff_id }) {
    const device = this.findDevice(id);
    if (!staff_id || device?.staff_id === staff_id) return device;
    return this.listDevices().find((candidate) => candidate.staff_id === staff_id);
  }

  /**
   * Returns the ID of the device that the author of `entry` holds now, if any.
   * @param {Entry} entry
   */
  findAuthorDeviceId({ sender, sender_staff_id }) {
    return sender_staff_id
      ? this.findHeldDevice({ id: sender, staff_id: sender_staff_id })?.id
      : sender;
  }

  /**
   * Returns the guards that `order` addresses. One to chosen guards includes those who hold no device now.
   * @param {Addressing} order
   * @returns {GuardIdentity[]}
   */
  getRecipients(order) {
    const deviceIds = parseDeviceList(order.subject);
    if (!deviceIds)
      return this.guards.filter(({ id, suspended }) => !suspended && this.isAddressed(order, id));
    return [...new Set(deviceIds)].flatMap((id) => {
      const person = order.guards?.find((guard) => guard.id === id);
      const fallback = person
        ? { ...person, name: person.name || `Staff ID ${person.staff_id}` }
        : [];
      return this.findHeldDevice(person ?? { id }) ?? fallback;
    });
  }

  /**
   * Returns whether `order` addresses the present holder of the device `id`.
   * @param {Addressing} order
   * @param {number} id
   */
  isAddressed({ subject, guards = [] }, id) {
    const deviceIds = parseDeviceList(subject);
    if (!deviceIds) return subject === EVERYONE || this.getTalkgroups(id).includes(subject);
    return (
      guards.some(({ staff_id }) => staff_id === this.findDevice(id)?.staff_id) ||
      (deviceIds.includes(id) && guards.every((guard) => guard.id !== id))
    );
  }
}
