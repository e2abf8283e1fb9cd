// A large basin's first page: the most severe warnings, and a search of all the reaches.

import { keepFresh } from "./polling.js";

const part = (id) => document.getElementById(id);

/** People type names without their accents. */
const plain = (text) => text.normalize("NFD").replace(/\p{M}/gu, "").toLowerCase().trim();

function search({ target }) {
  const wanted = plain(target.value);
  for (const area of document.querySelectorAll(".area")) {
    const isRiver = plain(area.dataset.river).includes(wanted);
    const reaches = [...area.querySelectorAll("li")];
    for (const reach of reaches) reach.hidden = !isRiver && !plain(reach.textContent).includes(wanted);
    area.hidden = reaches.every((reach) => reach.hidden);
  }
  part("no-match").hidden = Boolean(document.querySelector(".area:not([hidden])"));
}

part("search").hidden = false;
part("search").addEventListener("input", search);
keepFresh("/summary.html", "body > *");
