// Numbers, put the way a resident would say them.

/** Limits on the relay's word for the trend, which may be old or false. */
const OLDEST_TREND_MS = 20 * 60_000;
const MOST_STEADY_MM = 50;
const MOST_RIPPLE_MM = 100;

/** Rounds down, so that a level below a stage never reads as that stage. */
export const metres = (level_mm) => (Math.floor(level_mm / 10) / 100).toFixed(2);

/** Where the river is, if it is between these two levels. */
export function span(range_mm) {
  const [low, high] = range_mm.map(metres);
  return low === high ? `at ${low}\u00a0m` : `between ${low} and ${high}\u00a0m`;
}

export function height(mm) {
  const size_cm = Math.round(Math.abs(mm) / 10);
  if (size_cm === 0 && mm !== 0) return "under 1 cm";
  return size_cm < 100 ? `${size_cm} cm` : `${metres(size_cm * 10)} m`;
}

export const clock = (time_ms, seconds, timeZoneName) =>
  new Date(time_ms).toLocaleTimeString([], {
    hourCycle: "h23",
    hour: "2-digit",
    minute: "2-digit",
    second: seconds ? "2-digit" : undefined,
    timeZoneName,
  });

export const zonedClock = (time_ms) => clock(time_ms, false, "short");

export const day = (time_ms) => new Date(time_ms).toLocaleDateString([], { weekday: "short", day: "numeric" });

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 90) return `${seconds} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

export const count = (n, one, many = `${one}s`) => `${n}\u00a0${n === 1 ? one : many}`;

/** The relay chooses the earlier reading (crates/residents/src/page/trend.rs). Both readings are checked. */
function movement({ earlier, later, isSteady, latest: newest, info }) {
  // The relay chose the earlier reading for the later one. Against the next reading, a ripple could turn a slow rise.
  const isCurrent =
    Math.abs(newest.level_mm - later?.level_mm) < MOST_RIPPLE_MM && newest.time_ms - later.time_ms <= info.stale_after_ms;
  const latest = isCurrent ? later : newest;
  const span_ms = earlier ? latest.time_ms - earlier.time_ms : 0;
  const change_mm = latest.level_mm - earlier?.level_mm;
  if (span_ms <= 0 || span_ms > OLDEST_TREND_MS || !(isSteady || change_mm)) return { way: "Trend not known yet" };
  if (isSteady && Math.abs(change_mm) < MOST_STEADY_MM) return { way: "→ Steady" };
  return { way: change_mm > 0 ? "↗ Up" : "↘ Down", amount: `${height(change_mm)} in ${duration(span_ms)}` };
}

export function trend(gauge) {
  const { way, amount } = movement(gauge);
  return amount ? `${way} ${amount}` : way;
}

/** The direction alone, while the river is moving. */
export function direction(gauge) {
  const { way, amount } = movement(gauge);
  return amount ? way : "";
}

/** The direction that fresh brackets show, on the relay's word. */
export function reportedWay({ bracket, hasFreshBracket }) {
  return (hasFreshBracket && { rising: "↗ Up", falling: "↘ Down" }[bracket.way]) || "";
}

export const gravity = (stage) => ["Minor", "Moderate", "Severe", "Extreme"].indexOf(stage?.severity) + 1;

/** One mark for each step of severity, so that the steps differ without their colours. */
export function marks(stage) {
  return "▲".repeat(gravity(stage));
}
