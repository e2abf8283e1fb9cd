"""Loggers and gauges after a power cut, a new program or a fault code."""

import time

import pytest

from support.gauge import tcp_gauge
from test_sensor import samples, station_file  # noqa: F401


class FalseLevelError(Exception):
    pass


class NoReportError(Exception):
    pass


@pytest.fixture
def first_sample(station_file, tmp_path):  # noqa: F811
    """Of a logger's file, in which `{0}`, `{1}` and `{2}` are the times of its last rows."""

    def sample(text: str) -> str:
        times = (int(time.time()) - age_s for age_s in (30, 20, 10))
        (file := tmp_path / "logger.csv").write_text(text.format(*times))
        keys = f'kind = "logger"\npath = "{file}"\ntrace_start_ms = 0\nmax_age_s = 600\n'
        with samples(station_file(f"[sensor]\n{keys}")) as lines:
            return next(lines)

    return sample


def demand_no_other_level(sample: str, *levels_mm: int) -> None:
    if not sample.startswith("no report") and sample not in [f"{it} mm" for it in levels_mm]:
        raise FalseLevelError(sample)


def test_a_last_column_may_be_empty(first_sample):
    assert first_sample("seconds,level_mm,note\n{0},3410,\n{1},3411,\n{2},3412,\n") == "3412 mm"


@pytest.mark.parametrize("end", [",", ""])
def test_a_row_that_is_torn_before_its_level_gives_no_false_one(first_sample, end):
    text = "seconds,level_mm,note\n{0},3410;{0},3411;{1},{2},3412;".replace(";", f"{end}\n")
    demand_no_other_level(first_sample(text), 3411, 3412)


def test_a_logger_may_repeat_its_header(first_sample):
    header = "seconds,level_mm,volts\n"
    assert first_sample(header + "{0},3410,12\n" + header + "{2},3412,12\n") == "3412 mm"


@pytest.mark.parametrize(
    "rest", ["seconds,volts,level_mm\n{2},12,3412\n", "seconds,level_cm,volts\n{2},341,12\n"]
)
def test_rows_below_another_header_give_no_false_level(first_sample, rest):
    demand_no_other_level(first_sample("seconds,level_mm,volts\n{0},3410,12\n" + rest), 3410, 3412)


def test_a_logger_may_always_leave_out_its_last_column(first_sample):
    assert first_sample("seconds,level_mm,note\n{0},3410\n{1},3411\n{2},3412\n") == "3412 mm"


@pytest.mark.parametrize(
    "rows", ["{2},3412\n", "1700000000,3000,12\n" * 120 + "{2},3412\n" * 50], ids=["one", "later"]
)
def test_whole_rows_without_the_last_column_count(first_sample, rows):
    if (sample := first_sample("seconds,level_mm,volts\n" + rows)) != "3412 mm":
        raise NoReportError(sample)


def swapped(value: int) -> int:
    return int.from_bytes(value.to_bytes(2), "little")


def sample_after(code: int, valid: list[int], configure) -> str:
    """The gauge sends its low byte first, which the station has not been told."""
    with tcp_gauge(swapped(code)) as gauge, samples(configure(gauge.sensor(valid=valid))) as lines:
        before = next(lines)
        while "answer" in before:
            before = next(lines)
        gauge.registers = [swapped(1036)]
        return next(it for it in lines if it != before and "answer" not in it)


def test_a_level_proves_no_wrong_byte_order(station_file):  # noqa: F811
    assert "unchecked" in sample_after(1000, [0, 10_000], station_file)


@pytest.mark.parametrize(("code", "highest"), [(0x8000, 10_000), (9999, 4500)])
def test_a_fault_code_proves_no_wrong_order(station_file, code, highest):  # noqa: F811
    demand_no_other_level(sample_after(code, [0, highest], station_file), 1036)


@pytest.mark.xfail(strict=True, raises=FalseLevelError, reason="it looks like no code")
def test_known_issue_an_odd_fault_code_proves_no_wrong_order(station_file):  # noqa: F811
    demand_no_other_level(sample_after(0x8A01, [0, 10_000], station_file), 1036)


@pytest.mark.xfail(strict=True, raises=FalseLevelError, reason="no row above shows the width")
def test_known_issue_a_first_row_that_is_cut_and_then_ended_gives_no_level(first_sample):
    demand_no_other_level(first_sample("seconds,level_mm,volts\n{2},34\n"))


@pytest.mark.xfail(strict=True, raises=FalseLevelError, reason="the first has made the width usual")
def test_known_issue_a_second_cut_row_gives_no_level(first_sample):
    text = "seconds,level_mm,volts\n{0},3410,12\n{1},34\n{2},34\n"
    demand_no_other_level(first_sample(text), 3410)


@pytest.mark.xfail(strict=True, raises=FalseLevelError, reason="it looks like a row that was cut")
def test_known_issue_a_whole_short_row_counts_after_a_steep_fall(first_sample):
    demand_no_other_level(first_sample("seconds,level_mm,volts\n{1},3410,12\n{2},341\n"), 341)


def test_a_line_of_words_with_a_columns_name_costs_no_later_row(first_sample):
    text = "seconds,level_mm\n{0},3410\nclock set, seconds\n{2},3412\n"
    if (sample := first_sample(text)) != "3412 mm":
        raise NoReportError(sample)
