import { fillSlots, getElement, setDisabled, getSlot, setNotice, setState } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
/** @import {Patch} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** @type {Record<string, string>} */
const STATE_LABELS = {
  off: "Off",
  idle: "On",
  to_radio: "Sending to the radios",
  from_radio: "A radio is talking",
  refused: "A radio is talking, and is not heard",
  fault: "Not working",
  down: "The gateway is not running",
  unknown: "Unknown: the node is not running",
};
const FAULT_STATES = ["fault", "down", "unknown"];

/**
 * Lists and switches the radio patches of this screen's gateway. Without any, it shows nothing.
 * @param {Session} session
 * @returns {() => void} the render function
 */
export function createPatchPanel({ connection }) {
  const dialog = getElement("patch-dialog", HTMLDialogElement);
  /** @type {Patch[]} */
  let patches = [];
  /** @type {ListView<Patch>} */
  const list = new ListView("patches", {
    // A row that is replaced at a switch ignores a double click's second half.
    getKey: ({ name, enabled }) => `${enabled}/${name}`,
    updateRow: (row, { name, talkgroup, enabled, state, detail }) => {
      setState(row, state);
      fillSlots(row, {
        name: `${name} ↔ ${talkgroup}`,
        status: [STATE_LABELS[state] ?? state, detail].filter(Boolean).join(": "),
        switch: enabled ? "Switch off" : "Switch on",
      });
      setDisabled(getSlot(row, "switch"), state === "down" || state === "unknown");
    },
    actions: { switch: switchPatch },
  });
  getElement("toggle-patches").onclick = () => (dialog.open ? dialog.close() : dialog.show());
  getElement("close-patches").onclick = () => dialog.close();
  return () => {
    patches = connection.status
      ? (connection.status.patches ?? [])
      : patches.map((patch) => ({ ...patch, state: "unknown", detail: "" }));
    list.render(patches);
    const onCount = patches.filter(({ state }) => state !== "off").length;
    const faultCount = patches.filter(({ state }) => FAULT_STATES.includes(state)).length;
    const summary =
      faultCount > 0 ? `${faultCount}\u00a0failed` : `${onCount} of ${patches.length} on`;
    setNotice("toggle-patches", patches.length > 0 ? `Patches: ${summary}` : "");
    setState(getElement("toggle-patches"), faultCount > 0 ? "fault" : "ok");
  };

  /** @param {Patch} patch */
  async function switchPatch({ name, enabled }) {
    const failure = await connection.call("set_patch", { name, enabled: !enabled }).then(
      () => "",
      (error) => `Not switched: ${error.message}`,
    );
    setNotice("patch-error", failure);
    connection.refreshStatus();
  }
}
