"""What real servers say of the present, and the witnesses' answers under a foreign library."""

import base64
import hashlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from support.basin import small_basin
from support.clock import Clock
from support.system import get_json, status_of, wait_for

ROOT = "/v1/reaches/r01"
SERVERS = ["r01-s01", "w4", "relay1"]


@pytest.fixture
def basin(tmp_path):
    with small_basin(tmp_path, stations=5, witnesses=4) as basin:
        basin.up()
        until_all_give_the_roster(basin)
        yield basin


def until_all_give_the_roster(basin) -> None:
    for server in SERVERS:
        wait_for(server, lambda server=server: get_json(basin.url(f"{ROOT}/roster", server)))


def statuses(basin, leaf: str) -> list[int]:
    with ThreadPoolExecutor() as pool:
        return list(pool.map(status_of, [basin.url(f"{ROOT}/{leaf}", it) for it in SERVERS]))


def test_a_clients_nonce_is_signed_by_a_quorum_through_any_server(basin):
    keys = {it["key"] for it in get_json(basin.url(f"{ROOT}/roster"))["witness_members"]}
    for server in SERVERS:
        nonce, asked_ms = os.urandom(32), int(time.time() * 1000)
        answers = get_json(basin.url(f"{ROOT}/present?nonce={nonce.hex()}", server))
        assert len({it["witness"] for it in answers} & keys) >= 3
        for answer in answers:
            signed = nonce
            for step in map(bytes.fromhex, answer["path"]):
                pair = min(signed, step) + max(signed, step)
                signed = hashlib.sha256(b"basin nonces v1\n" + pair).digest()
            text = f"basin present v1\nreach r01\nnonce {signed.hex()}\n" + "".join(
                f"{name} {answer[name]}\n" for name in ("clock_ms", "unvoted_from", "generation")
            )
            key = Ed25519PublicKey.from_public_bytes(bytes.fromhex(answer["witness"]))
            key.verify(base64.b64decode(answer["signature"]), text.encode())
            assert asked_ms <= answer["clock_ms"] <= time.time() * 1000


def test_the_roster_and_a_404_take_three_of_four_witnesses(basin):
    coming = f"epochs/{basin.latest()['epoch'] + 1000}"
    for dead, roster, epoch in [("w1", 200, 404), ("w2", 503, 503)]:
        basin.kill(dead)
        assert statuses(basin, "roster") == [roster] * 3
        assert statuses(basin, coming) == [epoch] * 3
        assert statuses(basin, "latest") == [200] * 3
    basin.start("w2")
    until_all_give_the_roster(basin)
    assert statuses(basin, coming) == [404] * 3


def test_servers_that_slept_through_a_swap_never_give_the_old_roster(basin):
    sleepers = ["r01-s01", "relay1"]
    for pid in basin.pids(sleepers):
        os.kill(pid, signal.SIGSTOP)
    basin.command("swap", "--out=r01-s05", "--in=r01-s06")
    for name in sleepers:
        os.kill(basin.pid(name), signal.SIGCONT)
        url = basin.url(f"{ROOT}/roster", name)
        assert "r01-s06" in wait_for("a roster", lambda url=url: get_json(url))["stations"]


@pytest.mark.parametrize("ahead_s", [-3600, 3600])
def test_a_wrong_clock_changes_no_answer(basin, tmp_path, ahead_s):
    for name in "r01-s01", "relay1":
        basin.kill(name)
        with Clock(tmp_path, ahead_s).for_new_processes():
            basin.start(name)
    until_all_give_the_roster(basin)
    signed = get_json(basin.url(f"{ROOT}/latest", "w1"))["epoch"]
    assert 404 not in statuses(basin, f"epochs/{signed}")
    assert statuses(basin, f"epochs/{signed + 100}") == [404] * 3


def test_a_witness_that_lies_about_the_present_changes_no_answer(tmp_path):
    liars, lied_about = tmp_path / "liars.json", set()
    liars.write_text(json.dumps({"w1": "false-history"}))
    with small_basin(tmp_path, stations=5, witnesses=4) as basin:
        basin.command("up", "--detach", f"--liars={liars}")
        basin.reread_cluster()
        wait_for("the first reading", basin.latest)
        until_all_give_the_roster(basin)
        basin.command("swap", "--out=r01-s05", "--in=r01-s06")
        until_all_give_the_roster(basin)
        end = basin.latest()["epoch"] + 12
        lies = {"clock_ms", "unvoted_from", "generation"}
        give_up = time.monotonic() + 180
        # A round ends at its third answer, so it may take many rounds to meet each lie.
        while (signed := basin.latest()["epoch"]) < end or not lies <= lied_about:
            assert time.monotonic() < give_up, f"epoch {signed} of {end}, with lies {lied_about}"
            assert 404 not in statuses(basin, f"epochs/{signed}")
            assert statuses(basin, f"epochs/{signed + 100}") == [404] * 3
            for server in SERVERS:
                assert "r01-s06" in get_json(basin.url(f"{ROOT}/roster", server))["stations"]
            for it in get_json(basin.url(f"{ROOT}/present?nonce={os.urandom(32).hex()}", "w4")):
                lied_about |= {name for name, value in it.items() if value == 2**64 - 1}
    assert lied_about == lies
