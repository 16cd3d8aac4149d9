// The console's only access to time. Tests replace its source with `setClock`.

/**
 * @typedef {object} Clock
 * @property {() => number} getMonotonicTimeMs
 * @property {() => number} getLocalWallTimeMs
 * @property {typeof scheduleTimeout} scheduleTimeout
 * @property {typeof scheduleTimeout} scheduleThrottledTimeout
 */

/** @type {Map<number, () => void>} The callbacks of the timeouts that the worker runs. */
const callbacks = new Map();
/** @type {Worker | undefined} */
let worker;
let lastId = 0;

/** @type {Clock} */
let clock = {
  getMonotonicTimeMs: () => performance.now(),
  getLocalWallTimeMs: () => Date.now(),
  // A hidden tab's timers run once a second, and later once a minute. A worker's are not throttled.
  // The page's own timer runs too, because the worker's script loads slowly while the node is down.
  scheduleTimeout(callback, delayMs) {
    const id = ++lastId;
    callbacks.set(id, callback);
    worker ??= createWorker();
    worker.postMessage({ id, delayMs });
    setTimeout(() => runCallback(id), delayMs);
    return () => callbacks.delete(id);
  },
  scheduleThrottledTimeout(callback, delayMs) {
    const timer = setTimeout(callback, delayMs);
    return () => clearTimeout(timer);
  },
};

/** @param {Clock} replacement of the browser's clock */
export function setClock(replacement) {
  clock = replacement;
}

/** Returns the time since the page loaded, which may stop while the device is suspended. */
export function getMonotonicTimeMs() {
  return clock.getMonotonicTimeMs();
}

/** Returns the browser's Unix time, which can differ from the node's. */
export function getLocalWallTimeMs() {
  return clock.getLocalWallTimeMs();
}

/**
 * Runs `callback` after `delayMs`, also in a hidden tab.
 * @param {() => void} callback
 * @param {number} delayMs
 * @returns {() => void} a function that cancels the timeout
 */
export function scheduleTimeout(callback, delayMs) {
  return clock.scheduleTimeout(callback, delayMs);
}

/**
 * Like {@link scheduleTimeout}, but a hidden tab delays it. It is cheap enough for every frame.
 * @type {typeof scheduleTimeout}
 */
export function scheduleThrottledTimeout(callback, delayMs) {
  return clock.scheduleThrottledTimeout(callback, delayMs);
}

/**
 * Runs `callback` every `intervalMs`, also in a hidden tab.
 * @param {() => void} callback
 * @param {number} intervalMs
 * @returns {() => void} a function that cancels the interval
 */
export function scheduleInterval(callback, intervalMs) {
  let cancelTimeout = scheduleTimeout(onTimeout, intervalMs);
  return () => cancelTimeout();

  function onTimeout() {
    cancelTimeout = scheduleTimeout(onTimeout, intervalMs);
    callback();
  }
}

/**
 * @param {number} durationMs
 * @returns {Promise<void>}
 */
export function waitForMs(durationMs) {
  return new Promise((resolve) => scheduleTimeout(resolve, durationMs));
}

/** @param {number} timeoutMs after which the signal aborts */
export function createTimeoutSignal(timeoutMs) {
  const controller = new AbortController();
  scheduleTimeout(() => controller.abort(), timeoutMs);
  return controller.signal;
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
