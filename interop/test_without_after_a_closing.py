"""An order for every reach, whose `--without` also names a station of a reach that has closed."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.system import BASIN

SWAP = ["--out=w1", "--in=w6"]


class Refused(Exception):
    pass


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, reaches=2, witnesses=5, period_ms=500, delta_ms=35) as basin:
        basin.up()
        yield basin


def close_the_second_reach(basin: SmallBasin) -> None:
    orders = basin.directory.with_name("orders.csv")
    orders.write_text("action,reach,value\nclose,r02,for-good\n")
    basin.command("swap", f"--list={orders}")


def test_a_witness_is_swapped_without_stations_of_two_open_reaches(basin: SmallBasin) -> None:
    basin.command("swap", *SWAP, "--without=r01-s01,r02-s01")


@pytest.mark.xfail(strict=True, raises=Refused, reason="names are sought in the open reaches only")
def test_known_issue_a_closed_reachs_station_in_without_stops_no_swap(basin: SmallBasin) -> None:
    close_the_second_reach(basin)
    argv = [BASIN, "swap", basin.directory, *SWAP, "--without=r01-s01,r02-s01"]
    done = subprocess.run(argv, capture_output=True, text=True)
    basin.reread_cluster()
    if "r02-s01 is of r02, and not of r01" in done.stderr:
        raise Refused
    done.check_returncode()
