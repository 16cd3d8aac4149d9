import assert from "node:assert/strict";
import { beforeEach, test } from "node:test";
import { Roster } from "#console/api/roster.js";
import { TalkgroupChoice } from "#console/ui/talkgroup-choice.js";
import { createStorage, GUARD } from "./fixtures.js";

/** @type {Roster} */
let roster;

beforeEach(() => {
  Object.assign(globalThis, { sessionStorage: createStorage() });
  roster = new Roster();
});

/** @param {{zone: string, privateName?: string, staffId?: string}} state */
function updateRoster({ zone, privateName, staffId = "" }) {
  /** @type {any} */
  const result = {
    devices: [{ id: GUARD, role: "guard", zone, staff_id: staffId, post: {} }],
    talkgroups: ["north", "medics"].map((name) => ({
      name,
      may_listen: true,
      private: name === privateName,
    })),
  };
  roster.update(result);
}

function loadPage() {
  return new TalkgroupChoice(/** @type {any} */ ({ roster, device: { id: GUARD } }));
}

test("refuses a chosen talkgroup that became private and then public", () => {
  updateRoster({ zone: "north" });
  const choice = loadPage();
  choice.selectTalkgroup("medics");

  updateRoster({ zone: "north", privateName: "medics" });
  assert.equal(choice.findRefusal("medics"), undefined);
  updateRoster({ zone: "north" });

  assert.equal(choice.findRefusal("medics"), "talkgroup_public");
});

test("stays on a zone that becomes private, until another person signs in", () => {
  updateRoster({ zone: "medics", staffId: "1" });
  const choice = loadPage();

  updateRoster({ zone: "north", privateName: "medics", staffId: "1" });
  assert.equal(choice.talkgroup, "medics");

  updateRoster({ zone: "north", privateName: "medics", staffId: "2" });
  assert.equal(choice.talkgroup, "north");
});

test("stays on a zone that became private during a reload", () => {
  updateRoster({ zone: "medics" });
  loadPage();
  roster = new Roster();

  updateRoster({ zone: "north", privateName: "medics" });

  assert.equal(loadPage().talkgroup, "medics");
});

test("follows a move, also if the former zone becomes private later", () => {
  updateRoster({ zone: "medics" });
  const choice = loadPage();

  updateRoster({ zone: "north" });
  updateRoster({ zone: "north", privateName: "medics" });

  assert.equal(choice.talkgroup, "north");
});
