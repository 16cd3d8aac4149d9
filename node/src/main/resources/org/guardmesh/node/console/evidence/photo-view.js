import { waitForMs } from "../api/clock.js";
import { fillSlots, getElement, getSlot, setVisible } from "../ui/dom.js";
import { decodeBase64 } from "./base64.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Entry} from "../api/types.d.ts" */

const RETRY_INTERVAL_MS = 3000;

/** @param {Entry} entry */
export function hasPhoto({ kind, subject }) {
  return kind === "alert" && /^photo:[\da-f]{32}$/i.test(subject);
}

/** Shows one alert's photo in `#photo`, and keeps asking for it until it arrives. */
export class PhotoView {
  #root = getElement("photo");
  #connection;
  /** @type {{alert: Entry} | undefined} A new object for each request, which ends the previous one. */
  #request;

  /** @param {Connection} connection */
  constructor(connection) {
    this.#connection = connection;
  }

  /**
   * Resolves once the photo is drawn, or another has replaced it.
   * @param {Entry | undefined} alert hides the view unless it has a photo
   */
  async showPhoto(alert) {
    if (alert?.id === this.#request?.alert.id) return;
    this.#request = alert && hasPhoto(alert) ? { alert } : undefined;
    setVisible(this.#root, this.#request !== undefined);
    if (this.#request) await this.#loadPhoto(this.#request);
  }

  /** @param {{alert: Entry}} request */
  async #loadPhoto(request) {
    const { subject, sender, sender_name } = request.alert;
    fillSlots(this.#root, { "photo-image": false, "photo-caption": "Fetching the photo…" });
    while (request === this.#request) {
      const { jpeg } = await this.#connection
        .call("get_photo", { subject, sender })
        .catch(() => ({}));
      const bitmap = jpeg && (await createImageBitmap(decodeBase64(jpeg)).catch(() => undefined));
      if (request !== this.#request) return;
      if (jpeg) return this.#drawPhoto(bitmap, sender_name);
      fillSlots(this.#root, { "photo-caption": "The photo has not arrived yet. Still trying…" });
      await waitForMs(RETRY_INTERVAL_MS);
    }
  }

  /**
   * @param {ImageBitmap | undefined} bitmap
   * @param {string} senderName
   */
  #drawPhoto(bitmap, senderName) {
    const canvas = /** @type {HTMLCanvasElement} */ (getSlot(this.#root, "photo-image"));
    if (bitmap) {
      [canvas.width, canvas.height] = [bitmap.width, bitmap.height];
      canvas.getContext("bitmaprenderer")?.transferFromImageBitmap(bitmap);
    }
    fillSlots(this.#root, {
      "photo-image": bitmap !== undefined,
      "photo-caption": bitmap ? `Photo by ${senderName}` : "The photo is not a valid image.",
    });
  }
}
