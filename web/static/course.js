// Which flood stage a river is at: the feed's rule (crates/residents/src/course.rs), on checked readings.

const heightOf = (stage) => stage?.level_mm ?? -Infinity;

/** Whether the reading is measured from the same datum as the stages. */
export const isOnDatum = ({ stage_epochs }, { epoch }) => !(epoch < stage_epochs?.start || epoch >= stage_epochs?.end);

/**
 * Only a stage that the river has already reached gets the benefit of the hysteresis.
 * Liars may have lowered a level by the tolerance, if the relay lacks its reports (evidence.rs).
 */
function nextStage({ stages, hysteresis_mm, tolerance_mm }, held, { level_mm, lacks_reports }) {
  const doubt_mm = lacks_reports ? (tolerance_mm ?? Infinity) : 0;
  const leeway_mm = (stage) => (stage.level_mm <= heightOf(held) ? doubt_mm + hysteresis_mm : 0);
  return stages.filter((stage) => level_mm + leeway_mm(stage) >= stage.level_mm).pop();
}

/** Whether the river is at no stage after this reading, whatever came before. */
export const isCalm = (info, reading) => !nextStage(info, { level_mm: Infinity }, reading);

/** Liars may have moved a level whose bound is wide. The relay names it as a turn if the reports bear it out. */
const counts = (info, reading) => reading && isOnDatum(info, reading) && !(reading.bound_mm > info.narrow_mm);

export const higher = (one, other) => (heightOf(other) > heightOf(one) ? other : one);

/** The stage after these readings, and the last of them that raised it and that lowered it. */
export function courseOf(info, readings) {
  const course = {};
  for (const reading of readings.filter((it) => counts(info, it)).sort((a, b) => a.epoch - b.epoch)) {
    const stage = nextStage(info, course.stage, reading);
    if (heightOf(stage) > heightOf(course.stage)) course.rose = reading;
    if (heightOf(stage) < heightOf(course.stage)) course.fell = reading;
    course.stage = stage;
  }
  return course;
}
