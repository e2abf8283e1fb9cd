"""Traces for a run: one river for each reach, seen a little differently by each of its gauges."""

import bisect
import itertools
import math
import random
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from ..traces import Table, Trace, through

ROW_SECONDS = 5
GAUGE_OFFSET_MM = 20
GAUGE_NOISE_MM = 3
DATUM_MM = 100_000
SECTION_OFFSET_MM = 150
TABLE_STAGES_MM = range(1500, 11_000, 2001)
"""An odd distance apart, so that no level lies halfway between two millimetres."""

River = Callable[[float], float]
"""The level in millimetres at the head of a reach, at a time in seconds."""


def synthetic_river(draw: random.Random) -> River:
    """Moves further in most epochs than its gauges differ, so a stale level is out of range."""
    mean_mm, cycle_s = draw.uniform(4000, 8000), draw.uniform(300, 500)
    start = draw.uniform(0, math.tau)
    return lambda seconds: mean_mm + 2000 * math.sin(start + math.tau * seconds / cycle_s)


def recorded_river(path: Path, moment: str, at_s: float) -> River:
    """One real gauge, interpolated, and shifted so that its `peak` or `steepest` rise is `at_s`."""
    record = Trace.read(path)
    rows = [row for row in zip(record.seconds, record.levels_mm, strict=True) if row[1] is not None]
    if len(rows) < 2:
        raise ValueError(f"{path}: a flood record needs at least two levels")
    if moment == "peak":
        moment_s = max(rows, key=lambda row: row[1])[0]
    else:
        before, after = max(itertools.pairwise(rows), key=lambda pair: _slope(*pair))
        moment_s = (before[0] + after[0]) / 2

    def level_mm(seconds: float) -> float:
        seconds = min(max(seconds - at_s + moment_s, rows[0][0]), rows[-1][0])
        index = min(bisect.bisect_right(rows, seconds, key=lambda row: row[0]), len(rows) - 1)
        before, after = rows[index - 1], rows[index]
        return before[1] + _slope(before, after) * (seconds - before[0])

    return level_mm


def _slope(before: tuple[float, int], after: tuple[float, int]) -> float:
    return (after[1] - before[1]) / (after[0] - before[0])


def section_table(station: str) -> Table:
    """Each section has a shape of its own, yet near enough to the rest to sign without tables."""
    draw = random.Random(station)
    offsets_mm = range(DATUM_MM - SECTION_OFFSET_MM, DATUM_MM + SECTION_OFFSET_MM)
    return [(stage_mm, stage_mm + draw.choice(offsets_mm)) for stage_mm in TABLE_STAGES_MM]


def _stages_mm(station: str, levels_mm: list[int]) -> list[int]:
    """What the gauge shows when the reference section is so far above its own zero."""
    back = [(level_mm - DATUM_MM, stage_mm) for stage_mm, level_mm in section_table(station)]
    return [through(back, level_mm) for level_mm in levels_mm]


@dataclass(frozen=True)
class Gauges:
    """How the stations of a reach see its river."""

    duration_s: int
    crossing_s: float = 1
    """How long a wave takes from the first station to the last."""
    errors_mm: dict[str, int] = field(default_factory=dict)
    need_tables: bool = False
    """Whether they agree only through `section_table`."""
    from_s: int = 0
    """When the first row is, after the basin's `trace_start_ms`. The river begins then."""

    def write(self, directory: Path, names: list[str], river: River, draw: random.Random) -> None:
        seconds = list(range(0, self.duration_s + ROW_SECONDS, ROW_SECONDS))
        for index, name in enumerate(names):
            lag_s = self.crossing_s * index / len(names)
            offset_mm = draw.uniform(-1, 1) * GAUGE_OFFSET_MM + self.errors_mm.get(name, 0)
            levels_mm = [
                round(draw.gauss(river(at_s - lag_s) + offset_mm, GAUGE_NOISE_MM))
                for at_s in seconds
            ]
            shown_mm = _stages_mm(name, levels_mm) if self.need_tables else levels_mm
            Trace([self.from_s + it for it in seconds], shown_mm).write(directory / f"{name}.csv")
