import assert from "node:assert/strict";
import { test } from "node:test";
import { describeRadioFault } from "#console/wall/fixed-radios.js";

/** @import {Contact, Device} from "#console/api/types.d.ts" */

test("a repeater needs contact, but no page and no LAN", () => {
  const repeater = /** @type {Device} */ ({ role: "repeater" });
  const contact = /** @type {Contact} */ ({
    in_contact: true,
    silence_ms: 0,
    page_open: false,
    on_lan: false,
  });

  assert.equal(describeRadioFault(repeater, contact), "");
  assert.equal(describeRadioFault(repeater, undefined), "not heard from");
  assert.match(
    describeRadioFault(repeater, { ...contact, in_contact: false, silence_ms: 30_000 }),
    /^out of contact/,
  );
});
