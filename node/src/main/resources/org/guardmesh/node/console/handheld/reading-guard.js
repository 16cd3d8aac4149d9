import { getMonotonicTimeMs } from "../api/clock.js";
import { getSlot, setState, setText } from "../ui/dom.js";
import { getClipRange } from "../ui/overflow-cue.js";

/** The duration of the fade of a `readable` button in handheld.css. */
const MIN_READING_MS = 1000;
const TOLERANCE_PX = 3;
/** Read more keeps about one line that was already visible. */
const SCROLL_OVERLAP_PX = 24;
const BUTTON_SELECTOR = "[data-action=confirm]";

/**
 * Lets Confirm act only on an order whose whole text has been on the screen, and which has been in
 * view for a second before the touch. Until the text is complete, the button scrolls it instead.
 * @param {HTMLElement} list
 * @returns {() => void} the render function, which must follow that of the list
 */
export function installReadingGuard(list) {
  /** @type {WeakMap<Element, {seenPx: number, isComplete: boolean, readableAtMs: number}>} */
  const readings = new WeakMap();
  /** @type {Element | undefined} The row that the last press may confirm. */
  let armedRow;
  document.addEventListener("scroll", measureRows, true);
  document.addEventListener("visibilitychange", measureRows);
  list.addEventListener("pointerdown", onPointerDown, true);
  list.addEventListener("click", onClick, true);
  return measureRows;

  function measureRows() {
    const clip = getClipRange(list);
    for (const row of list.querySelectorAll("li")) {
      const text = getSlot(row, "text").getBoundingClientRect();
      const reading = readings.get(row) ?? { seenPx: 0, isComplete: false, readableAtMs: Infinity };
      const isInView = !document.hidden && text.top < clip.bottom && text.bottom > clip.top;
      if (isInView && clip.top <= text.top + reading.seenPx + TOLERANCE_PX) {
        reading.seenPx = Math.max(reading.seenPx, clip.bottom - text.top);
      }
      reading.isComplete = reading.seenPx >= text.height - TOLERANCE_PX;
      const isReadable = isInView && reading.isComplete;
      reading.readableAtMs = isReadable
        ? Math.min(reading.readableAtMs, getMonotonicTimeMs() + MIN_READING_MS)
        : Infinity;
      readings.set(row, reading);
      setText(
        getSlot(row, "confirm"),
        reading.isComplete ? String(row.dataset.confirmLabel) : "Read more",
      );
      setState(getSlot(row, "confirm"), isReadable ? "readable" : "unread");
    }
  }

  /** @param {PointerEvent} event */
  function onPointerDown(event) {
    const row = findRow(event);
    armedRow = row && wasReadable(row, event) ? row : undefined;
    if (row && !armedRow) event.preventDefault();
  }

  /** @param {MouseEvent} event */
  function onClick(event) {
    const row = findRow(event);
    // A click from the keyboard or an assistive device has a `detail` of 0.
    if (!row || (event.detail === 0 ? wasReadable(row, event) : row === armedRow)) return;
    event.stopPropagation();
    const reading = readings.get(row);
    if (!reading || reading.readableAtMs < Infinity) return;
    list.scrollIntoView({ block: "nearest" });
    const unreadTop =
      getSlot(row, "text").getBoundingClientRect().top + (reading.isComplete ? 0 : reading.seenPx);
    list.scrollBy(0, unreadTop - getClipRange(list).top - SCROLL_OVERLAP_PX);
  }

  /**
   * @param {Element} row
   * @param {Event} event
   */
  function wasReadable(row, { timeStamp }) {
    return timeStamp >= (readings.get(row)?.readableAtMs ?? Infinity);
  }
}

/** @param {Event} event */
function findRow({ target }) {
  return /** @type {Element} */ (target).closest(BUTTON_SELECTOR)?.closest("li") ?? undefined;
}
