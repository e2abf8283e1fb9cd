"""Gauges' commands that the manual of 0.3.0 allowed, now that a command is confined."""

import subprocess
import threading
import time

import pytest

from support.system import BASIN
from test_sensor import samples, script, station_file  # noqa: F401

SCRATCH = "echo 3.4 $(date +%s) >new.csv && mv new.csv last.csv && cat last.csv"


class NoLevelError(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=NoLevelError, reason="the check only makes a note")
def test_known_issue_a_command_with_a_scratch_file_works_or_fails_the_check(
    station_file,  # noqa: F811
):
    """A station that passes the check is ready for the next wire format."""
    config = station_file(script(SCRATCH))
    with samples(config) as lines:
        said = next(lines)
    if said != "3400 mm" and subprocess.run([BASIN, "check", config]).returncode == 0:
        raise NoLevelError(said)


def test_a_command_makes_a_scratch_file_in_a_directory_of_its_own(station_file):  # noqa: F811
    config = station_file(script(SCRATCH, dir="work"))
    config.with_name("work").mkdir()
    with samples(config) as lines:
        assert next(lines) == "3400 mm"


@pytest.mark.xfail(strict=True, raises=NoLevelError, reason="a rule is for one inode")
def test_known_issue_a_slow_command_reads_a_file_that_is_often_replaced(
    station_file,  # noqa: F811
):
    config, ended = station_file(script("sleep 1; cat level")), threading.Event()

    def log() -> None:
        while not ended.wait(0.05):
            config.with_name("level.new").write_text(f"3.4 {int(time.time())}\n")
            config.with_name("level.new").replace(config.with_name("level"))

    logger = threading.Thread(target=log)
    logger.start()
    try:
        with samples(config) as lines:
            said = next(lines)
    finally:
        ended.set()
        logger.join()
    if said != "3400 mm":
        raise NoLevelError(said)
