"""A clock that was wrong on the authority's machine does no harm once it is right."""

import subprocess

import pytest

from basincheck.rig.basin import RigError
from support.basin import small_basin
from support.clock import Clock
from support.system import BASIN

YEAR_S = 365 * 24 * 3600


def run(argv, check=True):
    return subprocess.run(argv, check=check, capture_output=True, text=True, timeout=90)


@pytest.fixture
def basin(tmp_path):
    with small_basin(tmp_path, stations=4) as basin:
        basin.up()
        yield basin


@pytest.mark.parametrize("ahead_s", [YEAR_S, -60])
def test_a_command_with_a_wrong_clock_puts_no_roster_off(basin, tmp_path, ahead_s):
    with Clock(tmp_path, ahead_s).for_new_processes():
        assert "is in force" in basin.command("set", "--tolerance-mm=600", "--timeout-s=30")
    basin.command("swap", "--out=r01-s04", "--in=r01-s05", "--timeout-s=60")


@pytest.mark.parametrize("ahead_s", [YEAR_S, -YEAR_S])
def test_a_plan_is_made_signed_and_sent_whatever_the_clocks_say(basin, tmp_path, ahead_s):
    changes, plan, orders = (tmp_path / name for name in ("list.csv", "plan", "orders"))
    changes.write_text("action,name,value\nset,tolerance_mm,600\n")
    key = f"--authority={basin.directory}/authority.key"
    with Clock(tmp_path, ahead_s).for_new_processes():
        run([BASIN, "plan", basin.directory, changes, "-o", plan])
        run([BASIN, "order", "sign", plan, "-o", orders, key, "--yes"])
        assert "roster 1 is in force" in run([BASIN, "order", "send", orders]).stderr


def test_retire_needs_no_clock(basin, tmp_path):
    basin.kill("r01-s03")
    basin.command("swap", "--out=r01-s04", "--in=r01-s05")
    with Clock(tmp_path, 120).for_new_processes():
        with pytest.raises(RigError, match="r01-s03 of r01 did not confirm"):
            basin.command("retire", "--reach=r01", "--timeout-s=5")
        assert "is settled" in basin.command("retire", "--reach=r01", "--without=r01-s03")
