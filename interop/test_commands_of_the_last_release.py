"""Gauges' commands that the manual of 0.3.0 allowed, now that a command can be confined."""

import subprocess
import threading
import time
import tomllib

import pytest

from support.system import BASIN, free_port
from test_sensor import basin_says, samples, script, station_file  # noqa: F401

SCRATCH = "echo 3.4 $(date +%s) >new.csv && mv new.csv last.csv && cat last.csv"
CONFINED = {"dir": "work", "confined": True}


def test_a_command_with_a_scratch_file_goes_on_working(station_file):  # noqa: F811
    config = station_file(script(SCRATCH))
    with samples(config) as lines:
        assert next(lines) == "3400 mm"
    checked = subprocess.run([BASIN, "check", config], capture_output=True, text=True, timeout=60)
    assert checked.returncode == 0 and "`confined = true`" in checked.stdout + checked.stderr


def test_a_command_makes_a_scratch_file_in_a_directory_of_its_own(station_file):  # noqa: F811
    config = station_file(script(SCRATCH, **CONFINED))
    config.with_name("work").mkdir()
    with samples(config) as lines:
        assert next(lines) == "3400 mm"


def test_a_confined_command_is_refused_a_directory_of_the_stations(station_file):  # noqa: F811
    for shared in [".", "..", "data/work", "../../charters"]:
        config = station_file(script(SCRATCH, dir=shared, confined=True))
        for command in ["check", "gauge", "station"]:
            argv = [BASIN, command, config]
            done = subprocess.run(argv, capture_output=True, text=True, timeout=60)
            assert done.returncode and "`dir` of its own" in done.stdout + done.stderr, done


@pytest.mark.parametrize("keys", [{}, CONFINED], ids=["as in 0.3.0", "confined"])
def test_a_slow_command_reads_a_file_that_is_often_replaced(station_file, keys):  # noqa: F811
    config, ended = station_file(script("sleep 1; cat level", **keys)), threading.Event()
    place = config.parent / keys.get("dir", ".")
    place.mkdir(exist_ok=True)

    def log() -> None:
        while not ended.wait(0.05):
            (place / "level.new").write_text(f"3.4 {int(time.time())}\n")
            (place / "level.new").replace(place / "level")

    logger = threading.Thread(target=log)
    logger.start()
    try:
        with samples(config) as lines:
            assert next(lines) == "3400 mm"
    finally:
        ended.set()
        logger.join()


def test_join_confines_a_new_command_that_has_a_directory_of_its_own(tmp_path):
    (tmp_path / "authority").write_text(basin_says("keygen", tmp_path / "authority.key")[1])
    desk = ["--authority", tmp_path / "authority", "--witnesses", f"127.0.0.1:{free_port()}"]
    assert basin_says("enrol", tmp_path / "desk", *desk)[0]
    (tmp_path / "logger").mkdir()
    own = str(tmp_path / "logger")
    for name, keys, confined in [
        ("r01-s01", {"dir": own}, True),
        ("r01-s02", {"dir": own, "confined": False}, False),
        ("r01-s03", {"dir": str(tmp_path)}, None),
        ("r01-s04", {}, None),
    ]:
        (tmp_path / "sensor.toml").write_text(script(SCRATCH, **keys))
        site = ["--sensor", tmp_path / "sensor.toml", "--dir", tmp_path / name, "--no-start"]
        for _ in range(2):
            assert basin_says("join", tmp_path / "desk/basin.enrolment", "station", name, *site)[0]
        config = tmp_path / name / "config.toml"
        assert tomllib.loads(config.read_text())["sensor"].get("confined") is confined
        with samples(config) as lines:
            assert next(lines) == "3400 mm"
