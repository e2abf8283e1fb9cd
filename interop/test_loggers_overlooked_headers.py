"""Headers of a logger's file that put another column in the level's place."""

import pytest

from test_gauge_mishaps import FalseLevelError
from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_sensor import station_file  # noqa: F401

HEADER = "seconds,level_mm,volts"
EARLIER = [HEADER, *["@,1000,12"] * 5]


def demand_no_other_level(sample: str) -> None:
    if sample != "1150 mm" and not sample.startswith("no report"):
        raise FalseLevelError(sample)


@pytest.mark.parametrize(
    ("lines", "row"),
    [
        (["seconds,lev", HEADER], "@,1150,12"),
        ([*EARLIER, f"seconds,lev{HEADER}"], "@,1150,12"),
        ([*EARLIER, "seconds,volts,level_mm"], "@,12,1150"),
    ],
)
def test_the_level_is_found_below_a_torn_or_new_header(sample_of, lines, row):  # noqa: F811
    demand(sample_of([*lines, *[row] * 15]), 1150)


@pytest.mark.parametrize(
    ("lines", "row"),
    [
        ([f"seconds,lev{HEADER}"], "@,1150,12"),
        ([f"seconds,lev\0\0\0{HEADER}"], "@,1150,12"),
        ([*EARLIER, "seconds,voseconds,volts,level_mm,temp"], "@,12,1150,17"),
    ],
    ids=["first", "first with zeros", "new"],
)
def test_a_header_after_its_own_torn_copy(sample_of, lines, row):  # noqa: F811
    demand_no_other_level(sample_of([*lines, *[row] * 15]))


@pytest.mark.parametrize("header", ["time,volts,stage_mm", "Time (s),Volts,Level (mm)"])
def test_a_header_with_neither_name(sample_of, header):  # noqa: F811
    demand_no_other_level(sample_of([*EARLIER, header, *["@,12,1150"] * 15]))
