// A patient way to ask the server.
//
// Pages poll rather than hold a stream open, so that an ordinary cache can answer for the relay.

import { savePage, saveParts } from "./memory.js";

const REQUEST_TIMEOUT_MS = 10_000;
const PARTS_EVERY_MS = 5000;
const SILENT_AFTER_MS = 20_000;

export async function get(path) {
  const abort = new AbortController();
  setTimeout(() => abort.abort(), REQUEST_TIMEOUT_MS);
  // The browser's own cache could only give the last poll's answer again.
  const response = await fetch(path, { signal: abort.signal, cache: "no-cache" });
  if (!response.ok) throw Object.assign(new Error(`${path} answered ${response.status}`), { status: response.status });
  return response;
}

export const getJson = async (path) => (await get(path)).json();

export const getPage = async (path) => new DOMParser().parseFromString(await (await get(path)).text(), "text/html");

/** Runs a step for ever. A failed one needs no message: the reading ages, and its card says so. */
export async function repeat(gap_ms, step) {
  for (;;) {
    if (!document.hidden) await step().catch(console.warn);
    await new Promise((resume) => setTimeout(resume, gap_ms));
  }
}

/** Keeps replacing this page's parts by those at the path, in its saved copy too, and shows #silent while that fails. */
export function keepFresh(path, selector, prepare = () => {}) {
  let [heard_ms, hasHeard] = [Date.now(), false];
  const tell = () => (document.getElementById("silent").hidden = Date.now() - heard_ms < SILENT_AFTER_MS);
  setInterval(tell, 1000);
  let saving = savePage().catch(console.warn);
  repeat(PARTS_EVERY_MS, async () => {
    // A saved copy may be of any age.
    const page = await getPage(path).finally(() => hasHeard || (heard_ms = -Infinity));
    const parts = [...page.querySelectorAll(selector)];
    const copies = parts.map((part) => part.cloneNode(true));
    saving = saving.then(() => saveParts(copies)).catch(console.warn);
    for (const fresh of parts) {
      prepare(fresh);
      const shown = document.getElementById(fresh.id);
      // A link that is replaced loses the keyboard's focus.
      if (!shown.isEqualNode(fresh)) shown.replaceWith(fresh);
      [heard_ms, hasHeard] = [Date.now(), true];
    }
  });
}
