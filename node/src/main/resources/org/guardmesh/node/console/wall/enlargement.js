// At most one tile or panel is enlarged. It covers the other tiles.
import { setText } from "../ui/dom.js";

/** @type {{element: HTMLElement, button: HTMLElement} | undefined} */
let enlarged;

/**
 * Makes `button` enlarge and shrink `element`.
 * @param {HTMLElement} element
 * @param {HTMLElement} button
 */
export function bindEnlargement(element, button) {
  button.onclick = () =>
    enlarged?.element === element ? shrinkEnlarged() : enlargeElement(element, button);
}

/**
 * @param {HTMLElement} element
 * @param {HTMLElement} button the one that shrinks it again
 */
export function enlargeElement(element, button) {
  shrinkEnlarged();
  enlarged = { element, button };
  element.classList.add("enlarged");
  element.parentElement?.classList.add("has-enlarged");
  setText(button, "Shrink");
}

export function shrinkEnlarged() {
  if (!enlarged) return;
  enlarged.element.classList.remove("enlarged");
  enlarged.element.parentElement?.classList.remove("has-enlarged");
  setText(enlarged.button, "Enlarge");
  enlarged = undefined;
}
