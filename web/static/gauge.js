// One reach's current reading: what may be believed about it, and the card that shows it.
//
// The flood stage follows from checked readings alone, however old. Only a newer one lifts a warning:
// not silence, a forgery, a replay, a reload or a relay that knows less.
//
// The relay's word for a stage that the gauges' reports prove, or that stands in its feed, can add a warning, and
// can lift only its own.

import { courseOf, higher, isCalm, isOnDatum } from "./course.js";
import { savedBracketed, savedReading, savedTurns, saveReadings } from "./memory.js";
import { followSettings } from "./page.js";
import { verifierFor } from "./verify.js";
import { duration, gravity, marks, metres, reportedWay, span, trend, zonedClock } from "./words.js";

export class Gauge {
  /** The newest reading that passed the check; an older one never replaces it. */
  latest = null;
  /** The checked readings that the trend is measured between, and whether the relay calls the river steady. */
  earlier = null;
  later = null;
  isSteady = false;
  /** The relay's newest word for the stage that brackets prove, and its sentence on the reports. */
  bracketed = null;
  reports = null;
  /** Whether the last reading offered failed the check. */
  forged = false;
  /** The stage, and the checked readings that last raised and lowered it. */
  course = {};
  /** Whether the relay has said what came before the latest reading. */
  knowsPast = false;
  /** When the last three new readings arrived, by a timer that ignores this device's clock. */
  arrivals = [];

  constructor(info) {
    this.info = info;
    this.card = document.getElementById(info.reach);
    this.banner = document.getElementById(`warning-${info.reach}`);
    this.allClear = document.getElementById(`clear-${info.reach}`);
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
    this.takeBracketed(savedBracketed(this.info));
    const saved = savedReading(this.info);
    if (!this.isNewer(saved) || !(await this.isGenuine(saved))) return;
    this.take([saved, ...(await this.newTurns(savedTurns(this.info)))]);
  }

  /** A word that is dated in the future would outrank every true one, so it outranks none. */
  takeBracketed(word) {
    const isAhead = this.bracketed?.time_ms > Date.now() + this.info.stale_after_ms;
    if (word && (isAhead || !(word.time_ms < this.bracketed?.time_ms))) this.bracketed = word;
  }

  get turns() {
    return [this.course.rose, this.course.fell].filter(Boolean);
  }

  async newTurns(offered) {
    const genuine = [];
    for (const turn of [offered].flat().slice(0, 2)) {
      const isKnown = this.turns.some(({ epoch }) => epoch === turn?.epoch);
      if (!isKnown && (await this.isGenuine(turn))) genuine.push(turn);
    }
    return genuine;
  }

  /** Takes checked readings, of any age. */
  take(readings) {
    this.course = courseOf(this.info, [...this.turns, this.latest, ...readings]);
    for (const reading of readings) if (this.isNewer(reading)) this.latest = reading;
  }

  /** Takes what the server calls its latest reading, and any that it gives for the trend and the stage. */
  async offer({ latest, stage_epochs, ...past }) {
    if (this.isOutdatedBy({ latest, stage_epochs })) return void followSettings().catch(console.warn);
    if (latest?.status !== "signed") return this.offerPast(past);
    this.forged = !(await this.isGenuine(latest));
    if (this.forged) return;
    if (latest.epoch > (this.arrivals[0]?.epoch ?? -1)) {
      const wasStale = Date.now() - latest.time_ms > this.info.stale_after_ms;
      this.arrivals = [{ epoch: latest.epoch, at_ms: performance.now(), wasStale }, ...this.arrivals.slice(0, 2)];
    }
    await this.offerPast(past, [{ ...latest, lacks_reports: !Number.isInteger(latest.bound_mm) }]);
  }

