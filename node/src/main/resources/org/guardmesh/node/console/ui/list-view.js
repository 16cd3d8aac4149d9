import { cloneTemplate, getElement } from "./dom.js";
import { bindHold } from "./hold-button.js";

/**
 * A list whose rows persist between renders, so that an update does not cancel a tap in progress
 * or move the keyboard focus. A row belongs to one key, so its controls never act on another item.
 * @template Item
 */
export class ListView {
  #container;
  #templateId;
  #options;
  /** @type {Map<unknown, HTMLElement>} */
  #rows = new Map();
  /** @type {Map<unknown, Item>} */
  #items = new Map();

  /**
   * @param {string} name the ID of the container; the row template has the ID `name-row`
   * @param {object} options
   * @param {(item: Item) => unknown} options.getKey
   * @param {(row: HTMLElement, item: Item) => void} options.updateRow
   * @param {Record<string, (item: Item) => void>} [options.actions] handlers by `data-action`; a
   *   control with the class `hold` must be held, and any other is clicked
   * @param {string} [options.templateId] for a list that shares another's row template
   * @param {boolean} [options.revealsFirstRow] whether a new first row scrolls the list to its top
   * @param {boolean} [options.fitsFirstRow] whether the list never shrinks below its first row
   */
  constructor(name, options) {
    this.#container = getElement(name);
    this.#templateId = options.templateId ?? `${name}-row`;
    this.#options = options;
  }

  /** @param {Item[]} items */
  render(items) {
    this.#items = new Map(items.map((item) => [this.#options.getKey(item), item]));
    for (const [key, row] of this.#rows) {
      if (this.#items.has(key)) continue;
      row.remove();
      this.#rows.delete(key);
    }
    const [firstKey] = this.#items.keys();
    if (this.#options.revealsFirstRow && items.length > 0 && !this.#rows.has(firstKey)) {
      this.#container.scrollTop = 0;
    }
    let nextRow = this.#container.firstElementChild;
    for (const [key, item] of this.#items) {
      const row = this.#rows.get(key) ?? this.#createRow(key);
      this.#options.updateRow(row, item);
      if (row === nextRow) nextRow = row.nextElementSibling;
      else this.#container.insertBefore(row, nextRow);
    }
    if (this.#options.fitsFirstRow) {
      this.#container.style.minHeight = `${this.#rows.get(firstKey)?.offsetHeight ?? 0}px`;
    }
  }

  /** @param {unknown} key */
  #createRow(key) {
    const row = cloneTemplate(this.#templateId);
    this.#rows.set(key, row);
    for (const control of row.querySelectorAll("button")) {
      const action = this.#options.actions?.[String(control.dataset.action)];
      const runAction = () => {
        const item = this.#items.get(key);
        if (item !== undefined) action?.(item);
      };
      if (control.classList.contains("hold")) bindHold(control, runAction);
      else control.addEventListener("click", runAction);
    }
    return row;
  }
}
