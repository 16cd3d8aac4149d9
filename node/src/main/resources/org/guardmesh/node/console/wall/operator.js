import { StoredValue } from "../api/stored-value.js";
import { getElement } from "../ui/dom.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {Session} from "../ui/session.js" */

/** Remembers the operator's name across reloads. */
export function bindOperatorName() {
  const input = getElement("operator", HTMLInputElement);
  const stored = new StoredValue(localStorage, "operator-name", "");
  input.value = stored.value;
  input.oninput = () => (stored.value = input.value);
}

export function getOperatorName() {
  return getElement("operator", HTMLInputElement).value.trim();
}

/**
 * Acknowledges or resolves each of `entries` once, in the operator's name.
 * @param {Session} session
 * @param {"acknowledge" | "resolve"} kind
 * @param {Entry[]} entries
 */
export function submitResponses({ log, outbox }, kind, entries) {
  const text = getOperatorName();
  for (const entry of entries) {
    const response =
      kind === "resolve" ? log.findResolution(entry) : log.findAcknowledgement(entry);
    if (response || outbox.hasResponse(kind, entry)) continue;
    // The earliest response counts, so a queued one must not predate one that is already shown.
    log.getIds(entry).forEach((subject) => outbox.submit({ kind, subject, text, age_ms: 0 }));
  }
}
