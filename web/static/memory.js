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

export function saveReadings(info, reading, turns) {
  try {
    localStorage.setItem(nameOf(info), JSON.stringify(reading));
    localStorage.setItem(`turns of ${nameOf(info)}`, JSON.stringify(turns));
    localStorage.setItem(`settings ${info.reach}`, JSON.stringify(info));
  } catch (error) {
    console.warn(error);
  }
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
