import { findShownSource } from "../api/feeds.js";
import { fillSlots } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {OrderStates} from "./order-states.js" */
/** @import {Viewer} from "./viewer.js" */

/**
 * Opens the feed that command shows to this guard, closes it when the order ends, and until then
 * lets the guard open it again.
 * @param {OrderStates} orderStates
 * @param {Viewer} viewer
 * @returns {() => void} the render function
 */
export function createShownFeedList(orderStates, viewer) {
  /** @type {Set<string>} */
  const seenIds = new Set();
  /** @type {ListView<Entry>} */
  const list = new ListView("shown-feeds", {
    getKey: ({ id }) => id,
    updateRow: (row, { text }) => fillSlots(row, { text }),
    actions: { watch: openFeed },
  });
  return () => {
    const orders = orderStates.getOpenOrders().filter(findShownSource);
    const ids = orders.map(({ id }) => id);
    const newOrder = orders.find(({ id }) => !seenIds.has(id));
    ids.forEach((id) => seenIds.add(id));
    if (newOrder) openFeed(newOrder);
    else if (viewer.order && !ids.includes(viewer.order.id)) viewer.close();
    list.render(orders.filter(({ id }) => id !== viewer.order?.id));
  };

  /** @param {Entry} order */
  function openFeed(order) {
    viewer.open(Number(findShownSource(order)), order);
  }
}
