import { scheduleThrottledTimeout } from "../api/clock.js";

const KEYS = [" ", "Enter"];
/** The duration of the `.hold` fill animation in common.css. */
const HOLD_MS = 700;
/** A pointer that moves further than this is scrolling or dragging, not holding. */
const MAX_HOLD_MOVEMENT_PX = 10;

/**
 * Reports when `button` is pressed and released, by pointer or keyboard. It stays pressed while any
 * finger that touched it is down, wherever that or another finger goes. Leaving the page releases it,
 * and so does hiding the button, so that no microphone stays open without its indicator.
 * @param {HTMLElement} button
 * @param {() => void} onPress
 * @param {() => void} onRelease
 * @param {number} [maxMovementPx] a pointer that moves further is released
 */
export function bindPress(button, onPress, onRelease, maxMovementPx = Infinity) {
  /** @type {Set<number | string>} Pointer IDs and key names. */
  const inputs = new Set();
  let press = new AbortController();
  const sizeObserver = new ResizeObserver(() => {
    if (!button.checkVisibility()) inputs.forEach(removeInput);
  });

  button.addEventListener("pointerdown", (event) => {
    if (event.button !== 0 || button.matches(":disabled")) return;
    button.setPointerCapture(event.pointerId);
    addInput(event.pointerId);
    const { pointerId, x, y } = event;
    const onMove = (/** @type {PointerEvent} */ move) => {
      if (move.pointerId === pointerId && Math.hypot(move.x - x, move.y - y) > maxMovementPx)
        removeInput(pointerId);
    };
    addEventListener("pointermove", onMove, { signal: press.signal });
  });
  button.addEventListener("keydown", (event) => {
    if (!KEYS.includes(event.key)) return;
    event.preventDefault();
    if (!event.repeat) addInput(event.key);
  });
  // A long press opens a menu on a touch screen.
  button.addEventListener("contextmenu", (event) => event.preventDefault());

  /** @param {number | string} input */
  function addInput(input) {
    const wasPressed = inputs.size > 0;
    inputs.add(input);
    if (wasPressed) return;
    press = new AbortController();
    const options = { signal: press.signal };
    addEventListener("pointerup", ({ pointerId }) => removeInput(pointerId), options);
    addEventListener("pointercancel", ({ pointerId }) => removeInput(pointerId), options);
    addEventListener("keyup", ({ key }) => removeInput(key), options);
    addEventListener("blur", () => inputs.forEach(removeInput), options);
    document.addEventListener("visibilitychange", () => inputs.forEach(removeInput), options);
    sizeObserver.observe(button);
    button.classList.add("pressed");
    onPress();
  }

  /** @param {number | string} input */
  function removeInput(input) {
    if (!inputs.delete(input) || inputs.size > 0) return;
    press.abort();
    sizeObserver.disconnect();
    button.classList.remove("pressed");
    onRelease();
  }
}

/**
 * Calls `onHold` once `button` has been held for 0.7 s, which a bump, a misclick or a scroll is
 * not. A button with `data-immediate` tolerates any movement, because its user may be running.
 * @template Target
 * @param {HTMLElement} button
 * @param {(target: Target) => void} onHold
 * @param {() => Target} [getTarget] read at the press, so that nothing newer is acted on
 */
export function bindHold(button, onHold, getTarget) {
  let cancelHold = () => {};
  bindPress(
    button,
    () => {
      const target = /** @type {Target} */ (getTarget?.());
      cancelHold = scheduleThrottledTimeout(
        () => button.checkVisibility() && onHold(target),
        HOLD_MS,
      );
    },
    () => cancelHold(),
    "immediate" in button.dataset ? Infinity : MAX_HOLD_MOVEMENT_PX,
  );
}
