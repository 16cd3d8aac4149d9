/** Files that a page needs later, or that lead to it, and that its own load did not fetch. */
const UNFETCHED_FILES = [
  "./",
  "index.js",
  "api/timer-worker.js",
  "media/decoder-worker.js",
  "media/codec-string.js",
  "media/picture-budget.js",
];

/** Caches the page's files, so that a reload while the node is down still shows the page. */
export async function cachePageFiles() {
  const fetchedFiles = performance.getEntriesByType("resource").map(({ name }) => name);
  const paths = [location.href, ...UNFETCHED_FILES, ...fetchedFiles]
    .map((url) => new URL(url, location.href).pathname)
    .filter((path) => !path.startsWith("/api/v1/"));
  await navigator.serviceWorker.register("service-worker.js");
  await (await caches.open("console")).addAll(new Set(paths));
}
