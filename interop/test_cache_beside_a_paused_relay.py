"""The shipped cache says no less than it has said, when its first relay wakes from a pause."""

import json
import os
import signal
import threading
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.cache import nginx
from support.system import get_json, status_of, wait_for

REACH = "/v1/reaches/r01"
# nginx asks a relay that has failed again after 10 to 11 s.
SHUNNED_S = 10


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, witnesses=5, relays=2, period_ms=1000, delta_ms=60) as basin:
        basin.up()
        wait_for("both relays", lambda: status_of(basin.url("/healthz", "relay2")) == 200)
        yield basin


@pytest.fixture
def cache(basin: SmallBasin, tmp_path: Path) -> Iterator[str]:
    relays = [basin.cluster.processes[it].http for it in ("relay1", "relay2")]
    with nginx(tmp_path / "nginx", *relays) as cache:
        yield cache


def tell_the_first_relay(basin: SmallBasin, what: signal.Signals) -> None:
    for pid in basin.pids(["relay1"]):
        os.kill(pid, what)


def outcomes(cache: str, path: str = f"{REACH}/stream") -> Iterator[dict]:
    """Like any client, it resumes a stream that has ended."""
    headers: dict[str, str] = {}
    for _ in range(5):
        request = urllib.request.Request(f"{cache}{path}", headers=headers)
        with urllib.request.urlopen(request, timeout=20) as stream:
            for line in stream:
                if line.startswith(b"data: "):
                    outcome = json.loads(line.removeprefix(b"data: "))
                    headers = {"Last-Event-ID": str(outcome["epoch"])}
                    yield outcome


def test_a_stream_calls_no_epoch_unknown_that_the_other_relay_has(basin, cache) -> None:
    stream = outcomes(cache)
    first = next(stream)["epoch"]
    tell_the_first_relay(basin, signal.SIGSTOP)
    try:
        latest = basin.url(f"{REACH}/latest", "relay2")
        wait_for("readings", lambda: get_json(latest)["epoch"] >= first + 3)
    finally:
        tell_the_first_relay(basin, signal.SIGCONT)
    given = [next(stream) for _ in range(3)]
    assert [it["epoch"] for it in given] == [first + 1, first + 2, first + 3]
    assert "unknown" not in [it["status"] for it in given]


def test_latest_does_not_go_back(basin, cache) -> None:
    latest = f"{cache}{REACH}/latest"
    tell_the_first_relay(basin, signal.SIGSTOP)
    get_json(latest)
    tell_the_first_relay(basin, signal.SIGCONT)
    # The second pause is too short for the relay to notice, and ends as the cache returns to it.
    time.sleep(SHUNNED_S - 1.4)
    tell_the_first_relay(basin, signal.SIGSTOP)
    waking = threading.Timer(0.1, tell_the_first_relay, [basin, signal.SIGCONT])
    try:
        time.sleep(1.3)
        given = get_json(latest)["epoch"]
        time.sleep(1.1)
    finally:
        waking.start()
    assert get_json(latest)["epoch"] >= given
    waking.join()


def test_nor_does_the_stream_of_all_reaches_say_unknown(basin, cache) -> None:
    stream = outcomes(cache, "/v1/stream")
    next(stream)
    # Three times, since the relay may happen to read its news first.
    for _ in range(3):
        tell_the_first_relay(basin, signal.SIGSTOP)
        time.sleep(4)
        tell_the_first_relay(basin, signal.SIGCONT)
        assert "unknown" not in [next(stream)["status"] for _ in range(7)]


def open_a_stream_in_an_outage(basin: SmallBasin, cache: str, paused: list[str]) -> None:
    """The stream resumes after the last reading, as a client's does."""
    pids = basin.pids([*paused, "w1", "w2", "w3"])
    headers = {"Last-Event-ID": str(basin.latest()["epoch"])}
    for pid in pids:
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(3.5)
        request = urllib.request.Request(f"{cache}{REACH}/stream", headers=headers)
        with urllib.request.urlopen(request, timeout=15) as stream:
            assert stream.readline()
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_a_stream_opens_in_an_outage(basin, cache) -> None:
    open_a_stream_in_an_outage(basin, cache, [])


def test_a_stream_opens_in_an_outage_beside_a_hung_relay(basin, cache) -> None:
    open_a_stream_in_an_outage(basin, cache, ["relay2"])
