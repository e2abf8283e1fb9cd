"""`calibrate fit` on a flood's rise, at a gauge whose true table is bent and that has no lag."""

import random
from pathlib import Path

import numpy as np
import pytest

from support.joined import commissioned
from test_fit_of_a_rise import WrongTableError, river_mm


def demand_the_true_table(tmp_path: Path, bend_mm: int) -> None:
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
                for seconds in range(0, 6 * 3600, 60):
                    true_mm = river_mm(seconds) if name in seated else stage_mm(river_mm(seconds))
                    raw_mm = round(true_mm + noise.gauss(0, 4))
                    record.write(f"{(1_790_000_000 + seconds) * 1000},{name},{raw_mm}\n")
        fit = "calibrate", "fit", "desk", "--reach=r01", "--only=r01-s31", "-o", "new", "record.csv"
        ended = basin.attempt(*fit)
        assert ended.returncode == 0
        assert "the river does not turn in this record" in ended.stderr
    [file] = tmp_path.glob("new/table-*")
    table = np.array([row.split(",") for row in file.read_text().split()[1:]], dtype=int).T
    off_mm = max(abs(np.interp(stage_mm(it), *table) - it) for it in range(1150, 2950, 20))
    if off_mm > 50:
        raise WrongTableError(off_mm)


def test_a_rise_gives_a_straight_table(tmp_path):
    demand_the_true_table(tmp_path, bend_mm=0)


@pytest.mark.xfail(strict=True, raises=WrongTableError, reason="a false lag straightens it")
def test_known_issue_a_rise_gives_a_bent_table(tmp_path):
    demand_the_true_table(tmp_path, bend_mm=150)
