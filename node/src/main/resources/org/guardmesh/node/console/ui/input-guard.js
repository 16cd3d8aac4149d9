import { getMonotonicTimeMs, scheduleThrottledTimeout } from "../api/clock.js";

const CONTROL_SELECTOR = "button:not([data-immediate])";
/** A user needs about this long to see that a control has moved, so earlier input aimed elsewhere. */
const SETTLING_MS = 500;
/** Each refused tap of a burst restarts the settling time, up to this long after the move. */
const MAX_BURST_MS = 1500;
/** A control that shifts by less than this share of its size is still under the finger. */
const MOVE_TOLERANCE = 0.25;
/** Changes of the page share one measurement, which follows the frame that shows them. */
const MEASUREMENT_DELAY_MS = 150;

/** @typedef {{bounds: DOMRect, movedAtMs: number, settledAtMs: number}} Placement */

/**
 * Makes every control of the page refuse pointer input just after it has moved or appeared. The
 * user's own scrolling is not a move. A control that never moves opts out with `data-immediate`.
 */
export function installInputGuard() {
  /** @type {WeakMap<Element, Placement>} */
  const placements = new WeakMap();
  let isPressRefused = false;
  /** @type {number | undefined} When the page last changed, if that is not measured yet. */
  let changedAtMs;

  measureControls(-Infinity);
  new MutationObserver(onPageChanged).observe(document.body, {
    subtree: true,
    childList: true,
    attributeFilter: ["hidden", "class", "open", "data-state"],
  });
  document.addEventListener(
    "scroll",
    ({ target }) => measureControls(-Infinity, /** @type {Element} */ (target)),
    true,
  );
  document.addEventListener("pointerdown", onPointerDown, true);
  // A click from the keyboard or an assistive device has a `detail` of 0.
  document.addEventListener(
    "click",
    (event) => isPressRefused && event.detail > 0 && cancelEvent(event),
    true,
  );

  function onPageChanged() {
    if (changedAtMs === undefined) scheduleThrottledTimeout(measureChanges, MEASUREMENT_DELAY_MS);
    changedAtMs = getMonotonicTimeMs();
  }

  function measureChanges() {
    if (changedAtMs !== undefined) measureControls(changedAtMs);
    changedAtMs = undefined;
  }

  /**
   * @param {number} movedAtMs the time to record for the controls that have moved
   * @param {ParentNode} root
   */
  function measureControls(movedAtMs, root = document) {
    for (const control of root.querySelectorAll(CONTROL_SELECTOR)) {
      const bounds = control.getBoundingClientRect();
      const previous = placements.get(control);
      if (previous && movedAtMs === -Infinity) {
        previous.bounds = bounds;
      } else if (!previous || hasMoved(previous.bounds, bounds)) {
        placements.set(control, { bounds, movedAtMs, settledAtMs: movedAtMs + SETTLING_MS });
      }
    }
  }

  /** @param {PointerEvent} event */
  function onPointerDown(event) {
    measureChanges();
    const control = /** @type {Element} */ (event.target).closest(CONTROL_SELECTOR);
    const placement = control && placements.get(control);
    isPressRefused = event.timeStamp < (placement?.settledAtMs ?? -Infinity);
    if (!placement || !isPressRefused) return;
    placement.settledAtMs = Math.max(
      placement.settledAtMs,
      Math.min(event.timeStamp + SETTLING_MS, placement.movedAtMs + MAX_BURST_MS),
    );
    cancelEvent(event);
    control.animate({ opacity: [0.3, 1] }, SETTLING_MS);
  }
}

/**
 * @param {DOMRect} before
 * @param {DOMRect} after
 */
function hasMoved(before, after) {
  return (
    Math.abs(after.x - before.x) > MOVE_TOLERANCE * before.width ||
    Math.abs(after.y - before.y) > MOVE_TOLERANCE * before.height
  );
}

/** @param {Event} event */
function cancelEvent(event) {
  event.preventDefault();
  event.stopPropagation();
}
