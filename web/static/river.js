// The basin as a river from source to mouth, which is wider where the water is higher.

import { isOnDatum } from "./course.js";
import { setText } from "./gauge.js";
import { direction, marks, reportedWay } from "./words.js";

const STATE_MARKS = { waiting: "…", verified: "✓", stale: "old", forged: "✕" };
/** Widths, in per cent. The style sheet draws the banks, which stand for the first flood stage. */
const [NARROWEST, LOW_WATER, BANKS, HIGHEST_STAGE] = [8, 18, 44, 90];
const DEFAULT_DEPTH_MM = 1000;

/** A newer bracket moves the level as far as it proves, but not below a warning that checked readings hold. */
function levelOf({ info, latest, bracket, course }) {
  const signed_mm = latest && isOnDatum(info, latest) ? latest.level_mm : undefined;
  if (!bracket) return signed_mm;
  const [low_mm, high_mm] = bracket.range_mm;
  const level_mm = Math.max(low_mm, Math.min(high_mm, signed_mm ?? low_mm));
  return Math.max(level_mm, Math.min(signed_mm ?? -Infinity, course.stage?.level_mm ?? -Infinity));
}

/** Reaches differ in datum and depth, so each is measured by its own usual range and stages. */
function width(gauge) {
  const { stages, usual_mm } = gauge.info;
  const level_mm = levelOf(gauge);
  const banks_mm = stages[0]?.level_mm;
  if (level_mm === undefined || banks_mm === undefined) return LOW_WATER;
  const flood_mm = stages.at(-1).level_mm - banks_mm || DEFAULT_DEPTH_MM;
  const over_mm = level_mm - banks_mm;
  if (over_mm >= 0) return Math.min(100, BANKS + ((HIGHEST_STAGE - BANKS) * over_mm) / flood_mm);
  const depth_mm = usual_mm?.[0] < banks_mm ? banks_mm - usual_mm[0] : flood_mm;
  return Math.max(NARROWEST, BANKS + ((BANKS - LOW_WATER) * over_mm) / depth_mm);
}

/** `gauges` maps a reach to its gauge, and lacks those that have no key yet. */
export function drawRivers(gauges) {
  for (const river of document.querySelectorAll(".river ol")) {
    const rows = [...river.querySelectorAll("a")].map((row) => [row, gauges.get(row.dataset.reach)]);
    const widths = rows.map(([, gauge]) => (gauge ? width(gauge) : LOW_WATER));
    rows.forEach(([row, gauge], i) => {
      const meeting = (other) => `${(widths[i] + (widths[other] ?? widths[i])) / 4}%`;
      for (const [name, other] of [["up", i - 1], ["here", i], ["down", i + 1]]) {
        row.style.setProperty(`--${name}`, meeting(other));
      }
      if (!gauge) return;
      const { state, stage } = gauge;
      Object.assign(row.dataset, { state, severity: stage?.severity ?? "" });
      setText(row.querySelector(".mark"), stage ? marks(stage) : STATE_MARKS[state]);
      setText(row.querySelector(".way"), gauge.texts().trend ? direction(gauge) : reportedWay(gauge));
    });
  }
}
