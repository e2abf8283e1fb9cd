// One reach's current reading: what may be believed about it, and the card that shows it.

import { verifierFor } from "./verify.js";
import { duration, marks, metres, stageAt, trend } from "./words.js";

export class Gauge {
  /** The newest reading that passed the check; an older one never replaces it. */
  latest = null;
  /** The checked reading that the trend is measured from. */
  earlier = null;
  /** Whether the last reading offered failed the check. */
  forged = false;

  constructor(info, card) {
    this.info = info;
    this.card = card;
  }

  /** Whether the outcome is a reading that this reach signed. */
  async isGenuine(outcome) {
    if (outcome?.status !== "signed") return false;
    this.verify ??= await verifierFor(this.info);
    return this.verify(outcome);
  }

  /** Takes what the server calls its latest reading. Gives whether it was genuine and new. */
  async offer(outcome) {
    if (outcome?.status !== "signed") return false;
    this.forged = !(await this.isGenuine(outcome));
    if (this.forged || outcome.epoch <= (this.latest?.epoch ?? -1)) return false;
    this.latest = outcome;
    return true;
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

  /** The flood stage now. Only a fresh, checked reading has one. */
  get stage() {
    return this.state === "verified" ? stageAt(this.info.stages, this.latest.level_mm) : undefined;
  }

  draw() {
    this.card.dataset.state = this.state;
    this.card.dataset.severity = this.stage?.severity ?? "";
    for (const [part, text] of Object.entries(this.texts())) {
      setText(this.card.querySelector(`.${part}`), text);
    }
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

/** Leaves unchanged text alone, so that screen readers do not repeat it. */
export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}
