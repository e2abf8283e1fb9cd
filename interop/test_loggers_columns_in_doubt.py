"""Doubts about a logger's columns that the next row alone would settle the wrong way."""

import pytest

from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_loggers_overlooked_headers import demand_no_other_level
from test_sensor import station_file  # noqa: F401

NEW_HEADERS = ["time,{},level_mm", "# seconds,{},level_mm", "@,1000,36seconds,{},level_mm"]
# The header, the rows above a bad row, that row, and the rows below it.
FAULTS = {
    "flash flood": ("status", ["@,200,OK"] * 5, "@,ERR,FAULT", []),
    "warming up": ("status", ["@,1150,OK"] * 5, "@,ERR,FAULT", ["@,0,WARM"]),
    "fault code": ("status", ["@,1150,OK", "@,65535,FAULT"], "@,ERR,FAULT", []),
    "second sensor": ("status,spare_mm", ["@,1146,OK,1149"] * 5, "@,ERR,FAULT,1148", []),
    "torn header": ("status,spare_mm", ["@,1146,OK,1149"] * 5, "seconds,lev", []),
}


def moved(header: str, column: str, value: int, first_level: str) -> list[str]:
    earlier = [f"seconds,level_mm,{column}", *[f"@,1000,{value}"] * 5]
    return [*earlier, header.format(column), f"@,{value},{first_level}", *[f"@,{value},1150"] * 15]


@pytest.mark.parametrize("header", NEW_HEADERS)
def test_a_header_that_moves_the_level_gives_no_other(sample_of, header):  # noqa: F811
    demand_no_other_level(sample_of(moved(header, "battery_mv", 3600, "1150")))


@pytest.mark.parametrize("header", NEW_HEADERS)
@pytest.mark.parametrize("row", [("battery_mv", 3600, ""), ("air_hpa", 1013, "1150")], ids=str)
def test_no_row_outweighs_such_a_header(sample_of, header, row):  # noqa: F811
    demand_no_other_level(sample_of(moved(header, *row)))


def with_a_fault(name: str, *, has_the_bad_row: bool) -> list[str]:
    columns, above, bad, below = FAULTS[name]
    sound = "@,1150,OK" + ",1147" * columns.count(",")
    return [f"seconds,level_mm,{columns}", *above, *[bad] * has_the_bad_row, *below, *[sound] * 15]


@pytest.mark.parametrize("name", FAULTS)
def test_the_rows_count_without_the_bad_one(sample_of, name):  # noqa: F811
    demand(sample_of(with_a_fault(name, has_the_bad_row=False)), 1150)


@pytest.mark.parametrize("name", FAULTS)
def test_a_bad_row_with_two_words_costs_no_other(sample_of, name):  # noqa: F811
    demand(sample_of(with_a_fault(name, has_the_bad_row=True)), 1150)
