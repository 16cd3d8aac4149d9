import { getElement, setDisabled, setNotice, setText } from "../ui/dom.js";
import { encodeBase64 } from "./base64.js";
/** @import {Connection} from "../api/connection.js" */

/** The node's limit. */
const MAX_PHOTO_BYTES = 48_000;
const MAX_EDGE_PX = 1024;
const JPEG_QUALITY = 0.6;
const SHRINK_FACTOR = 0.85;

/** The report form's photo. The node stores it when it is chosen, so the report never waits for it. */
export class PhotoInput {
  /** @type {string | undefined} The subject of an alert that has the stored photo. */
  subject;
  /** @type {File | undefined} */
  #file;
  #connection;
  #form;

  /**
   * @param {Connection} connection
   * @param {HTMLFormElement} form
   */
  constructor(connection, form) {
    this.#connection = connection;
    this.#form = form;
    const input = getElement("photo-file", HTMLInputElement);
    getElement("toggle-photo").onclick = () =>
      this.#file ? this.#setFile(undefined) : input.click();
    input.onchange = () => {
      this.#setFile(input.files?.[0]);
      input.value = "";
    };
    form.addEventListener("reset", () => this.#setFile(undefined));
  }

  /** @param {File | undefined} file */
  async #setFile(file) {
    [this.#file, this.subject] = [file, undefined];
    this.#render(file ? "Saving the photo…" : "");
    if (!file) return;
    const { subject, failure } = await encodePhoto(file)
      .then((jpeg) => this.#connection.call("add_photo", { jpeg }))
      .catch((error) => ({ failure: error.message }));
    if (file !== this.#file) return;
    [this.#file, this.subject] = subject ? [file, subject] : [];
    this.#render(subject ? "Photo attached" : `No photo attached: ${failure}`);
  }

  /** @param {string} notice */
  #render(notice) {
    setNotice("photo-notice", notice);
    setText(getElement("toggle-photo"), this.#file ? "Remove photo" : "Add photo");
    for (const button of this.#form.querySelectorAll("button")) {
      setDisabled(button, button.type === "submit" && this.#file !== undefined && !this.subject);
    }
  }
}

/**
 * Returns an upright JPEG without metadata in base64, scaled down until the node accepts it.
 * @param {File} file
 */
async function encodePhoto(file) {
  const bitmap = await createImageBitmap(file);
  const { width, height } = bitmap;
  for (let scale = Math.min(1, MAX_EDGE_PX / Math.max(width, height)); ; scale *= SHRINK_FACTOR) {
    const canvas = new OffscreenCanvas(Math.ceil(width * scale), Math.ceil(height * scale));
    const context = /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext("2d"));
    context.imageSmoothingQuality = "high";
    context.drawImage(bitmap, 0, 0, canvas.width, canvas.height);
    const jpeg = await canvas.convertToBlob({ type: "image/jpeg", quality: JPEG_QUALITY });
    if (jpeg.size <= MAX_PHOTO_BYTES) {
      bitmap.close();
      return encodeBase64(jpeg);
    }
  }
}
