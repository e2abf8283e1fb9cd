"""A reach has tables and no datum, and a newcomer gets no table."""

import subprocess
from pathlib import Path

from support.system import BASIN
from test_lists_with_datums import NO_STAGES, order, sheet, steady, tables


class UnwarnedError(Exception):
    pass


def demand_a_warning(tmp_path: Path, vacates: bool) -> None:
    with steady(tmp_path, stations=4) as basin:
        order(basin, tables("NEW", 1, 2, 3, 4))
        if vacates:
            order(basin, ["vacate,r01-s01,,,"])
        rows = sheet(basin, ["swap,r01-s01,r01-s05,,"])
        argv = BASIN, "swap", basin.directory, f"--list={rows}", "--timeout-s=60", NO_STAGES
        said = subprocess.run(argv, capture_output=True, text=True, check=True).stderr
    if "r01-s05 gets no table" not in said:
        raise UnwarnedError(said)


def test_a_swap_warns_of_a_newcomer_without_a_table(tmp_path):
    demand_a_warning(tmp_path, vacates=False)


def test_a_vacant_seats_newcomer_without_a_table_is_warned_of(tmp_path):
    demand_a_warning(tmp_path, vacates=True)
