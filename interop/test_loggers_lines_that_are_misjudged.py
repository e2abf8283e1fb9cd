"""Headers that look like a torn copy or a bad row, and rows that look like a header."""

import pytest

from test_gauge_mishaps import NoReportError
from test_loggers_of_mixed_rows import demand, sample_of  # noqa: F401
from test_loggers_overlooked_headers import demand_no_other_level
from test_sensor import station_file  # noqa: F401

WITH_A_BATTERY = ["seconds,level_mm,battery_mv", *["@,1000,12600"] * 5]


def in_centimetres(name: str) -> list[str]:
    return ["seconds,level_mm", *["@,1000"] * 5, f"seconds,{name}", *["@,115"] * 15]


def test_a_renamed_column_gives_no_level(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(in_centimetres("stage")))


def test_a_column_that_is_renamed_level_gives_none(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(in_centimetres("level")))


def with_moved_columns(first_cell: str) -> list[str]:
    return [*WITH_A_BATTERY, f"{first_cell},battery,stage", *["@,12600,1150"] * 15]


def test_a_header_of_other_names_gives_no_other_level(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(with_moved_columns("time")))


def test_a_dated_header_gives_no_other_level(sample_of):  # noqa: F811
    demand_no_other_level(sample_of(with_moved_columns("@")))


def with_an_alarm(channel: str) -> list[str]:
    return [*WITH_A_BATTERY, f"@,1000,12600,ALARM,high,{channel}", *["@,1010,12600"] * 15]


def test_an_alarm_costs_no_later_row(sample_of):  # noqa: F811
    demand(sample_of(with_an_alarm("battery_mv")), 1010)


@pytest.mark.xfail(strict=True, raises=NoReportError, reason="it passes for a header")
def test_known_issue_an_alarm_that_names_the_level_costs_no_later_row(sample_of):  # noqa: F811
    demand(sample_of(with_an_alarm("level_mm")), 1010)
