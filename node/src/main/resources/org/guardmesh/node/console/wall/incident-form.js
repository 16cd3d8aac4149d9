import { OPENING_TYPE } from "../alerts/alert-log.js";
import { getLevel } from "../api/positions.js";
import { getElement, setOptions, setText } from "../ui/dom.js";
/** @import {Session} from "../ui/session.js" */

const NO_ZONE = "";

/**
 * Opens an incident that no guard has reported, at the middle of a zone's posts.
 * @param {Session} session
 */
export function bindIncidentForm({ roster, outbox }) {
  const form = getElement("incident-form", HTMLFormElement);
  const toggle = getElement("new-incident");
  const input = getElement("incident-title", HTMLInputElement);
  const select = getElement("incident-zone", HTMLSelectElement);
  toggle.onclick = () => setExpanded(form.hidden !== false);
  form.onsubmit = (event) => {
    event.preventDefault();
    outbox.submit({
      kind: "alert",
      type: OPENING_TYPE,
      text: input.value.trim(),
      subject: select.value,
      position: findCenter(select.value),
    });
    setExpanded(false);
  };

  /** @param {boolean} isExpanded */
  function setExpanded(isExpanded) {
    const zones = roster.listZones().filter(findCenter);
    setOptions(select, [NO_ZONE, ...zones], NO_ZONE, (zone) => zone || "Zone…");
    select.required = zones.length > 0;
    form.hidden = !isExpanded;
    input.value = select.value = "";
    setText(toggle, isExpanded ? "Cancel" : "New");
    if (isExpanded) input.focus();
  }

  /** @param {string} zone */
  function findCenter(zone) {
    const posts = roster.guards.filter((guard) => guard.zone === zone).map(({ post }) => post);
    if (posts.length === 0) return undefined;
    const [x_m, y_m] = /** @type {const} */ (["x_m", "y_m"]).map(
      (axis) => posts.reduce((sum, post) => sum + post[axis], 0) / posts.length,
    );
    return { x_m, y_m, level: getLevel(posts[0]), source: "post", age_ms: 0 };
  }
}
