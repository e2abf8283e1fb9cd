"""A change of datum in one list with other steps, or waiting while other orders are given."""

import contextlib
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from basincheck.rig.basin import RigError

from support.basin import SmallBasin, small_basin
from support.system import BASIN, get_json, running, wait_for

STAGE_MM = 2000
ZEROS_MM = {"OLD": 1000, "NEW": 301_000}
NO_STAGES = "--without-relay=relay1"


@contextlib.contextmanager
def steady(directory: Path, stations: int = 3) -> Iterator[SmallBasin]:
    (trace := directory / "trace.csv").write_text(f"seconds,level_mm\n0,{STAGE_MM}\n")
    for datum, mm in ZEROS_MM.items():
        (directory / f"{datum}.csv").write_text(f"raw_mm,level_mm\n0,{mm}\n9000,{9000 + mm}\n")
    timing = {"period_ms": 1000, "delta_ms": 60}
    with small_basin(directory, stations=stations, witnesses=5, **timing) as basin:
        basin.use_sensor(f'[sensor]\nkind = "trace"\npath = "{trace}"\ntrace_start_ms = 0\n')
        basin.up()
        yield basin


def tables(datum: str, *stations: int) -> list[str]:
    return [f"calibrate,,,r01-s{number:02},{datum}.csv" for number in stations]


def to_datum(datum: str, *stations: int) -> list[str]:
    return [f"set,,,datum,{datum}", *tables(datum, *stations)]


def sheet(basin: SmallBasin, rows: list[str]) -> Path:
    path = basin.directory.with_name("list.csv")
    path.write_text("\n".join(["action,out,in,name,value", *rows, ""]))
    return path


def order(basin: SmallBasin, rows: list[str], timeout_s: int = 60) -> None:
    basin.command("swap", f"--list={sheet(basin, rows)}", f"--timeout-s={timeout_s}", NO_STAGES)


def lose(basin: SmallBasin, *names: str) -> None:
    """Returns once they have been silent for long enough to count as absent."""
    for name in names:
        basin.kill(name)
    epoch = basin.latest()["epoch"] + 14
    wait_for("their silence", lambda: basin.reach().epoch_at(time.time() * 1000) > epoch)


def leave_a_datum_waiting(basin: SmallBasin) -> None:
    """NEW has tables for two stations, and one of those is down. The reach signs on OLD."""
    order(basin, to_datum("OLD", 1, 2, 3))
    plan, orders = (basin.directory.with_name(name) for name in ("plan", "orders"))
    basin.command("plan", str(sheet(basin, to_datum("NEW", 1, 2))), "-o", str(plan), NO_STAGES)
    key = f"--authority={basin.directory / 'authority.key'}"
    subprocess.run([BASIN, "order", "sign", plan, "-o", orders, key, "--yes"], check=True)
    lose(basin, "r01-s02")
    with running(BASIN, "order", "send", orders, f"--dir={basin.directory}"):
        status = basin.url("/v1/reaches/r01/status", "w1")
        wait_for("its wait", lambda: "gauges" in str(get_json(status)["documents"]).lower())


def test_tables_of_the_datum_in_force_are_not_given_one_that_waits(tmp_path):
    with steady(tmp_path) as basin:
        leave_a_datum_waiting(basin)
        with pytest.raises(RigError, match="which datum their tables are for"):
            order(basin, tables("OLD", 1, 2, 3), timeout_s=20)
        epoch = basin.next_outcome()["epoch"]
        reading = wait_for("a reading", lambda: (it := basin.latest())["epoch"] >= epoch and it)
    assert (reading["datum"], reading["level_mm"]) == ("OLD", STAGE_MM + ZEROS_MM["OLD"])


def test_a_datum_that_waits_stops_no_vacate(tmp_path):
    with steady(tmp_path) as basin:
        leave_a_datum_waiting(basin)
        order(basin, ["vacate,r01-s02,,,"])


def test_a_datum_does_not_wait_for_a_gauge_that_its_list_replaces(tmp_path):
    with steady(tmp_path, stations=4) as basin:
        order(basin, to_datum("OLD", 1, 2, 3, 4))
        lose(basin, "r01-s02")
        rows = ["swap,r01-s02,r01-s05,,", *to_datum("NEW", 1, 2, 3, 5)]
        order(basin, rows, timeout_s=20)


@pytest.mark.parametrize("is_dead", [False, True])
def test_a_first_datum_goes_with_the_swap_of_a_dead_station(tmp_path, is_dead):
    with steady(tmp_path, stations=4) as basin:
        if is_dead:
            lose(basin, "r01-s01")
        rows = ["swap,r01-s01,r01-s05,,", *to_datum("NEW", 2, 3, 4, 5)]
        order(basin, rows)


def test_a_dark_reach_is_rebuilt_on_a_new_datum(tmp_path):
    with steady(tmp_path) as basin:
        order(basin, to_datum("OLD", 1, 2, 3))
        lose(basin, "r01-s01", "r01-s02")
        rows = [f"rebuild,r01-s0{it},r01-s1{it},,despite-lost-disk" for it in (1, 2)]
        order(basin, rows + to_datum("NEW", 3, 11, 12))
