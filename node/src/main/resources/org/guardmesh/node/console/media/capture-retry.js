import { waitForMs } from "../api/clock.js";

const RETRY_DELAY_MS = 1000;

/**
 * Waits until a failed device is worth another attempt. After the user has dismissed the browser's
 * prompt, that is when they have answered it elsewhere: repeated prompts would block the device.
 * @param {"camera" | "microphone"} name
 * @param {Error} failure
 * @param {AbortSignal} signal ends the wait early
 */
export async function waitForRetry(name, failure, signal) {
  do {
    await waitForMs(RETRY_DELAY_MS);
  } while (
    !signal.aborted &&
    failure.name === "NotAllowedError" &&
    (await navigator.permissions.query({ name })).state === "prompt"
  );
}
