import { isDisconnection } from "../../api/connection.js";
import { setNotice } from "../../ui/dom.js";
/** @import {Connection} from "../../api/connection.js" */
/** @import {MapDescription, Point} from "../../api/types.d.ts" */
/** @import {Context} from "./layers.js" */
/** @import {Viewport} from "./viewport.js" */

/** Dims a white drawing enough for the marks on it. */
const OPACITY = 0.35;

/** The image behind the map, if the node's configuration has one. */
export class FloorPlan {
  /** @type {Point[]} The bottom left and the top right corner, or none. */
  corners = [];
  /** @type {ImageBitmap | undefined} */
  #image;

  /** @param {Connection} connection */
  async load(connection) {
    try {
      /** @type {MapDescription} */
      const { floor_plan: plan } = await connection.call("get_map");
      this.#image = plan ? await fetchImage(connection) : undefined;
      this.corners = plan ? [plan.bottom_left, plan.top_right] : [];
      setNotice("map-notice", "");
    } catch (error) {
      if (!isDisconnection(error))
        setNotice("map-notice", `No floor plan: ${/** @type {Error} */ (error).message}`);
    }
  }

  /**
   * @param {Context} context
   * @param {Viewport} viewport
   */
  draw(context, viewport) {
    if (!this.#image) return;
    const [bottomLeft, topRight] = this.corners.map((corner) => viewport.project(corner));
    context.globalAlpha = OPACITY;
    context.drawImage(
      this.#image,
      bottomLeft.x,
      topRight.y,
      topRight.x - bottomLeft.x,
      bottomLeft.y - topRight.y,
    );
    context.globalAlpha = 1;
  }
}

/** @param {Connection} connection */
async function fetchImage(connection) {
  // On the WebSocket, megabytes of image would delay alerts and video.
  const { image, error } = await (await connection.fetchPath("/floor-plan")).json();
  if (error) throw new Error(error.message);
  return createImageBitmap(new Blob([Uint8Array.from(atob(image), (char) => char.charCodeAt(0))]));
}
