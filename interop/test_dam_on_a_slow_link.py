"""A dam behind a satellite, whose round trip is 700 ms."""

import contextlib
import os
import queue
import socket
import socketserver
import threading
import time
from collections.abc import Iterator
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.certificate import write_certificate
from support.dam import GOOD, run_dam
from support.system import free_port

ROUND_TRIP_S = 0.7


class NoLevel(Exception):
    """The source is honest and answers every request, and the dam has no level."""


def delay(origin: socket.socket, target: socket.socket, not_before_s: float) -> None:
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def read() -> None:
        with contextlib.suppress(OSError):
            while chunk := origin.recv(65536):
                chunks.put((max(time.monotonic(), not_before_s) + ROUND_TRIP_S / 2, chunk))
        chunks.put((0, b""))

    threading.Thread(target=read, daemon=True).start()
    with contextlib.suppress(OSError):
        while (it := chunks.get())[1]:
            time.sleep(max(0, it[0] - time.monotonic()))
            target.sendall(it[1])
        target.shutdown(socket.SHUT_WR)


@contextlib.contextmanager
def satellite(port: int) -> Iterator[int]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            # TCP's own handshake takes the first round trip.
            connected_s = time.monotonic() + ROUND_TRIP_S
            with socket.create_connection(("127.0.0.1", port)) as server:
                up = self.request, server, connected_s
                threading.Thread(target=delay, args=up, daemon=True).start()
                delay(server, self.request, 0)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as link:
        link.daemon_threads = True
        threading.Thread(target=link.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield link.server_address[1]
        finally:
            link.shutdown()


def start_a_dam(home: Path, scheme: str) -> None:
    cert, key, port = home / "cert.pem", home / "key.pem", free_port()
    write_certificate(cert, key, 0)
    listen = f"listen 127.0.0.1:{port}{' ssl' * (scheme == 'https')};"
    tls = f"{listen} ssl_certificate {cert}; ssl_certificate_key {key}; ssl_protocols TLSv1.3;"
    with small_basin(home, witnesses=5, period_ms=5000) as basin:
        basin.up()
        relay, env = basin.cluster.processes["relay1"].http, os.environ | {"SSL_CERT_FILE": cert}
        with nginx(home / "nginx", relay, relay, tls), satellite(port) as far:
            source = f"{scheme}://127.0.0.1:{far}"
            with run_dam(home / "dam", basin.key_pem(), None, [source], env=env) as dam:
                give_up_s = time.monotonic() + 30
                while (block := dam.block()).quality != GOOD:
                    if time.monotonic() > give_up_s:
                        raise NoLevel(block)
                    time.sleep(0.2)


def test_a_dam_behind_a_satellite_has_a_level(tmp_path: Path) -> None:
    start_a_dam(tmp_path, "http")


def test_a_dam_behind_a_satellite_has_a_level_over_tls(tmp_path: Path) -> None:
    start_a_dam(tmp_path, "https")
