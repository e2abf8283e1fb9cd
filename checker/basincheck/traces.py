"""Gauge traces: the truth against which signed levels are judged."""

import bisect
import csv
from dataclasses import dataclass
from fractions import Fraction
from pathlib import Path

HEADER = ["seconds", "level_mm"]

Table = list[tuple[int, int]]
"""Rising points, each a gauge's own stage and the level that it stands for."""


def through(table: Table, stage_mm: int) -> int:
    """To the nearest millimetre. The first and last segments go on beyond the table's ends."""
    above = bisect.bisect_right(table, stage_mm, 1, len(table) - 1, key=lambda point: point[0])
    (low_mm, from_mm), (high_mm, to_mm) = table[above - 1], table[above]
    return round(from_mm + Fraction((stage_mm - low_mm) * (to_mm - from_mm), high_mm - low_mm))


@dataclass(frozen=True)
class Trace:
    """Rows in order of time. A level of `None` is a dead sensor."""

    seconds: list[float]
    levels_mm: list[int | None]

    @classmethod
    def read(cls, path: Path) -> "Trace":
        with open(path, newline="") as file:
            rows = list(csv.reader(file))
        if len(rows) < 2 or rows[0] != HEADER:
            raise ValueError(f"{path}: expected the header {','.join(HEADER)} and at least one row")
        trace = cls([], [])
        for number, row in enumerate(rows[1:], start=2):
            if not row:
                continue
            try:
                seconds, level_mm = row
                trace.seconds.append(float(seconds))
                trace.levels_mm.append(int(level_mm) if level_mm.strip() else None)
            except ValueError as error:
                raise ValueError(f"{path}:{number}: {error}") from error
        return trace

    def write(self, path: Path) -> None:
        with open(path, "w", newline="") as file:
            writer = csv.writer(file, lineterminator="\n")
            writer.writerow(HEADER)
            writer.writerows(zip(self.seconds, self.levels_mm, strict=True))

    def level_at(self, elapsed_ms: int) -> int | None:
        """The level of the last row at or before this time; before the first row, the first's."""
        row = bisect.bisect_right(self.seconds, elapsed_ms / 1000) - 1
        return self.levels_mm[max(row, 0)]
