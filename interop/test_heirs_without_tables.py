"""A reach has tables and no datum, and a list that rebuilds it leaves some heirs' tables out."""

import subprocess
from pathlib import Path

from basincheck.rig.basin import kill_and_wait

from support.basin import small_basin
from support.system import BASIN, wait_for
from test_dropped_seats import (
    STAGE_MM,
    STATIONS,
    ZERO_MM,
    await_every_confirmation,
    order,
    sheet,
    shrink_until_enacted,
)


def rebuild_without_four_tables(tmp_path: Path, shrinks: bool) -> None:
    (trace := tmp_path / "trace.csv").write_text(f"seconds,level_mm\n0,{STAGE_MM}\n")
    (tmp_path / "table.csv").write_text(f"raw_mm,level_mm\n0,{ZERO_MM}\n9000,{9000 + ZERO_MM}\n")
    size = {"stations": len(STATIONS), "witnesses": 5, "period_ms": 1000, "delta_ms": 60}
    with small_basin(tmp_path, **size) as basin:
        basin.use_sensor(f'[sensor]\nkind = "trace"\npath = "{trace}"\ntrace_start_ms = 0\n')
        basin.up()
        order(basin, [f"calibrate,,,r01-s{it:02},table.csv" for it in STATIONS])
        wait_for("the tables", lambda: basin.latest()["level_mm"] == STAGE_MM + ZERO_MM)
        await_every_confirmation(basin)
        if shrinks:
            shrink_until_enacted(basin)
            wait_for("its date", lambda: len(basin.roster("w1")["stations"]) == 3)
        else:
            kill_and_wait(basin.pids([f"r01-s{it:02}" for it in STATIONS]))

        rows = [f"rebuild,r01-s{it:02},r01-s1{it},,despite-lost-disk" for it in STATIONS]
        rows += [f"calibrate,,,r01-s1{it},table.csv" for it in STATIONS[4:]]
        options = f"--list={sheet(basin, rows)}", "--timeout-s=90", "--without-relay=relay1"
        ended = subprocess.run(
            [BASIN, "swap", basin.directory, *options], capture_output=True, text=True, check=True
        )
        said = ended.stdout + ended.stderr
        assert all(f"r01-s1{it} gets no table" in said for it in STATIONS[:4]), said


def test_a_list_warns_of_heirs_without_tables(tmp_path: Path) -> None:
    rebuild_without_four_tables(tmp_path, shrinks=False)


def test_a_list_warns_of_dropped_seats_heirs_without_tables(tmp_path: Path) -> None:
    rebuild_without_four_tables(tmp_path, shrinks=True)
