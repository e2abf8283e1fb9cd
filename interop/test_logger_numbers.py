"""Numbers in a logger's file, as programs of other countries write them."""

import subprocess
import time
from pathlib import Path

import pytest

from support.basin import small_basin
from support.system import BASIN, running


def first_sample(tmp_path: Path, level: str) -> str:
    (file := tmp_path / "logger.csv").write_text(f"seconds;level_mm\n{time.time():.0f};{level}\n")
    with small_basin(tmp_path) as basin:
        sensor = f'kind = "logger"\npath = "{file}"\ntrace_start_ms = 0\nmax_age_s = 600\n'
        basin.use_sensor(f"[sensor]\n{sensor}")
        argv = [BASIN, "gauge", basin.config_file("r01-s01")]
        with running(*argv, stdout=subprocess.PIPE, text=True) as process:
            return process.stdout.readline().strip()


@pytest.mark.parametrize(("level", "sample"), [("3.4E3", "3400 mm"), ("3,412E3", "3412 mm")])
def test_a_level_may_have_an_exponent(tmp_path: Path, level: str, sample: str) -> None:
    assert first_sample(tmp_path, level) == sample


def test_a_decimal_comma_before_a_short_exponent_is_read(tmp_path: Path) -> None:
    assert first_sample(tmp_path, "3,4E3") == "3400 mm"
