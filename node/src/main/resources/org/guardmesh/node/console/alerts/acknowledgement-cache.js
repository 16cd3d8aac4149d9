import { StoredValue } from "../api/stored-value.js";
/** @import {Entry} from "../api/types.d.ts" */
/** @import {AlertLog} from "./alert-log.js" */

/**
 * Keeps the acknowledgements of open emergencies across a reload. The node sends an emergency ahead
 * of the backlog that has its acknowledgement, so it would sound as unanswered. Call this before
 * anything else listens to `log`.
 * @param {AlertLog} log
 * @param {Storage} storage
 */
export function cacheAcknowledgements(log, storage) {
  /** @type {StoredValue<Record<string, Entry>>} */
  const stored = new StoredValue(storage, "acknowledgements", {});
  log.on("change", () => {
    const cached = log.isCurrent ? {} : { ...stored.value };
    for (const alert of log.getOpenEmergencies()) {
      // Another venue can repeat an ID.
      const key = `${alert.id}/${alert.created_at_ms}`;
      if (stored.value[key]) log.restoreResponse(stored.value[key]);
      const acknowledgement = log.findAcknowledgement(alert);
      if (acknowledgement) cached[key] = acknowledgement;
    }
    if (Object.keys(cached).join() !== Object.keys(stored.value).join()) stored.value = cached;
  });
}
