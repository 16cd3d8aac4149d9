import { decodeBase64 } from "../evidence/base64.js";
import { getElement, getSlot, setNotice, setText } from "../ui/dom.js";
import { encodePhoto } from "./jpeg-encoder.js";
import { drawPhoto } from "./order-photos.js";
/** @import {Session} from "../ui/session.js" */

/** The order form's photo: a file, the selected report's photo, or a still of a tile. */
export class PhotoComposer {
  /** @type {{id?: string} | undefined} A new object for each choice, which ends the previous one. */
  #choice;
  #session;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    const input = getElement("order-photo-file", HTMLInputElement);
    getElement("toggle-order-photo").onclick = () =>
      this.#choice ? this.removePhoto() : input.click();
    input.onchange = () => {
      if (input.files?.[0]) this.#attachPhoto(input.files[0]);
      input.value = "";
    };
    getElement("forward-photo").onclick = () =>
      this.#attachCanvas(getSlot(getElement("photo"), "photo-image"), "the photo has not arrived");
    getElement("tiles").addEventListener("click", ({ target }) => {
      const tile = /** @type {Element} */ (target).closest("[data-slot=still]")?.closest("figure");
      if (!tile) return;
      const [video, still] = tile.querySelectorAll("canvas");
      const canvas = { live: video, still }[String(tile.dataset.state)];
      this.#attachCanvas(canvas, "the tile has no picture");
    });
  }

  /** The ID of the photo, once the node has it. */
  get photoId() {
    return this.#choice?.id;
  }

  /** Whether an order that was sent now would lack the chosen photo. */
  get isBusy() {
    return this.#choice !== undefined && !this.#choice.id;
  }

  /** @param {string} [cause] why the chosen photo cannot be attached */
  removePhoto(cause) {
    this.#choice = undefined;
    this.#render(undefined, cause ? `No photo attached: ${cause}` : "");
  }

  /**
   * @param {HTMLElement | undefined} canvas
   * @param {string} blankCause applies if `canvas` is missing or hidden
   */
  #attachCanvas(canvas, blankCause) {
    if (canvas instanceof HTMLCanvasElement && !canvas.hidden) this.#attachPhoto(canvas);
    else this.removePhoto(blankCause);
  }

  /** @param {File | HTMLCanvasElement} source */
  async #attachPhoto(source) {
    const choice = (this.#choice = { id: /** @type {string | undefined} */ (undefined) });
    this.#render(undefined, "Preparing the photo…");
    getElement("order-text").focus();
    try {
      const jpeg = await encodePhoto(source);
      const { photo } = await this.#session.connection.call("add_order_photo", { jpeg });
      const bitmap = await createImageBitmap(decodeBase64(jpeg));
      if (choice !== this.#choice) return;
      choice.id = photo;
      this.#render(bitmap, "");
    } catch (error) {
      if (choice === this.#choice) this.removePhoto(/** @type {Error} */ (error).message);
    }
  }

  /**
   * @param {ImageBitmap | undefined} bitmap
   * @param {string} notice
   */
  #render(bitmap, notice) {
    drawPhoto(getElement("order-photo"), bitmap);
    setText(getElement("toggle-order-photo"), this.#choice ? "Remove" : "Photo");
    setNotice("order-notice", notice);
    this.#session.requestRender();
  }
}
