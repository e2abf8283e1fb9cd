"""The Python client's downloads, through the shipped cache, which rations them by address."""

import subprocess
import sys
from datetime import UTC, datetime
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.system import ROOT, free_port

DOWNLOADER = """
import basin_client, sys
reach = basin_client.Reach("r01", sys.argv[1], sys.argv[2])
for _ in range(12):
    assert len(reach.history(sys.argv[3], sys.argv[3]))
"""


class PutOffError(Exception):
    """`history` fails, where it should wait a second for its turn."""


def download_twelve_times(home: Path, *, is_rationed: bool) -> None:
    with small_basin(home) as basin:
        basin.up()
        (key := home / "key.pem").write_bytes(basin.key_pem())
        relay, time_ms = basin.cluster.processes["relay1"].http, basin.latest()["time_ms"]
        basin.next_outcome()
        # The cache exempts only 127.0.0.1.
        other = f"[::1]:{free_port()}"
        with nginx(home / "nginx", relay, relay, f"listen {other};") as exempt:
            time = datetime.fromtimestamp(time_ms / 1000, UTC).isoformat()
            argv = [sys.executable, "-B", "-c", DOWNLOADER, key, other if is_rationed else exempt]
            done = subprocess.run(
                [*argv, time], cwd=ROOT / "clients/python", capture_output=True, text=True
            )
    if "too many requests" in done.stderr and done.returncode:
        raise PutOffError(done.stderr[-200:])
    assert done.returncode == 0, done.stderr


def test_twelve_downloads_in_a_row_from_the_caches_own_machine(tmp_path: Path) -> None:
    download_twelve_times(tmp_path, is_rationed=False)


def test_twelve_downloads_in_a_row_wait_for_their_turns(tmp_path: Path) -> None:
    download_twelve_times(tmp_path, is_rationed=True)
