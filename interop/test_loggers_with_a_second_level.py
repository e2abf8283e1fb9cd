"""Remarks and faults beside a second column of levels, and dated headers that add a column."""

import pytest

from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_loggers_overlooked_headers import demand_no_other_level
from test_sensor import station_file  # noqa: F401

HEADER = "seconds,level_mm,max_mm"
LINES = {
    "remark": ["Site visit, cleaned sensor, all well"],
    "restart": [HEADER, "s,mm,mm", ",Avg,Max"],
    "fault": ["@,ERR,ERR,no echo"],
    "flags": ["@,1000,1004,WARN,battery,door"],
}


def in_a_slow_rise(lines: list[str]) -> list[str]:
    return [HEADER, *["@,1000,1004"] * 5, *lines, *["@,1010,1014"] * 15]


def test_a_second_level_costs_no_row(sample_of):  # noqa: F811
    demand(sample_of(in_a_slow_rise([])), 1010)


@pytest.mark.parametrize("lines", LINES.values(), ids=LINES)
def test_words_beside_a_second_level_cost_no_later_row(sample_of, lines):  # noqa: F811
    demand(sample_of(in_a_slow_rise(lines)), 1010)


def with_a_new_column(first_cell: str) -> list[str]:
    earlier = ["seconds,level_mm,volts", *["@,1150,12.6"] * 5]
    return [*earlier, f"{first_cell},battery_mv,level_mm", *["@,12600,1150"] * 15]


def test_a_header_that_moves_the_level_gives_no_other(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(with_a_new_column("time")))


def test_nor_does_a_dated_one(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(with_a_new_column("@")))
