"""A real reach's answer to a challenge, under a foreign library, and dams that start on it."""

import base64
import contextlib
import hashlib
import http.client
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key

from support.basin import SmallBasin, small_basin
from support.cache import nginx
from support.dam import BRACKETED, GOOD, run_dam
from support.system import get_json, status_of, wait_for

ROOT = "/v1/reaches/r01"
PERIOD_MS = 1000


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, stations=6, witnesses=4, period_ms=PERIOD_MS) as basin:
        basin.up()
        yield basin


@pytest.fixture
def cache(basin: SmallBasin, tmp_path: Path) -> Iterator[str]:
    relay = basin.cluster.processes["relay1"].http
    with nginx(tmp_path / "nginx", relay, relay) as address:
        yield address


def challenge(server: str, by: str) -> tuple[dict, bytes] | None:
    """The answer, and the text that it must be a signature of."""
    signed = os.urandom(32)
    if not (answer := get_json(f"{server}{ROOT}/challenge?nonce={signed.hex()}&by={by}")):
        return None
    for step in map(bytes.fromhex, answer["path"]):
        pair = min(signed, step) + max(signed, step)
        signed = hashlib.sha256(b"basin nonces v1\n" + pair).digest()
    text = f"basin challenge v1\nreach r01\nnonce {signed.hex()}\n"
    return answer, f"{text}epoch {answer['epoch']}\nroster {answer['roster']}\n".encode()


def test_the_reach_answers_through_any_server(basin: SmallBasin, cache: str) -> None:
    key, voucher = load_pem_public_key(basin.key_pem()), get_json(basin.url(f"{ROOT}/voucher"))
    assert isinstance(key, Ed25519PublicKey)
    for server in (cache, *(basin.url("", name) for name in ("w4", "r01-s01"))):
        asked_in = basin.latest()["epoch"]
        answer, text = wait_for("the key", lambda it=server: challenge(it, "key"))
        key.verify(base64.b64decode(answer["signature"]), text)
        assert answer["roster"] == voucher["roster"] and answer["epoch"] >= asked_in

        answer, text = wait_for("the stations", lambda it=server: challenge(it, "stations"))
        words = {it["key"]: base64.b64decode(it["signature"]) for it in answer["stations"]}
        assert len(words.keys() & {it["key"] for it in voucher["stations"]}) == 3
        for station, signature in words.items():
            Ed25519PublicKey.from_public_bytes(bytes.fromhex(station)).verify(signature, text)
    for query in ("", "?nonce=12", f"?nonce={'0' * 64}&by=witnesses"):
        assert status_of(basin.url(f"{ROOT}/challenge{query}")) == 400


def test_one_address_holds_few_of_the_caches_connections(basin: SmallBasin, cache: str) -> None:
    for station in basin.plan.station_names("r01"):
        basin.kill(station)
    with contextlib.ExitStack() as stack:
        held = []
        for _ in range(80):
            client = http.client.HTTPConnection(
                cache.removeprefix("http://"), source_address=("127.0.0.2", 0)
            )
            stack.callback(client.close)
            client.request("GET", f"{ROOT}/challenge?nonce={'0' * 64}")
            held.append(client)
        assert sorted(it.getresponse().status for it in held) == 64 * [200] + 16 * [503]


def test_a_dam_behind_the_cache_starts_though_strangers_have_used_up_the_ration(
    basin: SmallBasin, cache: str, tmp_path: Path
) -> None:
    has_started, is_used_up = threading.Event(), threading.Event()

    def stranger(server: str) -> None:
        while not has_started.is_set():
            with contextlib.suppress(OSError):
                if not challenge(server, "key"):
                    is_used_up.set()

    with ThreadPoolExecutor(6) as pool, contextlib.ExitStack() as stack:
        stack.callback(has_started.set)
        for server in 2 * [cache, basin.url("", "w1"), basin.url("", "r01-s01")]:
            pool.submit(stranger, server)
        # Four witnesses have saved four answers each, and spend one in an epoch.
        time.sleep(18 * PERIOD_MS / 1000)
        wait_for("the end of the ration", is_used_up.is_set)
        sources = [cache.removeprefix("http://")]
        dam = stack.enter_context(run_dam(tmp_path / "dam", basin.key_pem(), None, sources))
        wait_for("a level", lambda: dam.block().quality in (GOOD, BRACKETED))
        dam.wait_until(quality=GOOD)
