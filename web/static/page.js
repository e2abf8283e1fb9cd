// What both pages need: their settings, and a patient way to ask the server.
//
// Pages poll rather than hold a stream open, so that an ordinary cache can answer for the relay.

import { savePage } from "./memory.js";

const REQUEST_TIMEOUT_MS = 10_000;
const SETTINGS_EVERY_MS = 30_000;

export const $ = (selector) => document.querySelector(selector);

const settingsOf = (page) => JSON.parse(page.querySelector("#settings").textContent);

const byReach = (page) => [settingsOf(page)].flat().map((it) => [it.reach, JSON.stringify(it)]);

export const settings = settingsOf(document);

async function get(path) {
  const abort = new AbortController();
  setTimeout(() => abort.abort(), REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { signal: abort.signal });
  if (!response.ok) throw Object.assign(new Error(`${path} answered ${response.status}`), { status: response.status });
  return response;
}

export const getJson = async (path) => (await get(path)).json();

/** The key and the stages come with the page, so one that is left open loads itself anew when they change. */
export async function followSettings() {
  const page = new DOMParser().parseFromString(await (await get(location.pathname)).text(), "text/html");
  const shown = new Map(byReach(document));
  const hasChanged = ([reach, now]) => shown.has(reach) && shown.get(reach) !== now;
  if (byReach(page).some(hasChanged)) location.reload();
}

/** Runs a step for ever. A failed one needs no message: the reading ages, and its card says so. */
export async function repeat(gap_ms, step) {
  for (;;) {
    if (!document.hidden) await step().catch(console.warn);
    await new Promise((resume) => setTimeout(resume, gap_ms));
  }
}

/** Swaps the plain table for the live view. Until this is called the table stays. */
export function goLive() {
  $("#plain").hidden = true;
  document.querySelectorAll("#live, .live-only").forEach((part) => (part.hidden = false));
  savePage().catch(console.warn);
  setTimeout(repeat, SETTINGS_EVERY_MS, SETTINGS_EVERY_MS, followSettings);
}
