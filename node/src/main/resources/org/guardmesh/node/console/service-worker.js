// Serves the console's files from the cache that ui/offline.js fills, while the node does not answer.

const NODE_TIMEOUT_MS = 2000;

/** Once the page itself came from the cache, its other files do not each wait for the timeout. */
let isNodeDown = false;

/** @typedef {Event & {request: Request, respondWith(response: Promise<Response>): void}} FetchEvent */

addEventListener("fetch", (untypedEvent) => {
  const event = /** @type {FetchEvent} */ (untypedEvent);
  if (!new URL(event.request.url).pathname.startsWith("/api/v1/")) {
    event.respondWith(fetchFile(event.request));
  }
});

/** @param {Request} request */
async function fetchFile(request) {
  const cached = await caches.match(request, { ignoreSearch: true });
  if (!cached) return fetch(request);
  if (isNodeDown && request.mode !== "navigate") return cached;
  const signal = AbortSignal.timeout(NODE_TIMEOUT_MS);
  const response = await fetch(request.url, { signal })
    .then(async (head) => new Response(await head.blob(), head))
    .catch(() => cached);
  if (request.mode === "navigate") isNodeDown = response === cached;
  return response;
}
