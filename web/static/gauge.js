// One reach's current reading: what may be believed about it, and the card that shows it.
//
// A flood warning comes from the newest checked reading, however old. Only a newer one lifts it:
// not silence, a forgery, a replay or a reload.

import { savedReading, saveReading } from "./memory.js";
import { verifierFor } from "./verify.js";
import { duration, marks, metres, stageAt, trend } from "./words.js";

export class Gauge {
  /** The newest reading that passed the check; an older one never replaces it. */
  latest = null;
  /** The checked reading that the trend is measured from. */
  earlier = null;
  /** Whether the last reading offered failed the check. */
  forged = false;

  constructor(info) {
    this.info = info;
    this.card = document.getElementById(info.reach);
    this.banner = document.getElementById(`warning-${info.reach}`);
  }

  /** Whether the outcome is a reading that this reach signed. */
  async isGenuine(outcome) {
    if (outcome?.status !== "signed") return false;
    this.verify ??= await verifierFor(this.info);
    return this.verify(outcome);
  }

  isNewer(outcome) {
    return outcome?.epoch > (this.latest?.epoch ?? -1);
  }

  /** Takes the reading that an earlier visit or another tab saved, if it is newer. */
  async recall() {
    const saved = savedReading(this.info);
    if (!this.isNewer(saved) || !(await this.isGenuine(saved))) return;
    if (this.isNewer(saved)) this.latest = saved; // Another may have come during the check.
  }

  /** Takes what the server calls its latest reading. Gives whether that is the one now shown. */
  async offer(outcome) {
    if (outcome?.status !== "signed") return false;
    this.forged = !(await this.isGenuine(outcome));
    if (this.forged) return false;
    await this.recall();
    if (this.isNewer(outcome)) {
      this.latest = outcome;
      saveReading(this.info, outcome);
    }
    return outcome.epoch === this.latest.epoch;
  }

  /** Age goes by this device's clock: a server that replays old readings would lie about its own. */
  get age_ms() {
    return Date.now() - this.latest.time_ms;
  }

  get state() {
    if (this.forged) return "forged";
    if (!this.latest) return "waiting";
    return Math.abs(this.age_ms) > this.info.stale_after_ms ? "stale" : "verified";
  }

  /** The flood stage of the newest checked reading, whatever has happened since. */
  get stage() {
    return this.latest ? stageAt(this.info.stages, this.latest.level_mm) : undefined;
  }

  draw() {
    const { state, stage } = this;
    const severity = state === "verified" ? stage?.severity : "";
    fill(this.card, { state, severity: severity ?? "" }, this.texts());
    this.banner.hidden = !stage;
    if (stage) fill(this.banner, { state, severity: stage.severity }, this.warningTexts());
  }

  warningTexts() {
    const { state, stage, age_ms } = this;
    const level = `${metres(this.latest.level_mm)}\u00a0m`;
    const isAgeKnown = age_ms >= -this.info.stale_after_ms;
    const when = isAgeKnown ? `${duration(age_ms)} ago` : "at an unknown time";
    return {
      title: `${marks(stage)} ${stage.name}`,
      advice: stage.instruction ?? "",
      age:
        state === "verified"
          ? `${level}, measured ${when}.`
          : `⚠ Last checked reading: ${level}, ${when}. This warning stands until a newer one lifts it.`,
    };
  }

  texts() {
    const none = { level: "–", trend: "", stage: "" };
    if (this.state === "waiting") return { ...none, check: "Waiting for a reading" };
    if (this.state === "forged") {
      return { ...none, level: "Forged", check: "✕ Signature failed. Do not trust this source." };
    }
    const level = `${metres(this.latest.level_mm)} m`;
    if (this.state === "stale") {
      const check =
        this.age_ms > 0
          ? `⚠ ${duration(this.age_ms)} old. The river may have changed.`
          : "⚠ Age unknown. This device's clock is behind.";
      return { ...none, level, stage: "OUT OF DATE", check };
    }
    const calm = this.info.stages.length ? "Below flood stages" : "";
    return {
      level,
      trend: trend(this.earlier, this.latest, this.info.steady_mm),
      stage: this.stage ? `${marks(this.stage)} ${this.stage.name}` : calm,
      check: `✓ Signature checked · ${duration(this.age_ms)} ago`,
    };
  }
}

function fill(element, data, texts) {
  Object.assign(element.dataset, data);
  for (const [part, text] of Object.entries(texts)) setText(element.querySelector(`.${part}`), text);
}

/** Leaves unchanged text alone, so that screen readers do not repeat it. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
