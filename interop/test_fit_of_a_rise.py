"""`calibrate fit` on a flood, at gauges that see it late."""

import math
import random
from pathlib import Path

import pytest

from support.joined import commissioned


def river_mm(seconds: int) -> float:
    """It is still for two hours, rises by 2 m in two, and is still for two more."""
    return 2000 - 1000 * math.cos(math.pi * min(1, max(0, seconds / 7200 - 1)))


def error_mm(tmp_path: Path, lag_s: int, hours: int, gap_h: range = range(0)) -> int | None:
    """All gauges stand on one zero. The river falls again after six hours."""
    with commissioned(tmp_path) as basin:
        seated = ["r01-s01", "r01-s02", "r01-s03"]
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,0\n9000,9000\n")
        rows = "".join(f"calibrate,r01,{name},table.csv\n" for name in seated)
        assert basin.order(f"action,reach,name,value\nset,r01,datum,NAVD88\n{rows}").returncode == 0
        noise = random.Random(1)
        with (tmp_path / "record.csv").open("w") as record:
            record.write("time_ms,station,raw_mm\n")
            for name, late_s in (dict.fromkeys(seated, 0) | {"r01-s31": lag_s}).items():
                for seconds in range(0, hours * 3600, 60):
                    if name not in seated and seconds // 3600 in gap_h:
                        continue
                    level_mm = river_mm(6 * 3600 - abs(seconds - late_s - 6 * 3600))
                    stage_mm = round(level_mm + noise.gauss(0, 4))
                    record.write(f"{(1_790_000_000 + seconds) * 1000},{name},{stage_mm}\n")
        fit = "calibrate", "fit", "desk", "--reach=r01", "--only=r01-s31", "-o", "new", "record.csv"
        basin.attempt(*fit)
    rows = [
        row.split(",") for it in tmp_path.glob("new/table-*") for row in it.read_text().split()[1:]
    ]
    return max((abs(int(level_mm) - int(raw_mm)) for raw_mm, level_mm in rows), default=None)


@pytest.mark.parametrize("lag_s", [0, 600])
def test_a_whole_flood_gives_the_true_table(tmp_path, lag_s):
    assert error_mm(tmp_path, lag_s, hours=12) <= 50


def test_a_rise_gives_no_table_of_a_gauge_with_a_lag(tmp_path):
    assert error_mm(tmp_path, lag_s=600, hours=6) is None


def test_a_fall_within_a_gap_gives_no_table(tmp_path):
    assert error_mm(tmp_path, lag_s=600, hours=12, gap_h=range(6, 11)) is None
