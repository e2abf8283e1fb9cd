"""`basin may-restart` beside claims of restarts that nobody means to carry out."""

import contextlib
import subprocess
import threading
import urllib.request
from collections.abc import Iterator
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.system import BASIN, PATIENCE_S, running, wait_for

WITNESSES = [f"w{it}" for it in range(1, 6)]


@contextlib.contextmanager
def claiming(basin: SmallBasin, name: str, witnesses: list[str]) -> Iterator[None]:
    ended = threading.Event()

    def claim() -> None:
        while not ended.wait(0.05):
            for witness in witnesses:
                url = basin.url(f"/v1/restarts?names={name}", witness)
                urllib.request.urlopen(url, b"", PATIENCE_S).close()

    thread = threading.Thread(target=claim)
    thread.start()
    try:
        yield
    finally:
        ended.set()
        thread.join()


def test_false_claims_hold_up_no_restart_for_longer_than_until_its_turn(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=1000) as basin:
        basin.up()

        def ask() -> subprocess.CompletedProcess[str]:
            argv = BASIN, "may-restart", basin.directory, "w1"
            return subprocess.run(argv, capture_output=True, text=True, timeout=2 * PATIENCE_S)

        # Two witnesses' lists are what two lying witnesses could make up.
        with claiming(basin, "w2", WITNESSES[:2]):
            said = wait_for("a yes", lambda: (it := ask()).returncode == 0 and it)
            assert "turn" not in said.stderr
        with claiming(basin, "w2", WITNESSES):
            said = wait_for("a yes", lambda: (it := ask()).returncode == 0 and it)
            assert "waits for its turn" in said.stderr


def test_a_node_keeps_up_its_claim_throughout_its_turn(tmp_path: Path) -> None:
    """So whoever asks meanwhile without waiting for a turn gives way, in the last release too."""
    with small_basin(tmp_path, witnesses=5, period_ms=1000) as basin:
        basin.up()

        def is_claimed() -> bool:
            with urllib.request.urlopen(basin.url("/v1/restarts", "w3"), b"", PATIENCE_S) as answer:
                return b'"w1"' in answer.read()

        with running(BASIN, "may-restart", basin.directory, "w1", "--in-turn") as asker:
            wait_for("its claim", is_claimed)
            with contextlib.suppress(subprocess.TimeoutExpired):
                asker.wait(0.5)
            assert asker.returncode is None, "it claimed only with its yes"
