"""The shipped cache's first relay hangs during missed epochs, or wakes within an epoch."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.cache import nginx
from support.dam import BRACKETED, GOOD, run_dam
from support.system import get_json, status_of, wait_for

PERIOD_S = 5


class Blind(Exception):
    """The dam has no level, though the other relay has every report."""


class WentBack(Exception):
    """`latest` is older than one that the same client has had."""


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, stations=4, witnesses=5, relays=2, period_ms=5000) as basin:
        basin.up()
        wait_for("both relays", lambda: status_of(basin.url("/healthz", "relay2")) == 200)
        yield basin
        os.kill(basin.pid("relay1"), signal.SIGCONT)


@pytest.fixture
def cache(basin: SmallBasin, tmp_path: Path) -> Iterator[str]:
    relays = [basin.cluster.processes[it].http for it in ("relay1", "relay2")]
    with nginx(tmp_path / "nginx", *relays) as cache:
        yield cache


def next_tick_s(basin: SmallBasin) -> float:
    return time.time() + (basin.reach().phase_ms / 1000 - time.time()) % PERIOD_S


def sleep_until(at_s: float) -> None:
    time.sleep(max(0, at_s - time.time()))


def test_a_hung_relay_costs_the_dam_no_bracket(basin, cache, tmp_path) -> None:
    with run_dam(tmp_path / "dam", basin.key_pem(), None, [cache]) as dam:
        dam.wait_until(quality=GOOD)
        for name in ("r01-s01", "r01-s02"):
            basin.kill(name)
        dam.wait_until(quality=BRACKETED)
        sleep_until(next_tick_s(basin) + 2 * PERIOD_S + 1.5)
        assert (before := dam.block()).quality == BRACKETED
        os.kill(basin.pid("relay1"), signal.SIGSTOP)
        after = wait_for("a level", lambda: (it := dam.block()).epoch > before.epoch and it)
        # The next epoch's bracket had expired before any came.
        if (after.epoch - before.epoch - 1) * PERIOD_S + after.age_ms / 1000 > 2 * PERIOD_S:
            raise Blind(before, after)


def test_latest_does_not_go_back_within_an_epoch(basin, cache) -> None:
    def latest() -> int:
        return get_json(f"{cache}/v1/reaches/r01/latest")["epoch"]

    relay = basin.pid("relay1")
    # Several times, since the relay may happen to read its news first.
    for _ in range(8):
        tick_s = next_tick_s(basin) + 4 * PERIOD_S
        # nginx shuns the relay, and is ready to try it again by the tick.
        sleep_until(tick_s - 16)
        os.kill(relay, signal.SIGSTOP)
        latest()
        os.kill(relay, signal.SIGCONT)
        sleep_until(tick_s - 0.5)
        os.kill(relay, signal.SIGSTOP)
        sleep_until(tick_s + 0.5)
        (trial := threading.Thread(target=latest)).start()
        time.sleep(0.1)
        given = latest()
        os.kill(relay, signal.SIGCONT)
        trial.join()
        if latest() < given:
            raise WentBack
