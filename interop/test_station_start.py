"""How a station starts: it asks its relays for rosters first, and never goes on from a snapshot."""

import re
import socket
import time
from pathlib import Path

import pytest

from support.basin import small_basin
from support.system import PATIENCE_S, get_json, wait_for

PERIOD_MS = 2400


def test_a_station_asks_its_relay_first_and_goes_on_if_that_hangs(tmp_path: Path) -> None:
    with (
        small_basin(tmp_path, period_ms=PERIOD_MS) as basin,
        socket.create_server(("127.0.0.1", 0)) as relay,
    ):
        basin.up()
        basin.kill("r01-s01")
        config, line = basin.config_file("r01-s01"), 'relays = ["{}:{}"]'
        config.write_text(
            re.sub("relays = .*", line.format(*relay.getsockname()), config.read_text())
        )
        # Only a witness can give it this outcome.
        url = basin.url(f"/v1/reaches/r01/epochs/{basin.next_outcome()['epoch']}", "r01-s01")

        started = time.monotonic()
        basin.start("r01-s01")
        wait_for("the outcome", lambda: get_json(url))
        assert time.monotonic() - started >= PERIOD_MS / 4 / 1000
        relay.settimeout(PATIENCE_S)
        with relay.accept()[0] as asked:
            assert asked.recv(4096).startswith(b"GET /v1/reaches/r01/rosters?after=0")


def test_stations_that_are_resumed_from_a_snapshot_give_no_share_and_exit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    device = tmp_path / "vmclock"
    device.write_bytes(bytes(112))
    with small_basin(tmp_path) as basin:
        basin.up()
        copies = ["r01-s01", "r01-s02"]
        monkeypatch.setenv("BASIN_VMCLOCK", str(device))
        for name in copies:
            basin.kill(name)
            basin.start(name)
        wait_for("their shares", lambda: basin.next_outcome()["status"] == "signed")
        pids, before = basin.pids(copies), basin.latest()["epoch"]
        with device.open("r+b") as file:
            file.write(bytes(104) + (1).to_bytes(8, "little"))
        open_then = basin.reach().epoch_at(time.time() * 1000)
        wait_for("their end", lambda: not any(Path(f"/proc/{it}/cwd").exists() for it in pids))
        assert before <= basin.latest()["epoch"] <= open_then
        for name in copies:
            basin.start(name)
        wait_for("a new reading", lambda: basin.latest()["epoch"] > open_then)
