import { compareNames, getHolderKey, parseDeviceList } from "../api/roster.js";
import { drawPhoto } from "../photo/order-photos.js";
import { OrderRowPhotos } from "../photo/order-row-photos.js";
import { fillSlots, getElement, getSlot, setState, setText, setVisible } from "../ui/dom.js";
import { describeAudience, describeTime, formatCount, formatNames } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { createOverflowCue } from "../ui/overflow-cue.js";
import { describeNonDelivery } from "../ui/progress.js";
import { bindEnlargement, enlargeElement } from "./enlargement.js";
import { submitResponses } from "./operator.js";
import { PendingEnds } from "./pending-ends.js";
import { createMatcher, createSearchText } from "../ui/search.js";
/** @import {Entry, GuardIdentity} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "./wall-state.js" */

/** With this few names in all, every zone is expanded. */
const MAX_EXPANDED_NAMES = 60;
const MAX_PENDING_NAME_COUNT = 5;

/** @typedef {Pick<GuardIdentity, "name" | "zone"> & {isConfirmed: boolean}} Recipient */

/**
 * Lists the open orders, and the recipients of a chosen one by zone. Ending an order takes a hold.
 * @param {Session} session
 * @param {WallState} state
 * @returns {() => void} the render function
 */
export function createOrderPanel(session, state) {
  const { log, roster, contacts, sync } = session;
  const [panel, sizeButton] = [getElement("order-panel"), getElement("enlarge-orders")];
  const search = getElement("recipient-search", HTMLInputElement);
  /** @type {Entry | undefined} */
  let selectedOrder;
  /** @type {Set<string>} */
  const expandedZones = new Set();
  let isAllExpanded = false;
  const pendingEnds = new PendingEnds(session, localStorage);
  const rowPhotos = new OrderRowPhotos(session, state);

  /** @type {ListView<Entry>} */
  const orderList = new ListView("orders", {
    getKey: ({ id }) => id,
    updateRow: updateOrderRow,
    actions: {
      select: (order) => {
        selectedOrder = order;
        enlargeElement(panel, sizeButton);
        render();
      },
      sighting: (order) => state.selectAlert(rowPhotos.listSightings(order).at(0)),
      end: (order) => submitResponses(session, "resolve", [order]),
      dismiss: (order) => pendingEnds.dismissOrder(order),
    },
  });
  /** @type {ListView<[string, Recipient[]]>} */
  const zoneList = new ListView("recipient-zones", {
    getKey: ([zone]) => zone,
    updateRow: updateZoneRow,
    actions: {
      expand: ([zone]) => {
        if (!expandedZones.delete(zone)) expandedZones.add(zone);
        render();
      },
    },
  });
  const renderCue = createOverflowCue("order-cue", [
    { selector: "#orders li", describe: (count) => formatCount(count, "order") },
  ]);
  bindEnlargement(panel, sizeButton);
  search.oninput = render;
  return render;

  function render() {
    const orders = [...log.orders.filter(describePendingEnd), ...log.getOpenOrders()].reverse();
    const openCount = log.getOpenOrders().length;
    const summary = `${openCount} open${contacts.listSilentScreens().length > 0 ? " known" : ""}`;
    const endCount = log.orders.filter(
      (order) => describePendingEnd(order) || pendingEnds.listGuards(order).length > 0,
    ).length;
    const suffix = endCount > 0 ? `, ${endCount} ending` : "";
    setText(getElement("order-summary"), sync.staleReason ? "not up to date" : summary + suffix);
    selectedOrder = orders.find((order) => order === selectedOrder) ?? orders.at(0);
    rowPhotos.photos.retainPhotos(log.getOpenOrders());
    drawPhoto(
      getElement("recipient-photo"),
      selectedOrder && rowPhotos.photos.findBitmap(selectedOrder),
    );
    orderList.render(orders);
    renderCue();
    setVisible(getElement("recipients"), selectedOrder !== undefined && panel.matches(".enlarged"));
    if (!selectedOrder || !panel.matches(".enlarged")) return;
    const matcher = createMatcher(search.value);
    const recipients = getRecipients(selectedOrder).filter(
      ({ name, zone }) => !matcher || matcher(createSearchText(name, zone)),
    );
    isAllExpanded = recipients.length <= MAX_EXPANDED_NAMES;
    setText(
      getElement("recipient-title"),
      `To ${describeRecipients(selectedOrder)}: ${selectedOrder.text}`,
    );
    zoneList.render(
      [...Map.groupBy(recipients, ({ zone }) => zone)].sort(([a], [b]) => compareNames(a, b)),
    );
  }

  /**
   * An order stays listed until another device has this screen's end of it, and while a guard who may have it is silent.
   * @param {Entry} order
   */
  function describePendingEnd(order) {
    const resolution = log.findResolution(order);
    const caveat = resolution && describeNonDelivery(session, resolution);
    if (caveat) return `Ended here. ${caveat}`;
    const names = pendingEnds.listOverdueGuards(order).map(({ name }) => name);
    return names.length > 0
      ? `Ended. Not heard since, and may still have it: ${formatNames(names, MAX_PENDING_NAME_COUNT)}`
      : "";
  }

  /**
   * An order to devices also names their earlier holders who confirmed, because it counts them.
   * @param {Entry} order
   */
  function describeRecipients(order) {
    const audience = describeAudience(roster, order);
    if (!parseDeviceList(order.subject)) return audience;
    const addressedKeys = roster.getRecipients(order).map(getHolderKey);
    const earlierNames = [...log.getConfirmations(order)]
      .filter(([key]) => !addressedKeys.includes(key))
      .map(([, { name }]) => name);
    return earlierNames.length > 0 ? `${audience} (earlier: ${earlierNames.join(", ")})` : audience;
  }

  /**
   * Returns who has confirmed, as they were known then, and who else the order addresses now.
   * @param {Entry} order
   * @returns {Recipient[]}
   */
  function getRecipients(order) {
    const confirmations = log.getConfirmations(order);
    const unconfirmed = roster
      .getRecipients(order)
      .filter((guard) => !confirmations.has(getHolderKey(guard)))
      .map(({ name, zone }) => ({ name, zone, isConfirmed: false }));
    return [
      ...unconfirmed,
      ...[...confirmations.values()].map((guard) => ({ ...guard, isConfirmed: true })),
    ];
  }

  /**
   * @param {HTMLElement} row
   * @param {Entry} order
   */
  function updateOrderRow(row, order) {
    showSummary(row, "", getRecipients(order), Boolean(order.photo));
    rowPhotos.updateRow(row, order);
    fillSlots(row, {
      text: order.text,
      delivery: describePendingEnd(order) || describeNonDelivery(session, order),
      end: !log.findResolution(order),
      dismiss: pendingEnds.listOverdueGuards(order).length > 0,
      origin: `To ${describeRecipients(order)} · ${order.sender_name} · ${describeTime(order)}`,
    });
  }

  /**
   * @param {HTMLElement} row
   * @param {[string, Recipient[]]} group
   */
  function updateZoneRow(row, [zone, recipients]) {
    const isExpanded = isAllExpanded || expandedZones.has(zone);
    const listNames = (/** @type {string} */ label, /** @type {boolean} */ isConfirmed) => {
      const names = recipients
        .filter((guard) => guard.isConfirmed === isConfirmed)
        .map(({ name }) => name);
      return isExpanded && names.length > 0 ? `${label}: ${names.join(", ")}` : "";
    };
    showSummary(row, `${zone}: `, recipients, Boolean(selectedOrder?.photo));
    getSlot(row, "summary").ariaExpanded = String(isExpanded);
    fillSlots(row, {
      unconfirmed: listNames("Not confirmed", false),
      confirmed: listNames("Confirmed", true),
    });
  }
}

/**
 * @param {HTMLElement} row has the slot `summary`
 * @param {string} prefix
 * @param {Recipient[]} recipients
 * @param {boolean} hasPhoto whether a confirmation means that the guard has seen a photo
 */
function showSummary(row, prefix, recipients, hasPhoto) {
  const waitingCount = recipients.filter(({ isConfirmed }) => !isConfirmed).length;
  const isComplete = recipients.length > 0 && waitingCount === 0;
  const incompleteLabel =
    waitingCount > 0
      ? `${waitingCount} of ${recipients.length} not confirmed`
      : "Addresses no guard";
  setState(row, isComplete ? "confirmed" : "open");
  const label = isComplete ? `All ${recipients.length} confirmed` : incompleteLabel;
  const photoLabel = `Photo seen by ${recipients.length - waitingCount} of ${recipients.length}`;
  fillSlots(row, { summary: prefix + (hasPhoto && recipients.length > 0 ? photoLabel : label) });
}
