/** @import {Point} from "../../api/types.d.ts" */

const MARGIN_PX = 20;
const MIN_EXTENT_M = 20;
const MIN_ZOOM = 1 / 16;
const MAX_ZOOM = 64;

/** @typedef {{x: number, y: number}} Pixel */

/** Maps venue coordinates, with y upwards, to the CSS pixels of the map. */
export class Viewport {
  width = 0;
  height = 0;
  /** Changes whenever the mapping does. */
  revision = 0;

  #bounds = { left: 0, right: 0, bottom: 0, top: 0 };
  #zoom = 1;
  /** From the middle of the bounds to the middle of the view. */
  #offset = { x_m: 0, y_m: 0 };

  get pixelsPerMeter() {
    const { left, right, bottom, top } = this.#bounds;
    const fit = Math.min(
      Math.max(1, this.width - 2 * MARGIN_PX) / Math.max(MIN_EXTENT_M, right - left),
      Math.max(1, this.height - 2 * MARGIN_PX) / Math.max(MIN_EXTENT_M, top - bottom),
    );
    return fit * this.#zoom;
  }

  /** @returns {Point} */
  get center() {
    const { left, right, bottom, top } = this.#bounds;
    return {
      x_m: (left + right) / 2 + this.#offset.x_m,
      y_m: (bottom + top) / 2 + this.#offset.y_m,
    };
  }

  /** @param {{width: number, height: number}} size */
  setSize({ width, height }) {
    Object.assign(this, { width, height });
    this.revision++;
  }

  /** @param {Point[]} points what the view contains until the user zooms or pans */
  setContent(points) {
    if (points.length === 0) return;
    const [xs, ys] = [points.map(({ x_m }) => x_m), points.map(({ y_m }) => y_m)];
    this.#bounds = {
      left: Math.min(...xs),
      right: Math.max(...xs),
      bottom: Math.min(...ys),
      top: Math.max(...ys),
    };
    this.revision++;
  }

  resetView() {
    this.#zoom = 1;
    this.#offset = { x_m: 0, y_m: 0 };
    this.revision++;
  }

  /**
   * @param {number} factor
   * @param {Pixel} anchor the pixel that keeps its venue position
   */
  zoomBy(factor, anchor = { x: this.width / 2, y: this.height / 2 }) {
    const zoom = Math.min(MAX_ZOOM, Math.max(MIN_ZOOM, this.#zoom * factor));
    const growth = zoom / this.#zoom - 1;
    this.#zoom = zoom;
    this.panBy((this.width / 2 - anchor.x) * growth, (this.height / 2 - anchor.y) * growth);
  }

  /**
   * @param {number} rightPx
   * @param {number} downPx
   */
  panBy(rightPx, downPx) {
    this.#offset.x_m -= rightPx / this.pixelsPerMeter;
    this.#offset.y_m += downPx / this.pixelsPerMeter;
    this.revision++;
  }

  /**
   * @param {Point} point
   * @returns {Pixel} which may be outside the view
   */
  project({ x_m, y_m }) {
    const { center, pixelsPerMeter } = this;
    return {
      x: this.width / 2 + (x_m - center.x_m) * pixelsPerMeter,
      y: this.height / 2 - (y_m - center.y_m) * pixelsPerMeter,
    };
  }

  /** @param {Pixel} pixel */
  contains({ x, y }) {
    return x >= 0 && x <= this.width && y >= 0 && y <= this.height;
  }

  /**
   * Returns the longest of 1, 2 or 5 times a power of ten that fits in `maxLengthPx`.
   * @param {number} maxLengthPx
   */
  getScaleLengthM(maxLengthPx) {
    const maxLengthM = maxLengthPx / this.pixelsPerMeter;
    const power = 10 ** Math.floor(Math.log10(maxLengthM));
    return power * ([5, 2].find((multiple) => multiple * power <= maxLengthM) ?? 1);
  }
}
