// What this device keeps between visits, so that a reload without a signal still shows the warning.
//
// A browser may refuse any of it. The page then works as before, for as long as it stays open.

const ASSETS = new URL(".", import.meta.url).pathname;

const nameOf = ({ reach, public_key }) => `latest ${reach} ${public_key}`;

function saved(name) {
  try {
    return JSON.parse(localStorage.getItem(name));
  } catch {
    return null;
  }
}

/** The reading that was last saved. It is no more to be believed than a server's. */
export const savedReading = (info) => saved(nameOf(info));

/** The readings that last changed the stage. They too must be checked again. */
export const savedTurns = (info) => saved(`turns of ${nameOf(info)}`);

/** The key and the stages with which the reach's last reading was saved. */
export const savedSettings = (reach) => saved(`settings ${reach}`);

/** The relay's last word for the stage that the gauges' reports prove. */
export const savedBracketed = (info) => saved(`bracketed ${nameOf(info)}`);

export function saveReadings(info, reading, turns, bracketed) {
  try {
    localStorage.setItem(nameOf(info), JSON.stringify(reading));
    localStorage.setItem(`turns of ${nameOf(info)}`, JSON.stringify(turns));
    localStorage.setItem(`bracketed ${nameOf(info)}`, JSON.stringify(bracketed));
    localStorage.setItem(`settings ${info.reach}`, JSON.stringify(info));
  } catch (error) {
    console.warn(error);
  }
}

/** Puts these fresh parts into the saved copy of this page. */
export async function saveParts(parts) {
  const copy = navigator.serviceWorker && (await caches.match(location.pathname, { ignoreVary: true }));
  if (!copy) return;
  const page = new DOMParser().parseFromString(await copy.text(), "text/html");
  for (const part of parts) page.getElementById(part.id)?.replaceWith(part);
  const headers = { "content-type": "text/html; charset=utf-8", "content-security-policy": "default-src 'self'" };
  const text = `<!doctype html>${page.documentElement.outerHTML}`;
  await (await caches.open(ASSETS)).put(location.pathname, new Response(text, { headers }));
}

/** Saves this page and its files for offline.js to serve. Browsers allow that only over https. */
export async function savePage() {
  if (!navigator.serviceWorker) return;
  // Stylesheets and scripts may still be loading before this.
  if (document.readyState !== "complete") await new Promise((go) => addEventListener("load", go));
  const loaded = performance.getEntriesByType("resource").map(({ name }) => new URL(name).pathname);
  const files = new Set(loaded.filter((path) => path.startsWith(ASSETS)));
  await (await caches.open(ASSETS)).addAll([location.pathname, ...files]);
  const older = (await caches.keys()).filter((name) => name.startsWith("/assets/") && name !== ASSETS);
  await Promise.all(older.map((name) => caches.delete(name)));
  await navigator.serviceWorker.register(`${ASSETS}offline.js`, { scope: "/" });
}
