// Fetches the page again and swaps its live parts, so that scrolling, focus and typing are kept.

const EVERY_MS = 3000;
const STALE_MS = 15000;
let newsAt = Date.now();
let lastText = null;

async function refresh() {
  const answer = await fetch(location.href, { signal: AbortSignal.timeout(STALE_MS) });
  if (!answer.ok) return;
  const text = await answer.text();
  if (text === lastText) return;
  lastText = text;
  const page = new DOMParser().parseFromString(text, "text/html");
  const focused = document.activeElement.id;
  for (const part of document.querySelectorAll("[data-live]")) {
    const fresh = page.getElementById(part.id);
    if (!fresh || fresh.isEqualNode(part)) continue;
    part.replaceWith(fresh);
    newsAt = Date.now();
  }
  document.title = page.title;
  document.getElementById(focused)?.focus({ preventScroll: true });
}

setInterval(() => {
  const isFresh = Date.now() - newsAt < STALE_MS;
  document.getElementById("stale").hidden = isFresh;
  if (isFresh) return;
  document.title = "Out of date - Basin fleet";
  // Every count, figure and sentence in a live part is a claim about the present, so none may stay.
  for (const part of document.querySelectorAll("main [data-live]")) {
    const heading = part.querySelector("h1");
    part.replaceChildren(...(heading ? [heading] : []));
  }
  for (const badge of document.querySelectorAll(".badge")) {
    badge.dataset.is = badge.textContent = "unknown";
  }
}, 1000);

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  // A failure shows as the banner, once the last news is old.
  await refresh().catch(() => {});
}
