// The list of alerts: kept up to date, and with its times in this device's zone, as on the other pages.

import { keepFresh } from "./polling.js";
import { zonedClock } from "./words.js";

function local(_, date, time) {
  const when = new Date(`${date}T${time}Z`);
  return `${when.toLocaleDateString([], { dateStyle: "medium" })}, ${zonedClock(when)}`;
}

function localise(list) {
  for (const text of list.querySelectorAll("article p")) {
    text.textContent = text.textContent.replace(/(\d{4}-\d\d-\d\d) ([\d:]{8}) UTC/, local);
  }
}

localise(document.getElementById("alerts"));
keepFresh("/alerts.html", "#alerts", localise);
