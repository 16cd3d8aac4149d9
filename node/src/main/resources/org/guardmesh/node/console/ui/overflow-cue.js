import { getElement, setNotice } from "./dom.js";

/** A row is in view if this share of its height is, or {@link MIN_VISIBLE_PX} of a tall one. */
const MIN_VISIBLE_SHARE = 0.75;
const MIN_VISIBLE_PX = 90;

/**
 * @typedef {object} ItemGroup
 * @property {string} selector
 * @property {(count: number) => string} describe names `count` of the items
 * @property {() => number} [getTotalCount] if some items have no element yet
 */

/**
 * Returns the vertical range in which `container` and its ancestors show its content.
 * @param {Element | null} container
 * @returns {{top: number, bottom: number}}
 */
export function getClipRange(container) {
  if (!container) return { top: -Infinity, bottom: Infinity };
  const outer = getClipRange(container.parentElement);
  if (getComputedStyle(container).overflowY === "visible") return outer;
  const { top, bottom } = container.getBoundingClientRect();
  return { top: Math.max(top, outer.top), bottom: Math.min(bottom, outer.bottom) };
}

/**
 * Makes a button count the items that are scrolled or squeezed out of view, and reveal them in turn.
 * @param {string} buttonId
 * @param {ItemGroup[]} groups
 * @returns {() => void} the render function, which must follow those of the items
 */
export function createOverflowCue(buttonId, groups) {
  /** @type {Element | undefined} */
  let lastRevealed;
  getElement(buttonId).onclick = revealNext;
  document.addEventListener("scrollend", render, true);
  return render;

  function render() {
    const parts = groups.flatMap(({ selector, describe, getTotalCount }) => {
      const elements = findElements(selector);
      const count =
        findOutOfView(elements).length + (getTotalCount?.() ?? elements.length) - elements.length;
      return count > 0 ? [describe(count)] : [];
    });
    setNotice(buttonId, parts.length > 0 ? `↕ Hidden: ${parts.join(", ")}` : "");
  }

  function revealNext() {
    const elements = findElements(groups.map(({ selector }) => selector).join());
    const lastIndex = lastRevealed ? elements.indexOf(lastRevealed) : -1;
    [lastRevealed] = findOutOfView([...elements.slice(lastIndex + 1), ...elements]);
    lastRevealed?.scrollIntoView({ block: "start" });
  }
}

/** @param {string} selector */
function findElements(selector) {
  return [...document.querySelectorAll(selector)].filter((element) => element.checkVisibility());
}

/** @param {Element[]} elements */
function findOutOfView(elements) {
  const parents = new Set(elements.map(({ parentElement }) => parentElement));
  const clips = new Map([...parents].map((parent) => [parent, getClipRange(parent)]));
  return elements.filter((element) => {
    const { top, bottom, height } = element.getBoundingClientRect();
    const clip = clips.get(element.parentElement) ?? { top, bottom };
    const visiblePx = Math.min(bottom, clip.bottom) - Math.max(top, clip.top);
    return visiblePx < Math.min(MIN_VISIBLE_SHARE * height, MIN_VISIBLE_PX);
  });
}
