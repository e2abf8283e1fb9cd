"""Damaged lines of a logger's file that name a column."""

import pytest

from test_gauge_mishaps import FalseLevelError
from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_sensor import station_file  # noqa: F401

PLAIN = "seconds,level_mm,volts", "@,{},12"


@pytest.mark.parametrize(
    ("header", "row", "bad"),
    [
        (*PLAIN, "seconds,lev@,ERR,12"),
        (*PLAIN, "seconds,levsec@,1000,12"),
        (*PLAIN, "interval,seconds,60"),
        ("seconds,parameter,level_mm", "@,Level mm,{}", ",Level mm,1000"),
        ("parameter,seconds,level_mm", "Level mm,@,{}", "Level mm,17Level mm,@,1000"),
    ],
)
def test_a_bad_row_with_a_name_costs_no_later_row(sample_of, header, row, bad):  # noqa: F811
    demand(sample_of([header, *[row.format(1000)] * 5, bad, *[row.format(1150)] * 15]), 1150)


@pytest.mark.parametrize(
    ("lines", "row"),
    [
        (["seconds,levseconds,level_mm,volts,temp"], "@,1150,12,17"),
        ([PLAIN[0], "", "seconds,temp"], "@,17"),
    ],
)
def test_a_new_header_after_a_copy_gives_no_false_level(sample_of, lines, row):  # noqa: F811
    sample = sample_of([PLAIN[0], *["@,1000,12"] * 5, *lines, *[row] * 15])
    if sample in ("12 mm", "17 mm"):
        raise FalseLevelError(sample)
