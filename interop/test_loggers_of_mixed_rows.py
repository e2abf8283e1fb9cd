"""Sound files of loggers whose rows are not all alike."""

import time

import pytest

from test_gauge_mishaps import FalseLevelError, NoReportError
from test_sensor import samples, station_file  # noqa: F401


@pytest.fixture
def sample_of(station_file, tmp_path):  # noqa: F811
    """Of rows that are a minute apart. `@` stands for a row's time."""

    def sample(lines: list[str]) -> str:
        first_s = int(time.time()) - 60 * len(lines)
        dated = (it.replace("@", str(first_s + 60 * at)) for at, it in enumerate(lines))
        (file := tmp_path / "logger.csv").write_text("\n".join(dated) + "\n")
        keys = f'kind = "logger"\npath = "{file}"\ntrace_start_ms = 0\nmax_age_s = 600\n'
        with samples(station_file(f"[sensor]\n{keys}")) as printed:
            return next(printed)

    return sample


def demand(sample: str, level_mm: int) -> None:
    if sample != f"{level_mm} mm":
        raise NoReportError(sample)


def with_volts_in_every_second_row(step_mm: int) -> list[str]:
    levels_mm = [1000] * 20 + [1000 + step_mm] * 20
    rows = (f"@,{mm}" + ",12.5" * (at % 2) for at, mm in enumerate(levels_mm))
    return ["seconds,level_mm,volts", *rows]


def test_rows_of_two_widths_count_on_a_calm_river(sample_of):
    demand(sample_of(with_volts_in_every_second_row(50)), 1050)


def test_rows_of_two_widths_count_after_a_sudden_rise(sample_of):
    demand(sample_of(with_volts_in_every_second_row(150)), 1150)


def with_a_remark(remark: str) -> list[str]:
    return ["seconds,level_mm,note", "@,1000,", f'@,1000,"{remark}"', *["@,1150,"] * 20]


def test_a_remark_costs_no_later_row(sample_of):
    demand(sample_of(with_a_remark("interval, minutes")), 1150)


@pytest.mark.parametrize(
    "lines",
    [
        with_a_remark("interval, seconds"),
        ["seconds,level_mm,interval,unit", *["@,1150,60,seconds"] * 20],
        ["seconds,parameter,level_mm", *["@,Level mm,1150"] * 20],
        ["seconds,level_mm", "seconds,mm", "@,1000"] * 2 + ["@,1150"],
    ],
    ids=["remark", "unit", "parameter", "repeated units"],
)
def test_a_columns_name_in_a_row_costs_no_later_row(sample_of, lines):
    demand(sample_of(lines), 1150)


def demand_no_level_after(sample_of, row: str) -> None:
    sample = sample_of(["seconds,level_mm,volts", *["@,1000,12.5"] * 5, row, row])
    if not sample.startswith("no report"):
        raise FalseLevelError(sample)


def test_a_missing_level_ends_the_last_one(sample_of):
    demand_no_level_after(sample_of, "@,NaN,12.5")


def test_a_missing_level_in_a_short_row_ends_the_last_one(sample_of):
    demand_no_level_after(sample_of, "@,NaN")
