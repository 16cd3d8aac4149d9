import { getAuthorKey, isEmergency } from "../alerts/alert-log.js";
import { PhotoView, hasPhoto } from "../evidence/photo-view.js";

import { fillSlots, getElement, getSlot, setNotice, setState } from "../ui/dom.js";
import { describeTime, formatCount, formatTitle } from "../ui/labels.js";
import { ListView } from "../ui/list-view.js";
import { describeProgress } from "../ui/progress.js";
import { RowLimit } from "../ui/row-limit.js";
import { describeDistance, getNearbyEmergencies, isNearby } from "./proximity.js";
import { listFollowedEmergencies, listOwnResponses, submitAnswer } from "./responses.js";
/** @import {Entry, FeedList} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {OrderStates} from "./order-states.js" */
/** @import {Viewer} from "./viewer.js" */

const FEED_POLL_INTERVAL_MS = 1000;
/** The private call is below the list. */
const FIRST_ROW_COUNT = 10;

/**
 * Shows the open emergencies nearby outside the scrolling area, and sounds once for each.
 * @param {Session} session
 * @param {Viewer} viewer
 * @returns {() => void} the render function
 */
export function createNearbyList(session, viewer) {
  session.alarms.addAlarm({
    cueName: "emergency",
    title: "EMERGENCY",
    getItems: () => getNearbyEmergencies(session),
  });
  /** @type {Entry[]} */
  let alerts = [];
  /** @type {ListView<Entry>} */
  const list = new ListView("nearby", {
    getKey: ({ id }) => id,
    updateRow: (row, alert) =>
      fillSlots(row, {
        title: `${formatTitle(alert)} · ${alert.sender_name}`,
        origin: [
          alerts.length > 1 ? `${alerts.indexOf(alert) + 1} of ${alerts.length}` : "",
          alert.position?.radius_m ? "" : alert.sender_zone,
          describeDistance(session, alert),
        ]
          .filter(Boolean)
          .join(" · "),
        text: alert.text,
      }),
    actions: {
      watch: ({ sender }) => viewer.open(sender),
      respond: (alert) => submitAnswer(session, alert, "on_way"),
    },
    revealsFirstRow: true,
    fitsFirstRow: true,
  });
  return () => {
    // A guard's repeated holds share the row of the last. One that this guard follows has another row.
    const followed = listFollowedEmergencies(session);
    alerts = [
      ...Map.groupBy(getNearbyEmergencies(session), (alert) =>
        [getAuthorKey(alert), alert.type, alert.text].join(),
      ).values(),
    ]
      .filter((holds) => !holds.some((hold) => followed.includes(hold)))
      .map(([last]) => last);
    list.render(alerts);
  };
}

/**
 * Lists the alerts and this guard's orders: the orders in force, then the rest, newest first. It
 * leaves out what a list above shows, and distant reports until the guard asks for them.
 * @param {Session} session
 * @param {Viewer} viewer
 * @param {OrderStates} orderStates
 * @returns {() => void} the render function
 */
export function createAlertList(session, viewer, orderStates) {
  const { log, device, roster, outbox, sync } = session;
  const photo = new PhotoView(session.connection);
  getElement("close-photo").onclick = () => photo.showPhoto(undefined);
  /** @type {Entry[]} The emergencies and orders that are answered in a list above. */
  let pinned = [];
  /** @type {number[]} */
  let liveSources = [];
  session.connection.poll(
    "get_feeds",
    FEED_POLL_INTERVAL_MS,
    (/** @type {FeedList} */ { feeds }) => {
      liveSources = feeds.map(({ source }) => source);
      session.requestRender();
    },
  );
  let isDistantShown = false;
  getElement("toggle-distant").onclick = () => (isDistantShown = !isDistantShown);
  const rowLimit = new RowLimit("more", session.requestRender, FIRST_ROW_COUNT);
  /** @type {ListView<Entry>} */
  const list = new ListView("alerts", {
    getKey: ({ id }) => id,
    updateRow,
    actions: {
      watch: ({ sender }) => viewer.open(sender),
      photo: async (entry) => {
        const reveal = () => getElement("photo").scrollIntoView({ block: "start" });
        const loading = photo.showPhoto(entry);
        reveal();
        // The browser keeps the caption in place as the image appears above it.
        await loading;
        reveal();
      },
      respond: (alert) => submitAnswer(session, alert, "on_way"),
      cancel: (entry) => outbox.cancelEntry(entry),
    },
  });
  return () => {
    pinned = [
      ...listOwnResponses(session).map(({ subject }) => subject),
      ...listFollowedEmergencies(session),
      ...getNearbyEmergencies(session),
      ...orderStates.getUnconfirmedOrders(),
      ...orderStates.getEndedOrders(),
    ];
    const history = log.entries.filter(
      (entry) => entry.kind === "alert" || orderStates.isRecipient(entry),
    );
    const entries = new Set([...orderStates.getOpenOrders(), ...history.reverse()]);
    const unpinned = [...entries].filter(
      (entry) => !pinned.includes(entry) || (entry.kind === "alert" && hasPhoto(entry)),
    );
    const nearby = unpinned.filter((entry) => !isDistantReport(entry));
    list.render(rowLimit.apply(isDistantShown ? unpinned : nearby));
    const distantCount = formatCount(unpinned.length - nearby.length, "distant report");
    setNotice(
      "toggle-distant",
      unpinned.length > nearby.length ? `${isDistantShown ? "Hide" : "Show"} ${distantCount}` : "",
    );
    setNotice("no-alerts", entries.size === 0 && !sync.staleReason ? "No alerts received" : "");
    setNotice("alerts-notice", sync.describeStaleness());
  };

  /**
   * @param {HTMLElement} row
   * @param {Entry} entry
   */
  function updateRow(row, entry) {
    const isOrder = entry.kind === "order";
    const { state, label } =
      isOrder && !log.findResolution(entry)
        ? orderStates.describeConfirmation(entry)
        : describeProgress(session, entry);
    const isOpenAlert = !isOrder && state !== "resolved" && state !== "cancelling";
    setState(row, isOpenAlert && entry.emergency ? "emergency" : state);
    setState(getSlot(row, "progress"), state);
    fillSlots(row, {
      title: isOrder ? "Order" : formatTitle(entry),
      text: entry.text,
      origin: `${describeSender(entry)} · ${describeTime(entry)}`,
      progress: label,
      photo: hasPhoto(entry),
      // An emergency's camera may be about to start.
      watch:
        isOpenAlert &&
        entry.sender !== device.id &&
        (entry.emergency || liveSources.includes(entry.sender)),
      respond:
        isOpenAlert &&
        entry.emergency &&
        entry.sender !== device.id &&
        roster.findAuthorDeviceId(entry) !== device.id &&
        !pinned.includes(entry),
      cancel:
        isOpenAlert &&
        entry.sender === device.id &&
        roster.findAuthorDeviceId(entry) === device.id &&
        !isEmergency(entry),
    });
  }

  /**
   * A screen's alerts concern the whole venue.
   * @param {Entry} entry
   */
  function isDistantReport(entry) {
    return (
      entry.kind === "alert" &&
      !entry.emergency &&
      entry.sender !== device.id &&
      roster.findDevice(entry.sender)?.role !== "screen" &&
      roster.findAuthorDeviceId(entry) !== device.id &&
      !isNearby(session, entry)
    );
  }

  /** @param {Entry} entry */
  function describeSender(entry) {
    if (entry.sender === device.id || entry.kind === "order") return entry.sender_name;
    return `${entry.sender_name} · ${entry.sender_zone} · ${describeDistance(session, entry)}`;
  }
}
