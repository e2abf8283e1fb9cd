"""A dam whose only source is the shipped cache."""

import os
import select
import signal
import socket
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.dam import run_dam
from support.system import wait_for


def test_a_hung_relay_costs_the_dam_no_epoch(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, relays=2, period_ms=5000) as basin:
        basin.up()
        relays = (basin.cluster.processes[it].http for it in ("relay1", "relay2"))
        with (
            nginx(tmp_path / "nginx", *relays) as cache,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [cache]) as dam,
        ):
            first = dam.wait_until(quality=1)
            before = dam.wait_until(quality=1, epoch=first.epoch + 1)
            os.kill(basin.pid("relay1"), signal.SIGSTOP)
            try:
                wait_for("three epochs", lambda: dam.block().epoch >= before.epoch + 3)
            finally:
                os.kill(basin.pid("relay1"), signal.SIGCONT)
            assert dam.block().skipped_epochs == before.skipped_epochs


def test_a_hung_relay_is_not_asked_the_time_by_a_dam_that_starts(tmp_path: Path) -> None:
    """The cache waits far longer for that answer than for a voucher."""
    with (
        small_basin(tmp_path, witnesses=5, period_ms=5000) as basin,
        socket.create_server(("127.0.0.1", 0)) as hung,
    ):
        basin.up()
        relays = f"127.0.0.1:{hung.getsockname()[1]}", basin.cluster.processes["relay1"].http
        with (
            nginx(tmp_path / "nginx", *relays) as cache,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [cache]) as dam,
        ):
            dam.wait_until(quality=1)
        requests = []
        while select.select([hung], [], [], 0)[0]:
            with hung.accept()[0] as connection:
                requests.append(connection.recv(4096))
        assert any(b"/voucher" in it for it in requests)
        assert not any(b"/present" in it or b"/challenge" in it for it in requests)
