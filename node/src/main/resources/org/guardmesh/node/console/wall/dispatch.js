import { isDispatch, OPENING_TYPE } from "../alerts/alert-log.js";
import { MAX_REPORTED_AGE_MS } from "../alerts/outbox.js";
import { getMonotonicTimeMs } from "../api/clock.js";
import { ApiError } from "../api/connection.js";
import { isHeard } from "../api/contacts.js";
import { getLevel } from "../api/positions.js";
import { parseDeviceList } from "../api/roster.js";
import { fillSlots, getElement, setDisabled, setNotice, setVisible } from "../ui/dom.js";
import {
  formatCount,
  formatLevelDifference,
  formatLevelSuffix,
  formatRadiusSuffix,
  formatNames,
  formatTitle,
  removeBidiControls,
} from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeAlertLocation } from "./alert-location.js";
import { getOperatorName } from "./operator.js";
/** @import {Entry, NearbyGuard} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {OrderForm} from "./order-form.js" */
/** @import {WallState} from "./wall-state.js" */

const REFRESH_INTERVAL_MS = 2000;
/** The most device IDs that an order's subject holds. */
const MAX_GUARD_COUNT = 10;
const MAX_BUSY_NAME_COUNT = 3;

/**
 * Lists the guards nearest to the selected alert, and prepares an order to one or to the nearest N.
 * @param {Session} session
 * @param {WallState} state
 * @param {OrderForm} orderForm
 * @returns {() => void} the render function
 */
export function createDispatch(session, state, orderForm) {
  const { connection, roster, contacts, log, outbox, sync, requestRender } = session;
  const count = getElement("dispatch-count", HTMLSelectElement);
  /** @type {{alert?: Entry, guards: NearbyGuard[], notice: string, refreshAtMs: number}} */
  let result = { guards: [], notice: "", refreshAtMs: 0 };
  /** @type {ListView<NearbyGuard>} */
  const list = new ListView("nearest", {
    getKey: ({ id }) => id,
    updateRow: (row, guard) =>
      fillSlots(row, {
        name: roster.getName(guard.id),
        distance: describeDistance(guard) + formatLevelDifference(guard.level_difference),
      }),
    actions: { order: (guard) => prepareOrder([guard]) },
  });
  count.append(
    ...Array.from({ length: MAX_GUARD_COUNT }, (_, index) => new Option(String(index + 1))),
  );
  count.value = "3";
  getElement("dispatch-nearest").onclick = () =>
    prepareOrder(getAvailableGuards().slice(0, Number(count.value)));
  connection.on("open", () => (result = { guards: [], notice: "", refreshAtMs: 0 }));

  return () => {
    const alert = state.selectedAlert;
    const isOpen = alert !== undefined && state.isInOpenIncident(alert);
    setVisible(getElement("dispatch"), isOpen);
    if (!isOpen) return;
    if (result.alert !== alert) result = { alert, guards: [], notice: "", refreshAtMs: 0 };
    if (getMonotonicTimeMs() >= result.refreshAtMs) refreshGuards(alert);
    const guards = getAvailableGuards();
    list.render(guards);
    const engagedIds = findEngagedIds();
    const names = result.guards
      .filter(({ id }) => engagedIds.has(id))
      .map(({ id }) => roster.getName(id));
    setNotice(
      "busy-guards",
      names.length > 0 ? `Busy or declined: ${formatNames(names, MAX_BUSY_NAME_COUNT)}` : "",
    );
    setDisabled(getElement("dispatch-nearest"), guards.length === 0);
    setNotice("no-nearest", sync.describeStaleness() || (guards.length === 0 ? result.notice : ""));
  };

  /** Leaves out the alert's author, guards with an open emergency, and engaged and silent ones. */
  function getAvailableGuards() {
    const alerts = state.emergencies.concat(result.alert ?? []);
    const busyIds = new Set([
      ...alerts.map((alert) => roster.findAuthorDeviceId(alert)),
      ...findEngagedIds(),
    ]);
    return result.guards
      .filter(({ id }) => !busyIds.has(id) && isHeard(contacts.byId?.get(id)))
      .slice(0, MAX_GUARD_COUNT);
  }

  /** Returns the devices of the guards who respond to any incident, or cannot go to this one. */
  function findEngagedIds() {
    const ownRecord = result.alert && state.findRecord(result.alert);
    const records = state.incidents.flatMap(({ record }) => record ?? []);
    const responders = records.flatMap((record) =>
      record.responders.filter(
        ({ active, status }) => active && (status !== "cannot_go" || record === ownRecord),
      ),
    );
    // A dispatch counts from the operator's hold, before the node has listed it.
    const listedIds = new Set(records.flatMap(({ dispatches }) => dispatches));
    const unlisted = [
      ...log.getOpenOrders().filter(({ id }) => !listedIds.has(id)),
      ...outbox
        .getSubmissions()
        .flatMap(({ draft, id, isWithdrawn, isExpired }) =>
          id || isWithdrawn || isExpired ? [] : [draft],
        ),
    ].filter(isDispatch);
    return new Set([
      ...responders.map((responder) => roster.findHeldDevice(responder)?.id),
      ...unlisted.flatMap(({ subject = "" }) => parseDeviceList(subject) ?? []),
    ]);
  }

  /** @param {Entry} alert */
  async function refreshGuards(alert) {
    const target = result;
    target.refreshAtMs = getMonotonicTimeMs() + REFRESH_INTERVAL_MS;
    const { position, deviceId } = state.locateAlert(alert);
    try {
      const { guards } = await connection.call("get_nearest_guards", {
        device: deviceId,
        x_m: position?.x_m,
        y_m: position?.y_m,
        level: position && getLevel(position),
        age_ms: position && Math.min(position.age_ms, MAX_REPORTED_AGE_MS),
        limit: 100,
      });
      Object.assign(target, { guards, notice: "No available guard is in contact" });
    } catch (error) {
      if (!(error instanceof ApiError)) throw error;
      Object.assign(target, { guards: [], notice: `Unknown: ${error.message}` });
    }
    requestRender();
  }

  /** @param {NearbyGuard[]} guards */
  function prepareOrder(guards) {
    const { alert } = result;
    if (!alert) return;
    const position = state.findPosition(alert) ?? { ...alert.post, source: "post", age_ms: 0 };
    const destination =
      alert.type === OPENING_TYPE && alert.subject
        ? alert.subject
        : `${alert.sender_name} ${describeAlertLocation(roster, alert, position)}`;
    const summary = `Go to ${destination}${formatLevelSuffix(roster, position)}. ${formatTitle(alert)}.`;
    const operator = getOperatorName();
    const parts = [summary, alert.text, operator && `(${operator})`];
    orderForm.addressDevices(
      guards.map(({ id }) => id),
      {
        text: removeBidiControls(parts.filter(Boolean).join(" ")),
        alert,
        position: { ...position, level: getLevel(position) },
      },
    );
  }
}

/** @param {NearbyGuard} guard */
function describeDistance({ basis, distance_m, hop_count, radius_m }) {
  if (basis === "hops") return formatCount(Number(hop_count), "radio hop");
  return `${Math.round(distance_m)} m${formatRadiusSuffix(radius_m)}${basis === "post" ? " if at post" : ""}`;
}
