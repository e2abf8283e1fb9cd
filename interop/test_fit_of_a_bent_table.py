"""`calibrate fit` on a flood, at a gauge whose true table is bent and that has no lag."""

import random
from pathlib import Path

import numpy as np
import pytest

from support.joined import commissioned
from test_fit_of_a_rise import river_mm


def error_mm(tmp_path: Path, bend_mm: int, hours: int) -> float | None:
    """The river rises for six hours, and falls for six. A record that is refused has no error."""

    def stage_mm(level_mm: float) -> float:
        return level_mm + bend_mm * (1 - ((level_mm - 2000) / 1000) ** 2)

    with commissioned(tmp_path) as basin:
        seated = ["r01-s01", "r01-s02", "r01-s03"]
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,0\n9000,9000\n")
        rows = "".join(f"calibrate,r01,{name},table.csv\n" for name in seated)
        assert basin.order(f"action,reach,name,value\nset,r01,datum,NAVD88\n{rows}").returncode == 0
        noise = random.Random(2)
        with (tmp_path / "record.csv").open("w") as record:
            record.write("time_ms,station,raw_mm\n")
            for name in [*seated, "r01-s31"]:
                for seconds in range(0, hours * 3600, 60):
                    level_mm = river_mm(min(seconds, 12 * 3600 - seconds))
                    true_mm = level_mm if name in seated else stage_mm(level_mm)
                    raw_mm = round(true_mm + noise.gauss(0, 4))
                    record.write(f"{(1_790_000_000 + seconds) * 1000},{name},{raw_mm}\n")
        fit = "calibrate", "fit", "desk", "--reach=r01", "--only=r01-s31", "-o", "new", "record.csv"
        ended = basin.attempt(*fit)
    if ended.returncode:
        assert "does not turn" in ended.stderr and not list(tmp_path.glob("new/*"))
        return None
    [file] = tmp_path.glob("new/table-*")
    table = np.array([row.split(",") for row in file.read_text().split()[1:]], dtype=int).T
    return max(abs(np.interp(stage_mm(it), *table) - it) for it in range(1150, 2950, 20))


@pytest.mark.parametrize("bend_mm", [0, 150])
def test_a_whole_flood_gives_the_true_table(tmp_path, bend_mm):
    assert error_mm(tmp_path, bend_mm, hours=12) <= 50


def test_a_rise_alone_is_refused(tmp_path):
    assert error_mm(tmp_path, bend_mm=150, hours=6) is None
