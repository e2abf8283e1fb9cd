// What both pages need: their settings, and a patient way to ask the server.
//
// Pages poll rather than hold a stream open, so that an ordinary cache can answer for the relay.

import { savePage } from "./memory.js";

const REQUEST_TIMEOUT_MS = 10_000;

export const $ = (selector) => document.querySelector(selector);

export const settings = JSON.parse($("#settings").textContent);

export async function getJson(path) {
  const abort = new AbortController();
  setTimeout(() => abort.abort(), REQUEST_TIMEOUT_MS);
  const response = await fetch(path, { signal: abort.signal });
  if (!response.ok) throw Object.assign(new Error(`${path} answered ${response.status}`), { status: response.status });
  return response.json();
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
}
