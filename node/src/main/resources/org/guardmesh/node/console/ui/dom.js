// The pages write every string with textContent, so alert text is never parsed as markup.

import { getMonotonicTimeMs, scheduleTimeout } from "../api/clock.js";

/**
 * @template {HTMLElement} [Type=HTMLElement]
 * @param {string} id
 * @param {new () => Type} [type]
 * @returns {Type}
 */
export function getElement(id, type) {
  const element = document.getElementById(id);
  if (!(element instanceof (type ?? HTMLElement))) throw new Error(`no such element: #${id}`);
  return /** @type {Type} */ (element);
}

/**
 * Returns the descendant of `root` with `data-slot="name"`.
 * @param {HTMLElement} root
 * @param {string} name
 */
export function getSlot(root, name) {
  const slot = root.querySelector(`[data-slot="${name}"]`);
  if (!(slot instanceof HTMLElement)) throw new Error(`no such slot: ${name}`);
  return slot;
}

/** @param {string} id of a `template` element with one child */
export function cloneTemplate(id) {
  const { content } = getElement(id, HTMLTemplateElement);
  return /** @type {HTMLElement} */ (document.importNode(content, true).firstElementChild);
}

/**
 * Sets the text only if it differs, which avoids a layout and a screen reader announcement.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

/**
 * Fills named slots. A string sets a slot's text; a boolean shows or hides the slot.
 * @param {HTMLElement} root
 * @param {Record<string, string | boolean>} values
 */
export function fillSlots(root, values) {
  for (const [name, value] of Object.entries(values)) {
    const slot = getSlot(root, name);
    if (typeof value === "string") setText(slot, value);
    setVisible(slot, Boolean(value));
  }
}

/**
 * Sets the text of the element `id`, and hides the element if the text is empty.
 * @param {string} id
 * @param {string} text
 */
export function setNotice(id, text) {
  setText(getElement(id), text);
  setVisible(getElement(id), text !== "");
}

/**
 * @param {HTMLElement} element
 * @param {boolean} isVisible
 */
export function setVisible(element, isVisible) {
  element.toggleAttribute("hidden", !isVisible);
}

/**
 * @param {HTMLElement} control
 * @param {boolean} isDisabled
 */
export function setDisabled(control, isDisabled) {
  control.toggleAttribute("disabled", isDisabled);
}

/**
 * Sets the `data-state` attribute that the style sheets select on.
 * @param {HTMLElement} element
 * @param {string} state
 */
export function setState(element, state) {
  if (element.dataset.state !== state) element.dataset.state = state;
}

/**
 * Replaces the options of `select` if they differ, and keeps its selection.
 * @param {HTMLSelectElement} select
 * @param {string[]} values
 * @param {string} defaultValue
 * @param {(value: string) => string} getLabel
 */
export function setOptions(select, values, defaultValue, getLabel = String) {
  if ([...select.options].map(({ value }) => value).join("\n") === values.join("\n")) return;
  const selection = [select.value, defaultValue].find((value) => values.includes(value));
  select.replaceChildren(
    ...values.map((value) => new Option(getLabel(value), value, false, value === selection)),
  );
}

/**
 * Returns a function that runs `render` soon, and at most once in `intervalMs`.
 * @param {() => void} render
 * @param {number} intervalMs
 */
export function throttleRender(render, intervalMs) {
  let isScheduled = false;
  let earliestMs = 0;
  return () => {
    if (isScheduled) return;
    isScheduled = true;
    scheduleTimeout(() => {
      isScheduled = false;
      earliestMs = getMonotonicTimeMs() + intervalMs;
      render();
    }, earliestMs - getMonotonicTimeMs());
  };
}

/**
 * Returns a function that calls `compute` only if an input has changed, and has its last result.
 * @template Result
 * @param {() => Result} compute
 * @param {() => unknown[]} listInputs compared by identity
 */
export function skipUnchanged(compute, listInputs) {
  /** @type {{inputs: unknown[], result: Result} | undefined} */
  let last;
  return () => {
    const inputs = listInputs();
    if (!last?.inputs.every((input, index) => input === inputs[index])) {
      last = { inputs, result: compute() };
    }
    return last.result;
  };
}
