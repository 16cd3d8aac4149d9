import { getElement, setNotice } from "./dom.js";

const PAGE_ROW_COUNT = 50;

/** Limits a long list to its first rows, with a button that counts the rest and shows more. */
export class RowLimit {
  #buttonId;
  #rowCount = PAGE_ROW_COUNT;

  /**
   * @param {string} buttonId
   * @param {() => void} render
   */
  constructor(buttonId, render) {
    this.#buttonId = buttonId;
    getElement(buttonId).onclick = () => {
      this.#rowCount += PAGE_ROW_COUNT;
      render();
    };
  }

  /**
   * @template Item
   * @param {Item[]} items
   */
  apply(items) {
    const hiddenCount = items.length - this.#rowCount;
    setNotice(
      this.#buttonId,
      hiddenCount > 0 ? `Show more (${hiddenCount.toLocaleString("en")})` : "",
    );
    return items.slice(0, this.#rowCount);
  }
}
