import { Emitter } from "../api/emitter.js";
import { ExpiringCanvas } from "./expiring-canvas.js";
/** @import {Connection} from "../api/connection.js" */
/** @import {Events} from "../api/types.d.ts" */

/**
 * Shows the previews of a source that a `FeedPlayer` watches, each until its deadline. `change` is
 * emitted when a still appears or disappears.
 * @extends {Emitter<{change: undefined}>}
 */
export class PreviewPlayer extends Emitter {
  #canvas;
  #removeListeners;
  /** @type {Events["preview"] | undefined} The one preview whose decoding is still of use. */
  #latestPreview;

  /**
   * @param {Connection} connection
   * @param {number} source
   * @param {HTMLCanvasElement} canvas
   */
  constructor(connection, source, canvas) {
    super();
    this.#canvas = new ExpiringCanvas(
      canvas,
      () => connection.clock,
      () => this.emit("change"),
    );
    this.#removeListeners = [
      connection.on("preview", (preview) => preview.source === source && this.#show(preview)),
      // Deadlines are on the old connection's clock.
      connection.on("close", () => this.#clear()),
    ];
  }

  /** Returns an upper bound on the age of the still, if there is one. */
  getAgeMs() {
    return this.#canvas.getAgeMs();
  }

  close() {
    this.#removeListeners.forEach((removeListener) => removeListener());
    this.#latestPreview = undefined;
    this.#canvas.clearPicture();
  }

  #clear() {
    this.#latestPreview = undefined;
    this.#canvas.clearPicture();
    this.emit("change");
  }

  /** @param {Events["preview"]} preview */
  async #show(preview) {
    this.#latestPreview = preview;
    // Without a decodable still, the tile keeps showing why it has no video.
    const bitmap = await createImageBitmap(new Blob([preview.payload.slice()])).catch(
      () => undefined,
    );
    if (preview !== this.#latestPreview) bitmap?.close();
    else if (bitmap && this.#canvas.showPicture(bitmap, preview)) this.emit("change");
  }
}
