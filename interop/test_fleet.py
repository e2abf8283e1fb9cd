"""What `basin fleet` makes of liars, and of a witness whose clock steps."""

import json
import re
import subprocess
import time
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.clock import Clock
from support.system import BASIN, free_port, get, wait_for

PERIOD_S = 2


def fleet(basin: SmallBasin) -> dict:
    return json.loads(subprocess.check_output([BASIN, "fleet", basin.directory, "--json"]))[0]


def state_of(reach: dict, name: str) -> str:
    return next(it["state"] for it in reach["stations"] if it["name"] == name)


def fleet_after(basin: SmallBasin, epochs: int) -> dict:
    """The view of the epoch that is so many after the running one."""
    due = basin.reach().epoch_at(time.time() * 1000) + epochs
    return wait_for(f"epoch {due}", lambda: ((it := fleet(basin))["epoch"] or 0) >= due and it)


def test_a_station_that_flooded_and_died_is_offline_within_four_epochs(tmp_path: Path) -> None:
    liars = {"r01-s05": "flood"}
    with small_basin(tmp_path, stations=5, period_ms=PERIOD_S * 1000, liars=liars) as basin:
        basin.up()
        assert state_of(fleet_after(basin, 6), "r01-s05") != "offline"
        basin.kill("r01-s05")
        assert state_of(fleet_after(basin, 4), "r01-s05") == "offline"


def test_a_moved_witness_is_up_again_after_its_clock_has_stepped_back(tmp_path: Path) -> None:
    clock = Clock(tmp_path)
    with small_basin(tmp_path, witnesses=4, period_ms=PERIOD_S * 1000) as basin:
        basin.up()
        with clock.for_new_processes():
            basin.command("move", "--name=w1", f"--to=127.0.0.1:{free_port()}")
        basin.reread_cluster()
        wait_for("its arrival", lambda: fleet(basin)["witnesses_up"] == 4)
        clock.set(3 * PERIOD_S)
        wait_for("its wrong clock", lambda: fleet(basin)["witnesses_up"] == 3)
        clock.set(0)
        log = basin.config_file("w1").with_name("log")
        wait_for("its fresh start", lambda: "stepped back" in log.read_text())
        fleet_after(basin, 4)
        wait_for("its return", lambda: fleet(basin)["witnesses_up"] == 4)


def test_the_desk_sees_the_battery_and_the_signal_of_a_site_that_supplies_them(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path) as basin:
        for name, text in ("r01-s01", "battery_v = 12.6\nsignal_dbm = -87"), ("r01-s02", "x"):
            basin.config_file(name).with_name("vitals.toml").write_text(text)
        basin.up()

        def shown() -> str:
            command = [BASIN, "fleet", basin.directory, "--reach=r01"]
            return subprocess.check_output(command, text=True)

        wait_for("the figures", lambda: re.search(r"r01-s01 .* 12\.60 V +-87 dBm", shown()))
        wait_for("the complaint", lambda: 'r01-s02: "vitals.toml gives no' in shown())
        assert not re.search(r"r01-s0[23] .*dBm", shown())
        metric = rb'^basin_station_claimed_battery_volts{.*"r01-s01".*} 12.6$'
        wait_for("the metric", lambda: re.search(metric, get(basin.url("/metrics", "w1")), re.M))
