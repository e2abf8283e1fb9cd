// Checks a Basin reading with Node.js alone. For a browser, see web/static/verify.js.
//
// curl -s http://RELAY/v1/reaches/r07/latest | node verify.mjs r07 r07.pem

import { createPublicKey, verify } from "node:crypto";
import { readFileSync } from "node:fs";
import { json } from "node:stream/consumers";

/** Whether the reach signed this reading. Pin the key: never take it from the same server. */
function isGenuine(reach, keyPem, { epoch, time_ms, level_mm, signature }) {
  if (![epoch, time_ms, level_mm].every(Number.isSafeInteger)) return false;
  if (typeof signature !== "string") return false;
  const text = `basin reading v1\nreach ${reach}\nepoch ${epoch}\ntime_ms ${time_ms}\nlevel_mm ${level_mm}\n`;
  return verify(null, Buffer.from(text), createPublicKey(keyPem), Buffer.from(signature, "base64"));
}

const [reach, keyFile] = process.argv.slice(2);
const outcome = await json(process.stdin);
if (!isGenuine(reach, readFileSync(keyFile), outcome)) {
  console.error(`not a reading that ${reach} signed`);
  process.exit(1);
}
// A genuine reading can still be an old one: act only on one that is fresh.
const age_s = Math.round((Date.now() - outcome.time_ms) / 1000);
// Only levels on one datum can be compared. The signature does not cover its name.
const above = outcome.datum ? ` above ${JSON.stringify(outcome.datum)}` : "";
console.log(`${reach} stood at ${outcome.level_mm} mm${above}, ${age_s} s ago`);
