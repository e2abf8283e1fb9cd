"""`/healthz` at a witness that restarts while a reach is parked."""

import contextlib
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.system import get_json, status_of, wait_for


def park_two_reaches(basin: SmallBasin) -> None:
    for path in basin.directory.glob("nodes/w?/config.toml"):
        settings = 'reaches_feeding_dams = ["r02"]\nmax_served_reaches = 2\n'
        path.write_text(settings + path.read_text())
    basin.up()


def age_s(basin: SmallBasin) -> float:
    return time.time() - get_json(basin.url("/v1/reaches/r01/latest", "w5"))["epoch"]


def test_a_healthy_witness_gives_a_parked_reachs_latest(tmp_path):
    with small_basin(tmp_path, reaches=3, witnesses=5, period_ms=1000) as basin:
        park_two_reaches(basin)
        for _ in range(3):
            wait_for("the end of a turn", lambda: 4 < age_s(basin) < 8)
            basin.kill("w1")
            basin.command("up", "--detach")
            wait_for("its health", lambda: status_of(basin.url("/healthz", "w1")) == 200)
            assert status_of(basin.url("/v1/reaches/r01/latest", "w1")) == 200


def ask(basin: SmallBasin, server: str, leaf: str) -> dict:
    """Empty if the server refuses, or is not up yet."""
    with contextlib.suppress(OSError):
        return get_json(basin.url(f"/v1/reaches/r01/{leaf}", server))
    return {}


@pytest.fixture
def after_a_missed_turn(tmp_path: Path) -> Iterator[tuple[SmallBasin, int]]:
    """`w1` has been back for five epochs. The epoch is the last of the turn that it has missed."""
    with small_basin(tmp_path, reaches=3, witnesses=5, period_ms=1000) as basin:
        park_two_reaches(basin)
        wait_for("the end of a turn", lambda: age_s(basin) > 4)
        basin.kill("w1")
        wait_for("the next turn", lambda: age_s(basin) < 3)
        wait_for("its end", lambda: age_s(basin) > 4)
        basin.start("w1")
        time.sleep(5)
        yield basin, ask(basin, "w5", "latest")["epoch"]


def test_a_witness_that_missed_a_turn_gives_no_old_latest(after_a_missed_turn):
    basin, newest = after_a_missed_turn
    assert ask(basin, "w1", "latest").get("epoch", newest) >= newest


def test_a_witness_that_missed_a_turn_gives_its_readings(after_a_missed_turn):
    basin, newest = after_a_missed_turn
    assert ask(basin, "w1", f"epochs/{newest}").get("status") == "signed"
