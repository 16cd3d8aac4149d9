import { fillSlots, getSlot } from "../ui/dom.js";
import { describeTime } from "../ui/labels.js";
import { describeAlertLocation } from "../wall/alert-location.js";
import { OrderPhotos, SIGHTING_TYPE, drawPhoto } from "./order-photos.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */
/** @import {WallState} from "../wall/wall-state.js" */

/** Adds the photo and the sightings to the wall's row of an order, and sounds for each sighting. */
export class OrderRowPhotos {
  photos;
  #session;
  #state;

  /**
   * @param {Session} session
   * @param {WallState} state
   */
  constructor(session, state) {
    this.#session = session;
    this.#state = state;
    this.photos = new OrderPhotos(session);
    session.alarms.addAlarm({
      cueName: "notice",
      title: "Seen here",
      getItems: () =>
        state.openReports.filter(
          (alert) => alert.type === SIGHTING_TYPE && !session.log.findAcknowledgement(alert),
        ),
    });
  }

  /**
   * Returns the unresolved sightings for `order`, newest first.
   * @param {Entry} order
   */
  listSightings(order) {
    const ids = order.photo ? this.#session.log.getIds(order) : [];
    return this.#state.openReports
      .filter(({ type, subject }) => type === SIGHTING_TYPE && ids.includes(subject))
      .sort((a, b) => b.received_at_ms - a.received_at_ms);
  }

  /**
   * @param {HTMLElement} row
   * @param {Entry} order
   */
  updateRow(row, order) {
    const isOpen = !this.#session.log.findResolution(order);
    drawPhoto(getSlot(row, "photo"), isOpen ? this.photos.findBitmap(order) : undefined);
    fillSlots(row, {
      absence: isOpen ? this.photos.describeAbsence(order) : "",
      sighting: this.#describeSightings(order),
    });
  }

  /** @param {Entry} order */
  #describeSightings(order) {
    const [last, ...earlier] = this.listSightings(order);
    if (!last) return "";
    const position = this.#state.findPosition(last);
    const location = describeAlertLocation(this.#session.roster, last, position);
    const suffix = earlier.length > 0 ? ` (${earlier.length} earlier)` : "";
    return `Seen here: ${last.sender_name} ${location}, ${describeTime(last)}${suffix}`;
  }
}