  /** Whether the datum may have changed since this page was written, so that its stages no longer fit. */
  isOutdatedBy({ latest, stage_epochs }) {
    if (!latest || !stage_epochs || !isOnDatum(this.info, latest)) return false;
    return stage_epochs.start !== this.info.stage_epochs.start || !isOnDatum({ stage_epochs }, latest);
  }

  async offerPast({ latest, earlier, is_steady, turns, bracketed, reports, stage_epochs }, checked = []) {
    if (this.isOutdatedBy({ latest, stage_epochs })) return;
    const readings = [...checked, ...(await this.newTurns(turns))];
    await this.recall();
    this.take(readings);
    this.knowsPast ||= Boolean(turns);
    this.takeBracketed(bracketed);
    if (reports !== undefined) this.reports = reports;
    if (readings.length || bracketed) saveReadings(this.info, this.latest, this.turns, this.bracketed);
    if (earlier !== null && !(await this.isGenuine(earlier))) return;
    const later = checked[0] ?? (earlier && (await this.isGenuine(latest)) ? latest : null);
    [this.earlier, this.later, this.isSteady] = [earlier, later, is_steady];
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

  /** The flood stage of the newest checked reading, whatever has happened since, or a higher one of a bracket. */
  get stage() {
    // Nothing will ever lift the last warning of a closed reach, so it expires as the feed's does.
    const last_ms = Math.max(this.latest?.time_ms ?? 0, this.bracketed?.time_ms ?? 0);
    if (this.info.closed && Date.now() - last_ms > this.info.all_clear_ms) return undefined;
    const stage = higher(this.course.stage, this.info.stages.find((it) => it.level_mm === this.bracketed?.stage_mm));
    const { held } = this;
    if (!held || gravity(held) < gravity(stage)) return stage;
    return gravity(held) > gravity(stage) ? held : higher(stage, held);
  }

  /** The stage of a warning that the feed keeps from earlier stages or an earlier datum. */
  get held() {
    const { stage, expires_ms } = this.bracketed?.held ?? {};
    return Date.now() < (expires_ms ?? Infinity) ? stage : undefined;
  }

  /** The relay's word, if it rests on a bracket and no checked reading is newer. */
  get bracket() {
    const { range_mm, time_ms } = this.bracketed ?? {};
    return range_mm?.every?.(Number.isInteger) && !(this.latest?.time_ms > time_ms) ? this.bracketed : null;
  }

  get hasFreshBracket() {
    return Math.abs(Date.now() - this.bracket?.time_ms) <= this.info.stale_after_ms;
  }

  /** When the last flood ended. A flood that only brackets prove is missing from the checked readings. */
  get cleared_ms() {
    const [{ rose, fell }, word] = [this.course, this.bracketed];
    const knowsAsMuch = word?.cleared_ms > (rose?.time_ms ?? 0) && !(fell?.time_ms > word.time_ms);
    return this.info.all_clear_after_ms || knowsAsMuch ? word?.cleared_ms : fell?.time_ms;
  }

  get reportsText() {
    const isFresh = Math.abs(Date.now() - this.reports?.time_ms) <= this.info.stale_after_ms;
    return isFresh ? this.reports.text : "";
  }

  draw() {
    const { state, stage, cleared_ms } = this;
    const severity = state === "verified" ? stage?.severity : "";
    fill(this.card, { state, severity: severity ?? "" }, { ...this.texts(), reports: this.reportsText });
    this.banner.hidden = !stage;
    if (stage) fill(this.banner, { state, severity: stage.severity }, this.warningTexts());
    const isClear = state === "verified" && !stage && Date.now() - cleared_ms < this.info.all_clear_ms;
    this.allClear.hidden = !isClear;
    if (isClear) setText(this.allClear.lastElementChild, `All clear since ${zonedClock(cleared_ms)}`);
  }

  warningTexts() {
    const { stage } = this;
    return {
      title: `${marks(stage)} ${this.info.rehearsal ? `[${this.info.rehearsal}] ` : ""}${stage.name}`,
      advice: stage.instruction ?? "",
      age: [stage === this.course.stage ? this.checkedGrounds() : this.reportedGrounds(), this.outlook()].join(" ").trim(),
    };
  }

  /** What will become of a warning that no fresh signed reading bears out. */
  outlook() {
    const { bracket, stage } = this;
    if (this.info.closed) return "Measuring has ended here, so no all clear will come. The river may still be in flood.";
    if (stage !== this.course.stage || this.state === "verified") return "";
    if (!bracket || (bracket.stage_mm ?? -Infinity) >= stage.level_mm) {
      return "This warning stands until a newer one lifts it.";
    }
    const lower = this.info.stages.find((it) => it.level_mm === bracket.stage_mm);
    return (
      `Newer reports put the river ${span(bracket.range_mm)}, so the server has ${lower ? `lowered the warning to ${lower.name}` : "given the all clear"}. ` +
      "This device cannot check those reports, and keeps this warning until a signed reading lifts it."
    );
  }

  reportedGrounds() {
    if (this.stage === this.held) {
      return `${this.latest ? this.checkedGrounds() : ""} The server gave this warning by earlier flood stages, and it still stands.`;
    }
    const { all_clear_after_ms: wait_ms } = this.info;
    if (wait_ms && this.state === "verified" && !this.course.stage && !this.reportsText) {
      return `${this.checkedGrounds()} The all clear comes once the river has stayed low for ${duration(wait_ms)}.`;
    }
    const age = duration(Date.now() - this.bracketed.time_ms);
    const grounds = `By the gauges' reports of ${age} ago, which the server has checked.`;
    if (!this.bracket) return `${grounds} ${this.reportsText}`;
    const level = span(this.bracket.range_mm);
    if (!this.hasFreshBracket) return `⚠ ${grounds} They put the river ${level}, and it may have changed.`;
    return [grounds, this.reportsText || `They put the river ${level}.`, reportedWay(this)].join(" ");
  }

  checkedGrounds() {
    const { state, age_ms } = this;
    const level = `${metres(this.latest.level_mm)}\u00a0m`;
    const isAgeKnown = age_ms >= -this.info.stale_after_ms;
    const when = isAgeKnown ? `${duration(age_ms)} ago` : "at an unknown time";
    return state === "verified"
      ? `${level}, measured ${when}. ${trend(this)}.`
      : `⚠ Last checked reading: ${level}, ${when}.`;
  }

  texts() {
    const none = { level: "–", trend: "", stage: "" };
    if (this.state === "waiting") return { ...none, check: "Waiting for a reading" };
    if (this.state === "forged") {
      return { ...none, level: "Forged", check: "✕ Signature failed. Do not trust this source." };
    }
    const level = `${metres(this.latest.level_mm)} m`;
    if (this.state === "stale" && this.info.closed) {
      return { ...none, level, stage: "CLOSED", check: `⚠ ${duration(this.age_ms)} old. This reach is no longer measured.` };
    }
    if (this.state === "stale") {
      // It is only a hint, since a server could also be replaying old readings.
      const isFlowing =
        this.arrivals[0]?.wasStale && performance.now() - this.arrivals[2]?.at_ms < 2 * this.info.stale_after_ms;
      const hint = isFlowing ? " Readings keep arriving, so check whether this device's clock is fast." : "";
      const check =
        this.age_ms > 0
          ? `⚠ ${duration(this.age_ms)} old. The river may have changed.${hint}`
          : "⚠ Age unknown. This device's clock is behind.";
      return { ...none, level, stage: "OUT OF DATE", check };
    }
    // Just below a stage, only the past says whether a warning stands.
    const isKnown = this.knowsPast || isCalm(this.info, this.latest);
    const verdict = isOnDatum(this.info, this.latest) ? "Below flood stages" : "Flood stage unknown";
    const calm = this.info.stages.length && isKnown ? verdict : "";
    return {
      level,
      trend: trend(this),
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
