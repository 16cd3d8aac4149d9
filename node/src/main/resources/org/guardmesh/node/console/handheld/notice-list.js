import { StoredValue } from "../api/stored-value.js";
import { fillSlots } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
/** @import {Session} from "../ui/session.js" */

/** @typedef {{topic: string, id: string, title: string, text: string}} Notice */

/** Tells the guard what someone else has changed. A notice sounds once, and stays until OK. */
export class NoticeList {
  #stored = new StoredValue(sessionStorage, "notices", /** @type {Notice[]} */ ([]));
  /** @type {ListView<Notice>} */
  #list = new ListView("notices", {
    getKey: ({ id }) => id,
    updateRow: (row, { title, text }) => fillSlots(row, { title, text }),
    actions: { dismiss: ({ topic }) => this.removeNotice(topic) },
    revealsFirstRow: true,
    fitsFirstRow: true,
  });
  #session;

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    session.alarms.addAlarm({
      cueName: "notice",
      title: "Notice",
      getItems: () => this.#stored.value,
    });
  }

  /**
   * Shows a notice in place of the previous one of `topic`.
   * @param {string} topic
   * @param {string} title
   * @param {string} text
   */
  showNotice(topic, title, text) {
    this.removeNotice(topic);
    this.#stored.value = [{ topic, id: crypto.randomUUID(), title, text }, ...this.#stored.value];
  }

  /** @param {string} topic */
  removeNotice(topic) {
    this.#stored.value = this.#stored.value.filter((notice) => notice.topic !== topic);
    this.#session.requestRender();
  }

  render() {
    this.#list.render(this.#stored.value);
  }
}
