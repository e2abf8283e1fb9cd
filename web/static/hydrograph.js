// The level over time, with the flood stages as dashed lines and a gap wherever a reading is lacking.

import { isOnDatum } from "./course.js";
import { clock, day, metres } from "./words.js";

const HEIGHT_PX = 260;
const LEAST_RANGE_MM = 200;
const NO_MARKS = { stages: [] };

const colour = (name) => () => getComputedStyle(document.body).getPropertyValue(name);

/** Keeps the usual range and the next stage up in view, so that ripples do not look like a flood. */
function levelRange({ stages, usual_mm }, low_mm, high_mm) {
  if (low_mm === null) return [0, 1000];
  low_mm = Math.min(low_mm, usual_mm?.[1] ?? low_mm);
  const top_mm = stages.find((stage) => stage.level_mm > high_mm)?.level_mm ?? high_mm;
  const margin_mm = Math.max(top_mm - low_mm, LEAST_RANGE_MM) / 6;
  return [low_mm - margin_mm, top_mm + margin_mm];
}

function drawUsualRange({ ctx, bbox, valToPos }, usual_mm) {
  const within = (y) => Math.min(Math.max(y, bbox.top), bbox.top + bbox.height);
  const [bottom, top] = usual_mm.map((level_mm) => within(valToPos(level_mm, "y", true)));
  ctx.save();
  ctx.fillStyle = colour("--usual")();
  ctx.fillRect(bbox.left, top, bbox.width, bottom - top);
  ctx.restore();
}

function drawStages({ ctx, bbox, valToPos }, stages) {
  const px = devicePixelRatio;
  ctx.save();
  ctx.strokeStyle = ctx.fillStyle = colour("--ink")();
  ctx.font = `600 ${12 * px}px ${getComputedStyle(document.body).fontFamily}`;
  ctx.textAlign = "left";
  ctx.textBaseline = "bottom";
  ctx.lineWidth = px;
  ctx.setLineDash([5 * px, 4 * px]);
  for (const stage of stages) {
    const y = valToPos(stage.level_mm, "y", true);
    if (y < bbox.top || y > bbox.top + bbox.height) continue;
    ctx.beginPath();
    ctx.moveTo(bbox.left, y);
    ctx.lineTo(bbox.left + bbox.width, y);
    ctx.stroke();
    ctx.fillText(stage.name, bbox.left + 4 * px, y - 2 * px);
  }
  ctx.restore();
}

/** The readings between two gaps, which no line would show. */
function loneReadings({ data: [, levels] }) {
  const lone = (i) => levels[i] !== null && levels[i - 1] == null && levels[i + 1] == null;
  return [...levels.keys()].filter(lone);
}

/** Gives a function that draws points of `{epoch, time_ms, level_mm}`; a null level is a gap. */
export function hydrograph(element, info) {
  /** The stages and the usual range, unless the levels on show are on another datum. */
  let marks = NO_MARKS;
  const size = () => ({ width: element.clientWidth, height: HEIGHT_PX });
  const axis = { stroke: colour("--soft"), grid: { stroke: colour("--line"), width: 1 }, ticks: { show: false } };
  const label = (time_ms, step_s) => (step_s >= 3600 && !new Date(time_ms).getHours() ? day(time_ms) : clock(time_ms, step_s < 60));
  const times = (_, ticks, _axis, _space, step_s) => ticks.map((tick) => label(tick * 1000, step_s));
  const levels = (_, ticks) => ticks.map((tick) => `${metres(tick)} m`);
  const water = { stroke: colour("--water"), fill: colour("--shallows"), width: 2.5 };
  const points = { show: false, size: 6, filter: loneReadings };
  const options = {
    ...size(),
    legend: { show: false },
    cursor: { show: false },
    scales: { y: { range: (_, low_mm, high_mm) => levelRange(marks, low_mm, high_mm) } },
    axes: [
      { ...axis, values: times, space: 55, size: 30 },
      { ...axis, values: levels, size: 60 },
    ],
    series: [{}, { ...water, points, fillTo: (plot) => plot.scales.y.min }],
    hooks: {
      drawAxes: [(plot) => marks.usual_mm && drawUsualRange(plot, marks.usual_mm)],
      draw: [(plot) => drawStages(plot, marks.stages)],
    },
  };
  const plot = new uPlot(options, [[], []], element);
  new ResizeObserver(() => plot.setSize(size())).observe(element);
  // The axes keep the colours that they were last measured with.
  matchMedia("(prefers-color-scheme: dark)").addEventListener("change", () => plot.redraw(true, true));
  return (all) => {
    const newest = all.filter((point) => point.level_mm !== null).pop();
    marks = newest && isOnDatum(info, newest) ? info : NO_MARKS;
    plot.setData([all.map((p) => p.time_ms / 1000), all.map((p) => p.level_mm)]);
  };
}
