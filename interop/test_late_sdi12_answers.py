"""An SDI-12 sensor behind a link that holds its answers back, for less than the 8 s allowed."""

import contextlib
import os
import subprocess
import threading
import time
import tty
from collections.abc import Iterator
from pathlib import Path

from support.basin import small_basin
from support.sdi12 import crc
from support.system import BASIN, running

MAX_AGE_S = 4


@contextlib.contextmanager
def clock_as_a_sensor(delay_s: float) -> Iterator[tuple[str, float]]:
    """Its level in mm is the age of the test in ms when it heard `3RC0!`."""
    far, near = os.openpty()
    tty.setraw(near)
    began, timers = time.monotonic(), []

    def serve() -> None:
        with contextlib.suppress(OSError):
            while character := os.read(far, 1):
                if character == b"!":
                    text = f"3+{time.monotonic() - began:.3f}"
                    answer = f"{text}{crc(text)}\r\n".encode()
                    timers.append(threading.Timer(delay_s, os.write, [far, answer]))
                    timers[-1].start()

    (thread := threading.Thread(target=serve)).start()
    try:
        yield os.ttyname(near), began
    finally:
        os.close(near)
        thread.join()
        for timer in timers:
            timer.cancel()
            timer.join()
        os.close(far)


def ages_s(tmp_path: Path, delay_s: float, samples: int) -> list[float]:
    """Of each level that `basin gauge` gives."""
    with small_basin(tmp_path) as basin, clock_as_a_sensor(delay_s) as (device, began):
        basin.use_sensor(f"""[sensor]
            kind = "sdi12"
            device = "{device}"
            address = "3"
            adapter_baud = 9600
            measure = "RC0"
            max_age_s = {MAX_AGE_S}
            scale_mm = 1000.0
            offset_mm = 0
            valid = [0.0, 1000.0]
        """)
        argv = [BASIN, "gauge", basin.config_file("r01-s01"), "--every-ms=2000"]
        with running(*argv, stdout=subprocess.PIPE, text=True) as process:
            lines = ((process.stdout.readline(), time.monotonic()) for _ in range(samples))
            levels = [(line.split()[0], at) for line, at in lines if line.endswith(" mm\n")]
    return [at - began - int(level_mm) / 1000 for level_mm, at in levels]


def test_a_prompt_answer_to_a_command_that_only_fetches_is_fresh(tmp_path: Path) -> None:
    ages = ages_s(tmp_path, delay_s=0, samples=3)
    assert ages and min(ages) < MAX_AGE_S


def test_a_late_answer_to_a_command_that_only_fetches_is_not_taken_for_the_next(
    tmp_path: Path,
) -> None:
    assert ages_s(tmp_path, delay_s=7, samples=6) == []
