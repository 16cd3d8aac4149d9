import { formatShowType } from "../api/feeds.js";
import { EVERYONE } from "../api/roster.js";
import { getElement, setOptions, setText } from "../ui/dom.js";
import { describeSource } from "../ui/feed-view.js";
import { bindHold } from "../ui/hold-button.js";
import { describeAudience } from "../ui/labels.js";
/** @import {Session} from "../ui/session.js" */

const NO_ZONE = "";

/**
 * Makes each tile's "Show to zone" send an order that opens its feed for a zone's guards.
 * @param {Session} session
 */
export function bindShowDialog(session) {
  const { roster, outbox } = session;
  const dialog = getElement("show-dialog", HTMLDialogElement);
  const zone = getElement("show-zone", HTMLSelectElement);
  let source = 0;
  getElement("tiles").addEventListener("click", ({ target }) => {
    const tile = /** @type {Element} */ (target).closest("[data-slot=show]")?.closest("figure");
    if (!tile) return;
    source = Number(tile.dataset.source);
    setText(getElement("show-title"), `Show ${describeSource(session, source)}`);
    setOptions(zone, [NO_ZONE, ...roster.listZones(), EVERYONE], NO_ZONE, (subject) =>
      subject === NO_ZONE ? "Show to…" : describeAudience(roster, { subject }),
    );
    zone.value = NO_ZONE;
    dialog.show();
  });
  getElement("close-show").onclick = () => dialog.close();
  bindHold(getElement("send-show"), () => {
    if (zone.value === NO_ZONE) return zone.focus();
    outbox.submit({
      kind: "order",
      emergency: true,
      type: formatShowType(source),
      subject: zone.value,
      text: `Watch ${describeSource(session, source)}`,
    });
    dialog.close();
  });
}
