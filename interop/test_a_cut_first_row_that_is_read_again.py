"""A day's file whose first row is cut short, and which changes without gaining a row."""

import time

import pytest

from test_gauge_mishaps import FalseLevelError
from test_sensor import samples, station_file  # noqa: F401

HEADER = "seconds,level_mm,volts\n"


def follow_a_new_file(station_file, file, addition: str) -> None:  # noqa: F811
    now_s = int(time.time())
    cut = f"{HEADER}{now_s - 20},34\n"
    whole = f"{cut}{now_s - 10},3410,12\n"
    file.write_text(f"{HEADER}{now_s - 30},3410,12\n")
    keys = f'kind = "logger"\npath = "{file}"\ntrace_start_ms = 0\nmax_age_s = 600\n'
    with samples(station_file(f"[sensor]\n{keys}")) as printed:
        seen = [next(printed)]
        for text in cut, whole, whole + addition.replace("@", str(now_s)):
            (draft := file.with_suffix(".draft")).write_text(text)
            draft.rename(file)
            seen += [next(printed) for _ in range(4)]
    if "34 mm" in seen:
        raise FalseLevelError(seen)


def test_a_cut_first_row_gives_no_level_as_rows_follow(station_file, tmp_path):  # noqa: F811
    follow_a_new_file(station_file, tmp_path / "logger.csv", "@,3410,12\n")


@pytest.mark.parametrize("addition", ["", "@,34"], ids=["copied again", "half a row"])
def test_nor_does_it_when_the_file_is_read_again(station_file, tmp_path, addition):  # noqa: F811
    follow_a_new_file(station_file, tmp_path / "logger.csv", addition)
