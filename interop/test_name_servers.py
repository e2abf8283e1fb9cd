"""Programs whose first name server is dead, so that every lookup takes 5 s."""

import ctypes
import os
import socket
import socketserver
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from itertools import islice
from pathlib import Path

import pytest
from basincheck.rig import sandbox

from support.basin import small_basin
from support.dam import GOOD, run_dam
from support.system import BASIN, ROOT, running, wait_for
from test_dam import Mosquitto

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not sandbox.is_available(), reason="it needs a resolv.conf of its own"
)

DEAD, LIVE = "127.53.0.1", "127.53.0.2"
CLONE_NEWNS, MS_BIND, MS_REC, MS_PRIVATE = 0x20000, 0x1000, 0x4000, 0x40000
LIBC = ctypes.CDLL(None)


def answer_with_loopback(link: socket.socket) -> None:
    """Until an empty datagram comes."""
    while True:
        query, asker = link.recvfrom(512)
        if not query:
            return
        end = query.index(0, 12) + 5
        is_for_ipv4 = query[end - 4 : end - 2] == b"\0\1"
        head = query[:2] + b"\x81\x80\0\1\0" + bytes([is_for_ipv4]) + bytes(4)
        record = b"\xc0\x0c\0\1\0\1\0\0\0\x3c\0\4\x7f\0\0\1" * is_for_ipv4
        link.sendto(head + query[12:end] + record, asker)


@pytest.fixture
def use_the_name_servers(tmp_path: Path) -> Iterator[Callable[[], None]]:
    """A new process calls it before its program starts."""
    (conf := tmp_path / "resolv.conf").write_text(f"nameserver {DEAD}\nnameserver {LIVE}\n")

    def enter() -> None:
        assert LIBC.unshare(CLONE_NEWNS) == 0
        assert LIBC.mount(None, b"/", None, MS_REC | MS_PRIVATE, None) == 0
        assert LIBC.mount(bytes(conf), b"/etc/resolv.conf", None, MS_BIND, None) == 0

    with (
        socket.socket(type=socket.SOCK_DGRAM) as dead,
        socket.socket(type=socket.SOCK_DGRAM) as live,
    ):
        dead.bind((DEAD, 53))
        live.bind((LIVE, 53))
        server = threading.Thread(target=answer_with_loopback, args=[live], daemon=True)
        server.start()
        yield enter
        # A thread that still waited on the socket would keep its port from the next test.
        dead.sendto(b"", (LIVE, 53))
        server.join()


def test_a_dead_name_server_hides_no_source_and_no_broker(
    tmp_path: Path, use_the_name_servers: Callable[[], None]
) -> None:
    broker, options = Mosquitto(tmp_path), {"preexec_fn": use_the_name_servers}
    mqtt = broker.dam_config.replace("127.0.0.1", "broker.example.org")
    with small_basin(tmp_path, witnesses=5) as basin, broker.up():
        basin.up()
        relay = basin.url("").replace("127.0.0.1", "relay.example.org")
        with run_dam(tmp_path / "dam", basin.key_pem(), None, [relay], **options) as dam:
            dam.wait_until(quality=GOOD)
        with run_dam(tmp_path, basin.key_pem(), None, [basin.url("")], mqtt, **options):
            wait_for("the dam online", broker.online)
        subprocess.run([BASIN, "status", relay], check=True, **options)


class Gauge(socketserver.BaseRequestHandler):
    """Answers one question on each connection, with 3,412."""

    def handle(self) -> None:
        if question := self.request.recv(12):
            self.request.sendall(question[:4] + b"\0\5" + question[6:8] + b"\2\x0d\x54")


def test_a_dead_name_server_hides_no_gauge(
    tmp_path: Path, use_the_name_servers: Callable[[], None]
) -> None:
    with small_basin(tmp_path) as basin, socketserver.TCPServer(("127.0.0.1", 0), Gauge) as gauge:
        threading.Thread(target=gauge.serve_forever, args=[0.05], daemon=True).start()
        basin.use_sensor(f"""
            [sensor]
            kind = "modbus"
            link = {{ tcp = "gauge.example.org:{gauge.server_address[1]}" }}
            unit = 1
            table = "input"
            address = 0
            format = "u16"
            scale_mm = 1.0
            offset_mm = 0
            valid = [0, 10000]
            timeout_ms = 100
        """)
        argv = [BASIN, "gauge", basin.config_file("r01-s01")]
        options = {"preexec_fn": use_the_name_servers, "stdout": subprocess.PIPE, "text": True}
        with running(*argv, **options) as process:
            assert "3412 mm\n" in islice(process.stdout, 20)
        gauge.shutdown()


def test_a_dead_name_server_hides_no_source_from_the_python_client(
    tmp_path: Path, use_the_name_servers: Callable[[], None]
) -> None:
    script = "import sys, basin_client; basin_client.Reach('r01', *sys.argv[1:]).latest()"
    with small_basin(tmp_path, witnesses=5) as basin:
        basin.up()
        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        relay = basin.url("").replace("127.0.0.1", "relay.example.org")
        done = subprocess.run(
            [sys.executable, "-c", script, key, relay],
            cwd=ROOT / "clients" / "python",
            preexec_fn=use_the_name_servers,
            capture_output=True,
            text=True,
            timeout=60,
        )
    assert done.returncode == 0, done.stderr
