"""An export from a copy of the directory that is older than a change of datum."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from support.basin import small_basin
from support.system import BASIN, wait_for

STAGE_MM, ZERO_MM = 1200, 250_000
STATIONS = ["r01-s01", "r01-s02", "r01-s03"]


class WrongDatumError(Exception):
    """Every server names the right datum, and the export has another."""


def demand_the_datums(home: Path, stall_s: float) -> None:
    with small_basin(home, period_ms=1000, delta_ms=60) as basin:
        for trace in basin.directory.glob("traces/*.csv"):
            trace.write_text(f"seconds,level_mm\n0,{STAGE_MM}\n")
        basin.up()
        copy = shutil.copytree(basin.directory, home / "copy", ignore=lambda *_: ["data"])
        (home / "table.csv").write_text(f"raw_mm,level_mm\n0,{ZERO_MM}\n9000,{ZERO_MM + 9000}\n")
        rows = [f"calibrate,r01,{it},table.csv\n" for it in STATIONS]
        listed = home / "list.csv"
        listed.write_text("".join(["action,reach,name,value\n", *rows, "set,r01,datum,NAP\n"]))
        basin.command("swap", f"--list={listed}", "--without-relay=relay1")
        wait_for("a calibrated reading", lambda: basin.latest()["level_mm"] > ZERO_MM)
        basin.next_outcome()

        # To the export, this is a stall of its own link.
        pids = basin.pids([*STATIONS, "w1", "relay1"])
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        with subprocess.Popen([BASIN, "export", copy], stdout=subprocess.PIPE) as export:
            time.sleep(stall_s)
            for pid in pids:
                os.kill(pid, signal.SIGCONT)
            lines = [json.loads(it) for it in export.communicate(timeout=120)[0].splitlines()]
        assert export.returncode == 0
        named = {(it["level_mm"], it.get("datum")) for it in lines if "level_mm" in it}
        if named != {(STAGE_MM, None), (ZERO_MM + STAGE_MM, "NAP")}:
            raise WrongDatumError(named)


def test_an_export_learns_a_datum_that_its_directory_lacks(tmp_path: Path) -> None:
    demand_the_datums(tmp_path, stall_s=0)


def test_an_export_names_the_datum_after_a_stall(tmp_path: Path) -> None:
    demand_the_datums(tmp_path, stall_s=1.8)
