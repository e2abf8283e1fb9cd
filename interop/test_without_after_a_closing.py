"""An order for every reach, whose `--without` also names a station of a reach that has closed."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from basincheck.rig.basin import RigError

from support.basin import SmallBasin, small_basin

SWAP = ["--out=w1", "--in=w6"]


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


def test_a_closed_reachs_station_in_without_stops_no_swap(basin: SmallBasin) -> None:
    close_the_second_reach(basin)
    with pytest.raises(RigError, match="r02-s01 is of r02, which has closed"):
        basin.command("retire", "--reach=r01", "--without=r02-s01")
    basin.command("swap", *SWAP, "--without=r01-s01,r02-s01")
