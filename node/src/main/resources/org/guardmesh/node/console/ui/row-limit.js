import { getElement, setNotice } from "./dom.js";

const PAGE_ROW_COUNT = 50;

/** Limits a long list to its first rows, with a button that counts the rest and shows more. */
export class RowLimit {
  #buttonId;
  rowCount;

  /**
   * @param {string} buttonId
   * @param {() => void} render
   * @param {number} [rowCount] before the first click
   */
  constructor(buttonId, render, rowCount = PAGE_ROW_COUNT) {
    this.rowCount = rowCount;
    this.#buttonId = buttonId;
    getElement(buttonId).onclick = () => {
      this.rowCount += PAGE_ROW_COUNT;
      render();
    };
  }

  /**
   * @template Item
   * @param {Item[]} items
   */
  apply(items) {
    const hiddenCount = items.length - this.rowCount;
    setNotice(
      this.#buttonId,
      hiddenCount > 0 ? `Show more (${hiddenCount.toLocaleString("en")})` : "",
    );
    return items.slice(0, this.rowCount);
  }
}
