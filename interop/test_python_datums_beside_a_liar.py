"""The Python client's datums, from a source that gives some proofs and withholds others."""

import contextlib
import re
import threading
from collections.abc import Callable, Iterator
from http.server import BaseHTTPRequestHandler
from pathlib import Path

import pandas as pd
import pytest

from support.basin import SmallBasin
from support.system import free_port, get_json, status_of, wait_for
from test_lists_with_datums import order, steady, to_datum
from test_lying_relays import relay_that
from test_python_client import basin_client


class FalseDatum(Exception):
    """A reading is given under the name of another datum than its own."""


@pytest.fixture(scope="module")
def changed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[SmallBasin, dict]]:
    """A reach on NEW, and one of its readings on OLD."""
    with steady(tmp_path_factory.mktemp("datums")) as basin:
        order(basin, to_datum("OLD", 1, 2, 3))
        old = wait_for("a reading on OLD", lambda: (it := basin.latest()).get("datum") and it)
        order(basin, to_datum("NEW", 1, 2, 3))
        wait_for("a reading on NEW", lambda: basin.latest()["datum"] == "NEW")
        basin.next_outcome()
        key_file(basin).write_bytes(basin.key_pem())
        yield basin, old


def key_file(basin: SmallBasin) -> Path:
    return basin.directory.with_name("r01.pem")


@contextlib.contextmanager
def beside_a_liar(
    basin: SmallBasin, name: str, withheld: str, relents: Callable[[], bool] = lambda: False
) -> Iterator[basin_client.Reach]:
    """The liar calls both datums by that name. The honest source is down."""

    def rename(path: str, body: bytes) -> bytes:
        has_levels = "/epochs" in path or "/history" in path
        return re.sub(rb'(?<=[",])(OLD|NEW)\b', name.encode(), body) if has_levels else body

    def refuse(request: BaseHTTPRequestHandler) -> bool:
        if is_refused := has_proved and withheld in request.path and not relents():
            request.send_error(503)
        return is_refused

    has_proved = False
    with relay_that(basin, rename, instead=refuse) as liar:
        reach = basin_client.Reach("r01", key_file(basin), [liar, f"127.0.0.1:{free_port()}"])
        assert reach.latest().datum == "NEW"
        has_proved = True
        yield reach


def resume_a_stream(basin: SmallBasin, old: dict, withheld: str) -> None:
    """The stream may wait for a proof, and goes on once that comes."""
    given, relents = [], threading.Event()
    with beside_a_liar(basin, "NEW", withheld, relents.is_set) as reach:
        stream = reach.stream(after=old["epoch"] - 1)
        (taker := threading.Thread(target=lambda: given.append(next(stream)), daemon=True)).start()
        taker.join(10)
        relents.set()
        wait_for("the reading", lambda: given)
    if given[0].datum != "OLD":
        raise FalseDatum(given)


def ask_for_a_history(basin: SmallBasin, old: dict, name: str, withheld: str) -> None:
    start = pd.Timestamp(old["time_ms"], unit="ms")
    refusals = basin_client.MixedDatums, basin_client.Unavailable
    with beside_a_liar(basin, name, withheld) as reach, contextlib.suppress(*refusals):
        frame = reach.history(start, "2100-01-01")
        raise FalseDatum(set(zip(frame.level_mm, frame.datum, strict=True)))


def test_a_liar_that_gives_every_proof_renames_nothing(changed) -> None:
    resume_a_stream(*changed, "nothing")
    ask_for_a_history(*changed, "NEW", "nothing")
    ask_for_a_history(*changed, "OLD", "nothing")


def test_a_withheld_roster_renames_nothing_in_a_stream(changed) -> None:
    resume_a_stream(*changed, "/proofs/roster")


def test_a_withheld_roster_hides_no_datum_in_a_history(changed) -> None:
    ask_for_a_history(*changed, "NEW", "/proofs/roster")


def test_a_withheld_present_hides_no_datum_in_a_history(changed) -> None:
    ask_for_a_history(*changed, "OLD", "/present")


def test_a_relay_that_lacks_flood_stages_has_still_caught_up(changed) -> None:
    """After a recovery, a stream goes on only if every source says so."""
    basin, _ = changed
    status = basin.url("/v1/reaches/r01/status")
    wait_for("a failing health check", lambda: status_of(basin.url("/healthz")) == 503)
    wait_for("the warning", lambda: "cannot_warn" in get_json(status).get("warning_codes", []))
    wait_for("a relay that has caught up", lambda: get_json(status)["caught_up"])
