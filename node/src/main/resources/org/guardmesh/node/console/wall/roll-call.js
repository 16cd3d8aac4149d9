import {
  fillSlots,
  getElement,
  getSlot,
  setNotice,
  setState,
  setText,
  skipUnchanged,
} from "../ui/dom.js";
import { formatLevelSuffix, formatNames, PENDING_CHANGE_NOTICE } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { RowLimit } from "../ui/row-limit.js";
import { bindEnlargement } from "./enlargement.js";
import {
  describeContact,
  describeLocation,
  getHealth,
  hasDiskFault,
  hasLowBattery,
  HEALTH_STATES,
  isReachable,
} from "./guard-health.js";
import { createMatcher, createSearchText } from "../ui/search.js";
/** @import {Device} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {GuardDialog} from "./guard-dialog.js" */
/** @import {OrderForm} from "./order-form.js" */
/** @import {WallState} from "./wall-state.js" */

const MAX_NAMED_GUARD_COUNT = 3;
/** @type {Record<string, string>} What finds the guards in each state of `getHealth`. */
const HEALTH_SEARCH_TEXTS = {
  missing: createSearchText("out of contact", "last heard"),
  unheard: createSearchText("out of contact", "not heard from"),
  "no-page": createSearchText("no page open"),
  degraded: createSearchText("low battery", "disk"),
  present: "",
};

/**
 * Lists the guards with the state of their devices, worst first, or those who match the search.
 * @param {Session} session
 * @param {WallState} state
 * @param {OrderForm} orderForm
 * @param {GuardDialog} guardDialog
 * @returns {() => void} the render function
 */
export function createRollCall(
  { connection, roster, contacts, sync, requestRender },
  state,
  orderForm,
  guardDialog,
) {
  const search = getElement("guard-search", HTMLInputElement);
  const rowLimit = new RowLimit("more-guards", requestRender);
  /** @type {ListView<Device>} */
  const list = new ListView("roll-call", {
    getKey: ({ id }) => id,
    updateRow,
    actions: {
      order: ({ id }) => orderForm.addressDevices([id]),
      manage: ({ id }) => guardDialog.showGuard(id),
    },
  });
  bindEnlargement(getElement("roll-panel"), getElement("enlarge-roll-call"));
  search.oninput = requestRender;
  let changeCount = 0;
  for (const source of [contacts, roster]) source.on("change", () => changeCount++);
  // Sorting 2,400 guards would delay the answer to every click.
  return skipUnchanged(render, () => [
    contacts.byId,
    search.value,
    rowLimit.rowCount,
    sync.staleReason,
    sync.mayLackReports,
    sync.mayBeCutOff,
    changeCount,
  ]);

  function render() {
    const matcher = createMatcher(search.value);
    const guards = roster.guards.filter(
      ({ id, name, device_name }) =>
        !matcher ||
        matcher(createSearchText(name, device_name, roster.getZone(id))) ||
        matcher(HEALTH_SEARCH_TEXTS[getHealth(getContact(id))]),
    );
    state.searchedGuards = matcher ? guards : [];
    const reachableCount = roster.guards.filter(
      ({ id, suspended }) => !suspended && isReachable(getContact(id)),
    ).length;
    const qualifier = sync.mayLackReports && contacts.countSilentGuards() > 0 ? " so far" : "";
    setText(
      getElement("roll-summary"),
      sync.staleReason
        ? "not up to date"
        : `${reachableCount} of ${roster.guards.length} in contact${qualifier}`,
    );
    list.render(rowLimit.apply(contacts.byId ? sortWorstFirst(guards) : []));
    setNotice("no-guards", guards.length > 0 ? "" : "No guard matches");
    setNotice("lost-guards", sync.staleReason || sync.mayLackReports ? "" : describeLostGuards());
  }

  /** Names the most recently lost guards, wherever the list is scrolled. */
  function describeLostGuards() {
    const names = sortWorstFirst(
      roster.guards.filter(
        ({ id, suspended }) => !suspended && getHealth(getContact(id)) === "missing",
      ),
    ).map(({ name }) => name);
    return names.length > 0 ? `Not heard: ${formatNames(names, MAX_NAMED_GUARD_COUNT)}` : "";
  }

  /** @param {number} id */
  function getContact(id) {
    return contacts.byId?.get(id);
  }

  /**
   * Of the missing guards, the most recently lost come first, and of those heard, the lowest batteries.
   * @param {Device[]} guards
   */
  function sortWorstFirst(guards) {
    const groups = Map.groupBy(guards, ({ id }) => String(getHealth(getContact(id))));
    const getSilenceMs = (/** @type {Device} */ { id }) => Number(getContact(id)?.silence_ms);
    groups.get("missing")?.sort((a, b) => getSilenceMs(a) - getSilenceMs(b));
    const getBatteryPercent = (/** @type {Device} */ { id }) =>
      hasLowBattery(getContact(id)) ? Number(getContact(id)?.battery_percent) : 100;
    for (const health of ["no-page", "degraded"]) {
      groups.get(health)?.sort((a, b) => getBatteryPercent(a) - getBatteryPercent(b));
    }
    return HEALTH_STATES.flatMap((health) => groups.get(health) ?? []);
  }

  /**
   * @param {HTMLElement} row
   * @param {Device} guard
   */
  function updateRow(row, { id, name, post, suspended }) {
    const contact = getContact(id);
    const batteryPercent = contact?.battery_percent ?? undefined;
    row.dataset.guard = String(id);
    setState(row, getHealth(contact));
    getSlot(row, "battery").classList.toggle("warning", hasLowBattery(contact));
    getSlot(row, "disk").classList.toggle("warning", hasDiskFault(contact));
    const isOtherVersion =
      Boolean(contact?.version) && contact?.version !== connection.status?.version;
    getSlot(row, "version").classList.toggle("warning", isOtherVersion);
    fillSlots(row, {
      name: `${name} · ${roster.getZone(id)}${formatLevelSuffix(roster, contact?.position ?? post)}`,
      contact: (suspended ? "suspended, " : "") + describeContact(contact, sync),
      change: contacts.hasPendingChange(id) ? PENDING_CHANGE_NOTICE : "",
      position: describeLocation(contact),
      battery: `battery ${batteryPercent === undefined ? "unknown" : `${batteryPercent}%`}`,
      disk: `disk ${contact?.disk ?? "unknown"}`,
      version: `version ${contact?.version ?? "unknown"}`,
    });
  }
}
