"""A station that starts asks its relays for rosters before it hears the witnesses."""

import re
import socket
import time
from pathlib import Path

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
