"""The reports behind signed readings, when the witnesses stop together and no relay has them."""

import contextlib
import os
import signal
import time
from collections.abc import Iterator
from http import HTTPStatus
from pathlib import Path

import pytest
from basincheck.rig.basin import kill_and_wait

from support.basin import SmallBasin, small_basin
from support.power import powered
from support.system import get_json, status_of, wait_for

# A witness keeps reports only while a twentieth of a small disk is free.
CARD_SIZE = "200M"


class ReportsLost(Exception):
    """A client was given a reading, and no server has the reports that bound it."""


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, witnesses=5, period_ms=1000, delta_ms=60) as basin:
        yield basin


def next_reading_at_a_witness(basin: SmallBasin) -> int:
    """Returns as soon as it is served, and its epoch began after the call."""
    epoch = int(time.time() * 1000) // basin.plan.period_ms + 3
    url = basin.url(f"/v1/reaches/r01/epochs/{epoch}", "w1")
    time.sleep(epoch * basin.plan.period_ms / 1000 - time.time())
    assert wait_for(f"epoch {epoch}", lambda: get_json(url))["status"] == "signed"
    return epoch


def demand_the_reports(basin: SmallBasin, epochs: list[int]) -> None:
    basin.start("relay1")
    # A relay asks the witnesses for what it lacks every six epochs.
    resumed = wait_for("a new reading", basin.next_outcome)["epoch"]
    wait_for("more readings", lambda: basin.latest()["epoch"] >= resumed + 14)
    urls = [basin.url(f"/v1/reaches/r01/epochs/{it}") for it in epochs]
    assert all(get_json(url)["status"] == "signed" for url in urls)
    if lost := [url for url in urls if status_of(f"{url}/reports") == HTTPStatus.NOT_FOUND]:
        raise ReportsLost(f"{len(lost)} of {len(urls)}")


def stop_the_witnesses(basin: SmallBasin, how: signal.Signals, after_s: float) -> None:
    """Three times, since a witness's write may happen to come first."""
    basin.up()
    basin.kill("relay1")
    witnesses, epochs = basin.plan.witness_names(), []
    for _ in range(3):
        pids = basin.pids(witnesses)
        epochs.append(next_reading_at_a_witness(basin))
        time.sleep(after_s)
        for pid in pids:
            os.kill(pid, how)
        time.sleep(1)
        with contextlib.suppress(ProcessLookupError):
            kill_and_wait(basin.pids(witnesses))
        for name in witnesses:
            basin.start(name)
        url = basin.url("/v1/reaches/r01/latest", "w1")
        wait_for("a new reading", lambda url=url: get_json(url)["epoch"] > epochs[-1] + 3)
    demand_the_reports(basin, epochs)


def test_witnesses_that_crash_later_keep_a_readings_reports(basin: SmallBasin) -> None:
    stop_the_witnesses(basin, signal.SIGKILL, after_s=2.5)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM], ids=lambda it: it.name)
def test_witnesses_that_stop_keep_a_readings_reports(basin: SmallBasin, how) -> None:
    stop_the_witnesses(basin, how, after_s=0)


def test_witnesses_that_lose_power_keep_the_reports(
    basin: SmallBasin, tmp_path: Path
) -> None:
    with powered(basin, tmp_path, CARD_SIZE) as power:
        basin.up()
        basin.kill("relay1")
        epochs = [next_reading_at_a_witness(basin) for _ in range(4)]
        time.sleep(2.5)
        with power.cut(basin.plan.witness_names()):
            pass
        demand_the_reports(basin, epochs)
