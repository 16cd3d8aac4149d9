import { scheduleInterval } from "../api/clock.js";
/** @import {Connection} from "../api/connection.js" */

const REPORT_INTERVAL_MS = 60_000;

/**
 * Tells the node the battery level, which it includes in roll call.
 * @param {Connection} connection
 */
export async function reportBattery(connection) {
  const { getBattery } = /** @type {{getBattery?: () => Promise<{level: number}>}} */ (navigator);
  const battery = await getBattery?.call(navigator);
  if (!battery) return;
  const sendLevel = () =>
    connection.send("set_battery", { percent: Math.round(100 * battery.level) });
  connection.on("open", sendLevel);
  scheduleInterval(sendLevel, REPORT_INTERVAL_MS);
  sendLevel();
}
