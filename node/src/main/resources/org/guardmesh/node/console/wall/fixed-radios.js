import { isHeard } from "../api/contacts.js";
import { fillSlots, getElement, setNotice, setState } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
import { createMatcher, createSearchText } from "../ui/search.js";
import { FIXED_RADIO_LABELS } from "../api/roster.js";
import { describeContact } from "./guard-health.js";

/** @import {Contact, Device} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/**
 * Returns what is wrong with a repeater or wired radio, or an empty string.
 * @param {Device} radio
 * @param {Contact | undefined} contact
 */
export function describeRadioFault(radio, contact) {
  if (!contact || !isHeard(contact)) return describeContact(contact);
  return radio.role === "wired_radio" && !contact.on_lan ? "not on this LAN" : "";
}

/**
 * Lists, above the guards of the roll call, the fixed radios that have a fault or match the search.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createFixedRadioList({ roster, contacts, sync }) {
  const search = getElement("guard-search", HTMLInputElement);
  const getFault = (/** @type {Device} */ radio) =>
    describeRadioFault(radio, contacts.byId?.get(radio.id));
  /** @type {ListView<Device>} */
  const list = new ListView("fixed-radios", {
    getKey: ({ id }) => id,
    updateRow(row, radio) {
      setState(row, getFault(radio) ? "missing" : "present");
      fillSlots(row, {
        name: `${radio.name} · ${FIXED_RADIO_LABELS[radio.role]}`,
        contact: getFault(radio) || "in contact",
      });
    },
  });

  return () => {
    const matcher = createMatcher(search.value);
    const radios = contacts.byId && !sync.isOutOfSync ? roster.fixedRadios : [];
    const faulty = radios.filter(getFault);
    list.render(
      matcher
        ? radios.filter(({ name, role }) =>
            matcher(createSearchText(name, FIXED_RADIO_LABELS[role])),
          )
        : faulty,
    );
    const summary = `${radios.length - faulty.length} of ${radios.length} fixed radios working`;
    setNotice("fixed-radio-summary", radios.length > 0 ? summary : "");
    getElement("fixed-radio-summary").classList.toggle("warning", faulty.length > 0);
  };
}
