"""`basin swap --list` beside a liar, which the tests of the `basin` crate cannot start."""

import subprocess

from support.basin import small_basin
from support.system import BASIN


def test_a_station_that_keeps_its_link_and_says_nothing_stops_a_list_before_it_begins(tmp_path):
    swaps = tmp_path / "list.csv"
    swaps.write_text("out,in\nr01-s01,r01-s06\nr01-s02,r01-s07\n")
    with small_basin(tmp_path, stations=5, period_ms=2000, liars={"r01-s05": "silent"}) as basin:
        basin.up()
        basin.next_outcome()
        command = [BASIN, "swap", basin.directory, "--list", swaps, "--timeout-s=3"]
        swap = subprocess.run(command, capture_output=True, text=True)
        assert swap.returncode == 1
        assert "retire" in swap.stderr
        assert "their erasure waits for r01-s05." in swap.stderr
        assert not (basin.directory / "list-numbers").exists()
