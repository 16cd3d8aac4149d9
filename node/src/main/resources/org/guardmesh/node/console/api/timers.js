// A hidden tab's timers run once a second, and later once a minute. A worker's are not throttled.

/** @type {Map<number, () => void>} */
const callbacks = new Map();
/** @type {Worker | undefined} */
let worker;
let lastId = 0;

/**
 * Runs `callback` after `delayMs`, also in a hidden tab. The page's own timer runs too, because the
 * worker's script can take seconds to load while the node is down.
 * @param {() => void} callback
 * @param {number} delayMs
 * @returns {() => void} a function that cancels the timeout
 */
export function scheduleTimeout(callback, delayMs) {
  const id = ++lastId;
  callbacks.set(id, callback);
  worker ??= createWorker();
  worker.postMessage({ id, delayMs });
  setTimeout(() => runCallback(id), delayMs);
  return () => callbacks.delete(id);
}

/**
 * @param {() => void} callback
 * @param {number} intervalMs
 */
export function scheduleInterval(callback, intervalMs) {
  scheduleTimeout(() => {
    scheduleInterval(callback, intervalMs);
    callback();
  }, intervalMs);
}

/**
 * @param {number} durationMs
 * @returns {Promise<void>}
 */
export function waitForMs(durationMs) {
  return new Promise((resolve) => scheduleTimeout(resolve, durationMs));
}

function createWorker() {
  const created = new Worker(new URL("timer-worker.js", import.meta.url));
  created.onmessage = ({ data }) => runCallback(data);
  return created;
}

/** @param {number} id */
function runCallback(id) {
  const callback = callbacks.get(id);
  callbacks.delete(id);
  callback?.();
}
