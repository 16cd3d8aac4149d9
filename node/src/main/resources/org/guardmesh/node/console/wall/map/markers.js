import { getDistanceM, isFresh } from "../../api/positions.js";
import { fillSlots, getElement, getSlot, setState, setText } from "../../ui/dom.js";
import { formatDuration, formatLevelSuffix, formatRadiusSuffix } from "../../ui/labels.js";
import { ListView } from "../../ui/list-view.js";
/** @import {Entry, Point, ReportedPosition} from "../../api/types.d.ts" */
/** @import {Session} from "../../ui/session.js" */
/** @import {WallState} from "../wall-state.js" */
/** @import {Viewport} from "./viewport.js" */

const MAX_SEARCHED_GUARDS = 100;
/** With more markers than this, the names would cover the map, and appear only on hover. */
const MAX_LABELLED_MARKERS = 8;
const ARROW_INSET_PX = 12;
/** Markers of one incident that are closer than this would cover each other. */
const GROUP_RADIUS_PX = 26;

/**
 * @typedef {object} Marker
 * @property {Entry | number} key the alert, or the device ID of a searched guard
 * @property {"emergency" | "report" | "guard"} kind
 * @property {string} name
 * @property {ReportedPosition | null | undefined} position
 * @property {Point} post
 * @property {number} count of the emergencies that it stands for
 */

/**
 * Marks each open emergency, the selected alert and the searched guards. One that is outside the
 * view becomes an arrow with its distance. Among many emergencies, those of one incident that would overlap share a
 * marker with their count.
 * @param {Session} session
 * @param {WallState} state
 * @param {Viewport} viewport
 * @returns {() => Marker[]} the render function, which returns what it marked
 */
export function createMarkers({ contacts, roster }, state, viewport) {
  /** @type {Marker[]} */
  let markers = [];
  /** @type {ListView<Marker>} */
  const list = new ListView("markers", {
    getKey: ({ key }) => key,
    updateRow,
    actions: { select: ({ key }) => typeof key === "object" && state.selectAlert(key) },
  });

  return () => {
    markers = [];
    // The selected alert comes first, so that it has a marker at its own position.
    new Set([state.selectedAlert ?? [], state.emergencies].flat()).forEach(addAlert);
    for (const { id, name, post } of state.searchedGuards.slice(0, MAX_SEARCHED_GUARDS)) {
      markers.push({
        key: id,
        kind: "guard",
        name,
        position: contacts.byId?.get(id)?.position,
        post,
        count: 1,
      });
    }
    list.render(markers);
    // It forces a layout, so it is skipped if every marker is a group.
    if (markers.length <= MAX_LABELLED_MARKERS && markers.some(({ count }) => count === 1))
      separateLabels(viewport);
    return markers;
  };

  /** @param {Entry} alert */
  function addAlert(alert) {
    const position = state.findPosition(alert);
    const incident = state.findIncident(alert);
    const kind = state.emergencies.includes(alert) ? "emergency" : "report";
    const group = markers.find(
      (marker) =>
        typeof marker.key === "object" &&
        marker.kind === kind &&
        state.findIncident(marker.key) === incident &&
        getDistanceM(marker.position ?? marker.post, position ?? alert.post) *
          viewport.pixelsPerMeter <
          GROUP_RADIUS_PX,
    );
    if (group && state.emergencies.length > MAX_LABELLED_MARKERS) group.count++;
    else
      markers.push({
        key: alert,
        kind,
        name: alert.sender_name,
        position,
        post: alert.post,
        count: 1,
      });
  }

  /**
   * @param {HTMLElement} row
   * @param {Marker} marker
   */
  function updateRow(row, { key, kind, name, position, post, count }) {
    const point = position ?? post;
    const pixel = viewport.project(point);
    const isOutside = !viewport.contains(pixel);
    const [centerX, centerY] = [viewport.width / 2, viewport.height / 2];
    const [dx, dy] = [pixel.x - centerX, pixel.y - centerY];
    const ratio = isOutside
      ? Math.min(
          (centerX - ARROW_INSET_PX) / Math.abs(dx),
          (centerY - ARROW_INSET_PX) / Math.abs(dy),
        )
      : 1;
    row.style.translate = `${centerX + dx * ratio}px ${centerY + dy * ratio}px`;
    getSlot(row, "symbol").style.rotate = isOutside ? `${Math.atan2(dy, dx)}rad` : "";
    getSlot(row, "symbol").ariaLabel = name;
    setText(getSlot(row, "symbol"), count > 1 && !isOutside ? String(count) : "");
    setState(row, kind);
    row.classList.toggle("group", count > 1);
    row.ariaCurrent = String(key === state.selectedAlert);
    row.classList.toggle("outside", isOutside);
    row.classList.toggle("approximate", !isFresh(position));
    row.classList.toggle("right-half", dx > 0);
    row.classList.toggle("labelled", markers.length <= MAX_LABELLED_MARKERS && count === 1);
    const age = position && !isFresh(position) ? `, ${formatDuration(position.age_ms)} ago` : "";
    const distanceM = Math.round(getDistanceM(viewport.center, point) * (1 - ratio));
    fillSlots(row, {
      label:
        name +
        formatRadiusSuffix(position?.radius_m) +
        formatLevelSuffix(roster, point) +
        age +
        (isOutside ? `, ${distanceM} m off the map` : ""),
    });
  }
}

/**
 * Moves each label that would overprint an earlier one by whole lines, towards the map's middle.
 * @param {Viewport} viewport
 */
function separateLabels({ height }) {
  const list = getElement("markers");
  const middleY = getElement("map").getBoundingClientRect().top + height / 2;
  const labels = [...list.querySelectorAll("span")];
  labels.forEach(({ style }) => style.removeProperty("translate"));
  /** @type {DOMRect[]} */
  const boxes = [];
  for (const [index, box] of labels.map((label) => label.getBoundingClientRect()).entries()) {
    const [startY, stepPx] = [box.y, box.y < middleY ? box.height : -box.height];
    while (boxes.some((other) => isOverlapping(box, other))) box.y += stepPx;
    boxes.push(box);
    labels[index].style.translate = `0 ${box.y - startY}px`;
  }
}

/**
 * @param {DOMRect} first
 * @param {DOMRect} second
 */
function isOverlapping(first, second) {
  return (
    Math.min(first.right, second.right) > Math.max(first.left, second.left) &&
    Math.min(first.bottom, second.bottom) > Math.max(first.top, second.top)
  );
}
