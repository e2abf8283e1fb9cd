"""A logger gets a new program, and appends its new header."""

import pytest

from test_gauge_mishaps import FalseLevelError
from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_sensor import station_file  # noqa: F401

OLD = ["seconds,level_mm,volts", *["@,3400,12"] * 6]


def demand_the_new_column(sample: str) -> None:
    if sample == "17 mm":
        raise FalseLevelError(sample)
    demand(sample, 3410)


def test_a_new_header_moves_the_level(sample_of):  # noqa: F811
    demand_the_new_column(sample_of([*OLD, "seconds,temp,level_mm", *["@,17,3410"] * 8]))


@pytest.mark.parametrize("name", ["temp_2105123456", 'rain 8" gauge'])
def test_a_new_header_with_an_odd_name_moves_the_level(sample_of, name):  # noqa: F811
    demand_the_new_column(sample_of([*OLD, f"seconds,{name},level_mm", *["@,17,3410"] * 8]))


def test_a_new_header_adds_a_first_column_and_renames_the_last(sample_of):  # noqa: F811
    demand(sample_of([*OLD, "record,seconds,level_mm,battery", *["7,@,3410,12"] * 12]), 3410)


def test_a_new_header_adds_a_first_column(sample_of):  # noqa: F811
    demand(sample_of([*OLD, "record,seconds,level_mm,volts", *["7,@,3410,12"] * 12]), 3410)
