// Numbers, put the way a resident would say them.

/** Rounds down, so that a level below a stage never reads as that stage. */
export const metres = (level_mm) => (Math.floor(level_mm / 10) / 100).toFixed(2);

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

/** The change since the earlier reading, unless the river has since turned: then since the recent one. */
export function trend({ earlier, recent, latest, info }) {
  const way = ({ level_mm }) => Math.sign(Math.trunc((latest.level_mm - level_mm) / info.steady_mm));
  const hasTurned = earlier && recent && way(recent) && way(recent) !== way(earlier);
  return change(hasTurned ? recent : earlier, latest, info);
}

function change(earlier, latest, { trend_ms, steady_mm, steady_after_ms }) {
  const unknown = "Trend not known yet";
  const span_ms = earlier ? latest.time_ms - earlier.time_ms : 0;
  if (span_ms <= 0 || span_ms > 2 * trend_ms) return unknown;
  const change_mm = latest.level_mm - earlier.level_mm;
  // Even a flood rises little in a few seconds.
  if (Math.abs(change_mm) < steady_mm) return span_ms < steady_after_ms ? unknown : "→ Steady";
  return `${change_mm > 0 ? "↗ Up" : "↘ Down"} ${height(change_mm)} in ${duration(span_ms)}`;
}

/** One mark for each step of severity, so that the steps differ without their colours. */
export function marks(stage) {
  return "▲".repeat(["Minor", "Moderate", "Severe", "Extreme"].indexOf(stage.severity) + 1);
}
