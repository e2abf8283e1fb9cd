// Numbers, put the way a resident would say them.

export const metres = (level_mm) => (level_mm / 1000).toFixed(2);

export function height(mm) {
  const size = Math.abs(mm);
  return size < 995 ? `${Math.round(size / 10)} cm` : `${metres(size)} m`;
}

export function duration(ms) {
  const seconds = Math.max(0, Math.round(ms / 1000));
  if (seconds < 90) return `${seconds} s`;
  if (seconds < 90 * 60) return `${Math.round(seconds / 60)} min`;
  if (seconds < 48 * 3600) return `${Math.round(seconds / 3600)} h`;
  return `${Math.round(seconds / 86400)} days`;
}

export const count = (n, one, many = `${one}s`) => `${n}\u00a0${n === 1 ? one : many}`;

export function trend(earlier, latest, steady_mm) {
  if (!earlier || earlier.epoch >= latest.epoch) return "Trend not known yet";
  const change_mm = latest.level_mm - earlier.level_mm;
  if (Math.abs(change_mm) < steady_mm) return "→ Steady";
  const way = change_mm > 0 ? "↗ Up" : "↘ Down";
  return `${way} ${height(change_mm)} in ${duration(latest.time_ms - earlier.time_ms)}`;
}

/** The highest flood stage that the level has reached, if any. Stages come lowest first. */
export const stageAt = (stages, level_mm) => stages.filter((s) => level_mm >= s.level_mm).pop();

/** One mark for each step of severity, so that the steps differ without their colours. */
export function marks(stage) {
  return "▲".repeat(["Minor", "Moderate", "Severe", "Extreme"].indexOf(stage.severity) + 1);
}
