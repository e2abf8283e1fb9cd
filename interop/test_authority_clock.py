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


@pytest.mark.parametrize("ahead_s, words", [(YEAR_S, "ahead of"), (-60, "behind")])
def test_a_command_blames_a_wrong_clock_and_signs_nothing(basin, tmp_path, ahead_s, words):
    with Clock(tmp_path, ahead_s).for_new_processes():
        with pytest.raises(RigError, match=f"the clock here is [0-9]+ s {words}"):
            basin.command("set", "--tolerance-mm=600", "--timeout-s=30")
    assert not (basin.directory / "charters/r01.toml.rosters").exists()
    basin.command("swap", "--out=r01-s04", "--in=r01-s05", "--timeout-s=60")


def test_an_offline_signer_in_another_time_zone_puts_no_roster_off(basin, tmp_path):
    charter, receipt = f"--charter={basin.directory}/charters/r01.toml", tmp_path / "receipt"
    sign = [BASIN, "order", "set", tmp_path / "order", charter, f"--receipt={receipt}"]
    sign += [f"--authority={basin.directory}/authority.key", "--after-s=2", "--tolerance-mm=600"]
    run([BASIN, "order", "receipt", receipt, charter])
    with Clock(tmp_path, 3600).for_new_processes():
        refused = run(sign, check=False)
    assert refused.returncode == 1 and "the clock here" in refused.stderr
    run(sign)
    run([BASIN, "order", "send", tmp_path / "order", charter])


def test_retire_needs_no_clock(basin, tmp_path):
    basin.kill("r01-s03")
    basin.command("swap", "--out=r01-s04", "--in=r01-s05")
    with Clock(tmp_path, 120).for_new_processes():
        with pytest.raises(RigError, match="r01-s03 of r01 did not confirm"):
            basin.command("retire", "--reach=r01", "--timeout-s=5")
        assert "is settled" in basin.command("retire", "--reach=r01", "--without=r01-s03")
