import { waitForMs } from "../api/clock.js";
import { decodeBase64 } from "../evidence/base64.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** The `type` of the alert by which a guard reports the subject of an order's photo. */
export const SIGHTING_TYPE = "seen_here";

const READ_TIMEOUT_MS = 10_000;
const RETRY_INTERVAL_MS = 1000;

/** @typedef {{bitmap?: ImageBitmap, isBroken?: boolean}} Download */

/** The decoded photos of the open orders. They exist only in memory, and only until the order ends. */
export class OrderPhotos {
  #session;
  /** @type {Map<string, Download>} By photo ID. */
  #downloads = new Map();

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
  }

  /**
   * Fetches the photos of `orders`, and discards every other.
   * @param {Entry[]} orders
   */
  retainPhotos(orders) {
    const { roster, device } = this.#session;
    const isSuspended = roster.findDevice(device.id)?.suspended;
    const ids = new Set(isSuspended ? [] : orders.flatMap(({ photo }) => photo ?? []));
    for (const [id, { bitmap }] of this.#downloads) {
      if (ids.has(id)) continue;
      bitmap?.close();
      this.#downloads.delete(id);
    }
    for (const id of ids) if (!this.#downloads.has(id)) this.#fetchPhoto(id);
  }

  /** @param {Entry} order */
  findBitmap({ photo }) {
    return this.#downloads.get(photo ?? "")?.bitmap;
  }

  /**
   * Returns why the photo of the open `order` is not shown, or "" if it is or the order has none.
   * @param {Entry} order
   */
  describeAbsence({ photo }) {
    const download = this.#downloads.get(photo ?? "");
    if (!photo || download?.bitmap) return "";
    return download?.isBroken ? "The photo is damaged" : "The photo has not arrived yet";
  }

  /** @param {string} photo */
  async #fetchPhoto(photo) {
    /** @type {Download} */
    const download = {};
    this.#downloads.set(photo, download);
    while (this.#downloads.get(photo) === download) {
      const reply = await this.#session.connection
        .call("get_order_photo", { photo, timeout_ms: READ_TIMEOUT_MS })
        .catch(() => waitForMs(RETRY_INTERVAL_MS));
      if (!reply?.jpeg) continue;
      download.bitmap = await createImageBitmap(decodeBase64(reply.jpeg)).catch(() => undefined);
      download.isBroken = !download.bitmap;
      return this.#session.requestRender();
    }
  }
}

/** @type {WeakMap<HTMLElement, ImageBitmap | undefined>} */
const drawnBitmaps = new WeakMap();

/**
 * Shows `bitmap` in the canvas inside `container`. Without one, it clears and hides it.
 * @param {HTMLElement} container
 * @param {ImageBitmap | undefined} bitmap
 */
export function drawPhoto(container, bitmap) {
  container.hidden = !bitmap;
  if (drawnBitmaps.get(container) === bitmap) return;
  drawnBitmaps.set(container, bitmap);
  const canvas = /** @type {HTMLCanvasElement} */ (container.querySelector("canvas"));
  [canvas.width, canvas.height] = [bitmap?.width ?? 0, bitmap?.height ?? 0];
  if (bitmap) canvas.getContext("2d")?.drawImage(bitmap, 0, 0);
}
