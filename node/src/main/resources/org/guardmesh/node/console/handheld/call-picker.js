import { getElement, fillSlots, setNotice } from "../ui/dom.js";
import { ListView } from "../ui/list-view.js";
import { createMatcher, createSearchText } from "../ui/search.js";

/** @import {Device} from "../api/types.d.ts" */
/** @import {PrivateCall} from "../ui/private-call.js" */
/** @import {Session} from "../ui/session.js" */

const MAX_ROWS = 6;

/**
 * Finds a guard or a screen to call.
 * @param {Session} session
 * @param {PrivateCall} call
 * @returns {() => void} the render function
 */
export function createCallPicker({ roster, device, requestRender }, call) {
  const search = getElement("call-search", HTMLInputElement);
  /** @type {ListView<Device>} */
  const list = new ListView("callees", {
    getKey: ({ id }) => id,
    updateRow: (row, { name, zone }) => fillSlots(row, { name: `Call ${name} · ${zone}` }),
    actions: {
      call: (callee) => {
        search.value = "";
        call.startCall(callee);
      },
    },
  });
  search.oninput = requestRender;

  return () => {
    const matcher = createMatcher(search.value);
    const callees = matcher
      ? roster
          .listDevices()
          .filter(
            ({ id, role, observer, name, zone }) =>
              id !== device.id &&
              (role === "guard" || role === "screen") &&
              !observer &&
              matcher(createSearchText(name, zone)),
          )
      : [];
    list.render(callees.slice(0, MAX_ROWS));
    const moreLabel =
      callees.length > MAX_ROWS ? `${callees.length - MAX_ROWS} more: type more of the name` : "";
    setNotice("no-callees", matcher && callees.length === 0 ? "Nobody matches" : moreLabel);
  };
}
