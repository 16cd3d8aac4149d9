import { isFixedCamera } from "../api/feeds.js";
import { getElement } from "../ui/dom.js";
import { FeedView } from "../ui/feed-view.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** The handheld's one feed. */
export class Viewer {
  /** @type {Entry | undefined} The order that opened the feed. */
  order;
  #session;
  #section = getElement("viewer");
  /** @type {FeedView | undefined} */
  #view;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    getElement("close-feed").onclick = () => this.close();
  }

  /**
   * @param {number} source
   * @param {Entry} [order]
   */
  open(source, order) {
    this.close();
    this.order = order;
    const name = isFixedCamera(source) ? order?.text : undefined;
    this.#view = new FeedView(this.#session, source, getElement("feed"), name);
    this.#section.hidden = false;
    this.#section.scrollIntoView({ block: "nearest" });
  }

  close() {
    this.order = undefined;
    this.#view?.close();
    this.#view = undefined;
    this.#section.hidden = true;
  }
}
