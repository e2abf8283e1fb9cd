"""A router forgets a dam's open connections, and tells neither end. New ones work at once."""

import contextlib
import select
import socket
import socketserver
import threading
import time
from pathlib import Path

from support.basin import small_basin
from support.dam import GOOD, run_dam

PERIOD_S = 2.5


class LostLevel(Exception):
    """The source is honest and takes new connections, and the dam has no level."""


class Router(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, target: str):
        super().__init__(("127.0.0.1", 0), Connection)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.target_port = int(target.rpartition(":")[2])
        self.forgot_s = 0.0
        self.carried = b""
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self.shutdown()
        self.server_close()


class Connection(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        opened_s, target = time.monotonic(), ("127.0.0.1", self.server.target_port)
        with contextlib.suppress(OSError), socket.create_connection(target) as far:
            peers = {self.request: far, far: self.request}
            while chunk := (origin := select.select(peers, [], [])[0][0]).recv(65536):
                if opened_s > self.server.forgot_s:
                    peers[origin].sendall(chunk)
                    if origin is self.request:
                        self.server.carried += chunk


def test_a_dam_keeps_its_level_when_a_router_forgets(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=int(PERIOD_S * 1000)) as basin:
        basin.up()
        with (
            Router(basin.cluster.processes["relay1"].http) as router,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [router.address]) as dam,
        ):
            # The stream has carried a reading, and the connections of the start are still idle.
            first = dam.wait_until(quality=GOOD).epoch
            dam.wait_until(epoch=first + 1)
            router.forgot_s = time.monotonic()
            while time.monotonic() < router.forgot_s + 3 * PERIOD_S:
                if (block := dam.block()).quality != GOOD:
                    raise LostLevel(block)
                time.sleep(0.1)


def test_a_dam_does_not_wait_out_requests_that_are_lost(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=int(PERIOD_S * 1000)) as basin:
        basin.up()
        with Router(basin.cluster.processes["relay1"].http) as router:
            key = basin.key_pem()
            router.forgot_s = time.monotonic() + 1
            # The lost requests time out after 10 s.
            give_up_s = time.monotonic() + 9.5
            with run_dam(tmp_path / "dam", key, None, [router.address]) as dam:
                while not all(it in router.carried for it in (b"/stream", b"/present")):
                    assert time.monotonic() < give_up_s, router.carried
                    time.sleep(0.1)
                dam.wait_until(quality=GOOD)
