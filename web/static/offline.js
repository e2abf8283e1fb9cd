// A service worker: when the relay does not answer, it serves the copies that memory.js saved.
//
// It never touches a reading. Those go straight to the page, which checks them.

/** A phone with one bar neither answers nor fails. */
const PATIENCE_MS = 4000;

async function answer(request) {
  const copy = await caches.match(request, { ignoreSearch: true, ignoreVary: true });
  if (!copy) return fetch(request);
  if (request.mode !== "navigate") return copy; // An asset never changes.
  const fresh = fetch(request).then((response) => (response.status < 500 ? response : copy), () => copy);
  return Promise.race([fresh, new Promise((giveUp) => setTimeout(giveUp, PATIENCE_MS, copy))]);
}

addEventListener("install", () => skipWaiting());

addEventListener("fetch", (event) => {
  const isPageOrAsset = /^\/(reaches\/[^/]+|assets\/.+)?$/.test(new URL(event.request.url).pathname);
  if (isPageOrAsset) event.respondWith(answer(event.request));
});
