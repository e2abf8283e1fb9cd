"""Programs, ports and patience."""

import contextlib
import json
import os
import shutil
import socket
import subprocess
import time
import urllib.error
import urllib.request
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
BASIN = ROOT / "target" / "release" / "basin"
PATIENCE_S = 60


def program(name: str) -> str:
    """The path of a program. Without it the test is skipped, or fails if this is CI."""
    path = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    if path is None:
        give_up = pytest.fail if os.environ.get("CI") == "true" else pytest.skip
        give_up(f"needs {name}: see scripts/system-packages")
    return path


@contextlib.contextmanager
def running(*argv, **options):
    with subprocess.Popen([str(word) for word in argv], **options) as process:
        try:
            yield process
        finally:
            process.kill()


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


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
