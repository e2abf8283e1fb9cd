"""Stations are lost between a resize and its new sharing, and their seats are rebuilt."""

from pathlib import Path

import pytest
from basincheck.rig.basin import kill_and_wait

from support.basin import SmallBasin, small_basin
from support.system import BASIN, get_json, running, wait_for

STAGE_MM, ZERO_MM = 2000, 301_000
STATIONS = range(1, 8)


def sheet(basin: SmallBasin, rows: list[str]) -> Path:
    path = basin.directory.with_name("list.csv")
    path.write_text("\n".join(["action,out,in,name,value", *rows, ""]))
    return path


def order(basin: SmallBasin, rows: list[str]) -> None:
    options = "--timeout-s=90", "--without-relay=relay1"
    basin.command("swap", f"--list={sheet(basin, rows)}", *options)


def await_every_confirmation(basin: SmallBasin) -> None:
    status = basin.url("/v1/reaches/r01/status", "w1")
    wait_for(
        "every confirmation",
        lambda: not get_json(status)["documents"]["keys"]["sharings"][0]["unconfirmed"],
    )


def shrink_until_enacted(basin: SmallBasin) -> None:
    """No share is erased before the roster's date, which is over a period away."""
    rows = sheet(basin, [f"swap,r01-s{it:02},,," for it in STATIONS[:4]])
    log = basin.config_file("w1").with_name("log")
    with running(BASIN, "swap", basin.directory, f"--list={rows}", "--lower-threshold"):
        wait_for("the shrink", lambda: "roster 2 holds" in log.read_text())
        kill_and_wait(basin.pids([f"r01-s{it:02}" for it in STATIONS]))


@pytest.mark.parametrize("shrinks", [False, True])
def test_heirs_of_dropped_seats_use_their_tables(tmp_path: Path, shrinks: bool) -> None:
    (trace := tmp_path / "trace.csv").write_text(f"seconds,level_mm\n0,{STAGE_MM}\n")
    (tmp_path / "table.csv").write_text(f"raw_mm,level_mm\n0,{ZERO_MM}\n9000,{9000 + ZERO_MM}\n")
    size = {"stations": len(STATIONS), "witnesses": 5, "period_ms": 1000, "delta_ms": 60}
    with small_basin(tmp_path, **size) as basin:
        basin.use_sensor(f'[sensor]\nkind = "trace"\npath = "{trace}"\ntrace_start_ms = 0\n')
        basin.up()
        order(
            basin, ["set,,,datum,NAP", *(f"calibrate,,,r01-s{it:02},table.csv" for it in STATIONS)]
        )
        wait_for("the datum", lambda: basin.latest()["level_mm"] == STAGE_MM + ZERO_MM)
        await_every_confirmation(basin)
        if shrinks:
            shrink_until_enacted(basin)
            wait_for("its date", lambda: len(basin.roster("w1")["stations"]) == 3)
        else:
            kill_and_wait(basin.pids([f"r01-s{it:02}" for it in STATIONS]))

        rows = [f"rebuild,r01-s{it:02},r01-s1{it},,despite-lost-disk" for it in STATIONS]
        order(basin, rows + [f"calibrate,,,r01-s1{it},table.csv" for it in STATIONS])
        epoch = basin.next_outcome()["epoch"]
        wait_for("a reading", lambda: basin.latest()["epoch"] > epoch)
        reading = basin.latest()
        assert reading["datum"] == "NAP"
        # The heirs have the trial's own traces, which stay within a few metres of the gauges' zero.
        assert reading["level_mm"] >= ZERO_MM


@pytest.mark.parametrize("awaits_the_sharing", [True, False])
def test_newcomers_that_are_lost_just_after_a_growth_are_rebuilt(
    tmp_path: Path, awaits_the_sharing: bool
) -> None:
    numbers = STATIONS[3:]
    newcomers = [f"r01-s{it:02}" for it in numbers]
    with small_basin(tmp_path, witnesses=5, period_ms=1000, delta_ms=60) as basin:
        basin.up()
        await_every_confirmation(basin)
        rows = sheet(basin, [f"swap,,{it},," for it in newcomers])
        log = basin.config_file("w1").with_name("log")
        with running(BASIN, "swap", basin.directory, f"--list={rows}") as growth:
            wait_for("the growth", lambda: "roster 1 holds" in log.read_text())
            assert not awaits_the_sharing or growth.wait(60) == 0
            basin.reread_cluster()
            kill_and_wait(basin.pids(newcomers))
        wait_for("its date", lambda: len(basin.roster("w1")["stations"]) == len(STATIONS))
        order(basin, [f"rebuild,r01-s{it:02},r01-s1{it},,despite-lost-disk" for it in numbers])
        epoch = basin.next_outcome()["epoch"]
        wait_for("a reading", lambda: basin.latest()["epoch"] > epoch)
