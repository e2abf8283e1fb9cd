// Fetches the page again and swaps its live parts, so that scrolling, focus and typing are kept.

const EVERY_MS = 3000;
const STALE_MS = 15000;
let newsAt = Date.now();

async function refresh() {
  const answer = await fetch(location.href, { signal: AbortSignal.timeout(STALE_MS) });
  if (!answer.ok) return;
  const page = new DOMParser().parseFromString(await answer.text(), "text/html");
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
  document.getElementById("stale").hidden = Date.now() - newsAt < STALE_MS;
}, 1000);

for (;;) {
  await new Promise((resolve) => setTimeout(resolve, EVERY_MS));
  // A failure shows as the banner, once the last news is old.
  await refresh().catch(() => {});
}
