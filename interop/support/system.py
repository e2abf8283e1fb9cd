"""Programs, ports and patience."""

import contextlib
import itertools
import json
import os
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path
from typing import NoReturn

import pytest

ROOT = Path(__file__).resolve().parents[2]
BASIN = ROOT / "target" / "release" / "basin"
PATIENCE_S = 60
_FIRST_PORT = 10_000 + 90 * int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
_OWN_PORTS = itertools.cycle(range(_FIRST_PORT, _FIRST_PORT + 90))


def lack(what: str) -> NoReturn:
    """Skips the test, or fails it if this is CI, which must run every test."""
    if os.environ.get("CI") == "true":
        pytest.fail(f"needs {what}")
    pytest.skip(f"needs {what}")


def program(name: str) -> str:
    """The path of a program."""
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if path is None:
        lack(f"{name}: see scripts/system-packages")
    return path


@contextlib.contextmanager
def running(*argv, **options):
    with subprocess.Popen([str(word) for word in argv], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def free_port() -> int:
    """One of this worker's own. The kernel could give any port that it chose to somebody else."""

    def probe() -> int:
        with socket.create_server(("127.0.0.1", port := next(_OWN_PORTS))):
            return port

    return wait_for("a free port", probe)


def wait_for(what: str, probe):
    """The first true value that the probe gives. A server that is not up yet is waited for."""
    give_up_at = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_at:
        with contextlib.suppress(OSError):
            if value := probe():
                return value
        time.sleep(0.05)
    pytest.fail(f"gave up waiting for {what}")


def wait_for_port(port: int) -> None:
    wait_for(f"port {port}", lambda: socket.create_connection(("127.0.0.1", port))).close()


def get(url: str) -> bytes:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, timeout=10) as answer:
        return answer.read()


def get_json(url: str):
    return json.loads(get(url))


def status_of(url: str) -> int:
    try:
        get(url)
    except urllib.error.HTTPError as refusal:
        return refusal.code
    return 200
