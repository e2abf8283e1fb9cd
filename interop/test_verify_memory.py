"""What `basin verify` needs for the pages of a long history."""

import json
import subprocess
from pathlib import Path

import pytest

from support.source import KEY_PEM, reading
from support.system import BASIN

PAGES_A_YEAR = 365 * 240
PROMISED_KB = 200_000


class TooLarge(Exception):
    """The manual promises under 200 MB for a file of any length."""


def peak_kb(tmp_path: Path, pages: int) -> int:
    """The pages are of 30 stations. None is of the reading's epoch, so none is checked."""
    (key := tmp_path / "r01.pem").write_bytes(KEY_PEM)
    (file := tmp_path / "reading.json").write_text(json.dumps(reading(1, 3412)))
    score = {"verdict": "sound", "off_mm": 0, "unheard_percent": 0, "flat": False}
    score |= {"equivocated": False, "key": "ab" * 32}
    stations = [{"name": f"r01-s{it:02}"} | score for it in range(1, 31)]
    page = {"reach": "r01", "first_epoch": "FIRST", "last_epoch": "LAST", "previous": "0" * 64}
    page |= {"missed": [], "readings": "0" * 64, "opinions": 30, "stations": stations}
    line = json.dumps({"page": page, "signature": "A" * 86 + "=="}) + "\n"
    argv = [BASIN, "verify", "--key", key, "--pages", "/dev/stdin", file]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, text=True) as process:
        for first in range(72, 72 * (pages + 1), 72):
            dated = line.replace('"FIRST"', str(first)).replace('"LAST"', str(first + 71))
            process.stdin.write(dated)
        process.stdin.flush()
        status = Path(f"/proc/{process.pid}/status").read_text()
    assert process.returncode == 0
    return int(status.partition("VmHWM:")[2].split()[0])


def test_the_pages_of_a_day_take_little_memory(tmp_path: Path) -> None:
    assert peak_kb(tmp_path, 240) < PROMISED_KB


@pytest.mark.xfail(strict=True, raises=TooLarge, reason="`--pages` keeps every page of its file")
def test_known_issue_the_pages_of_a_year_take_under_200_mb(tmp_path: Path) -> None:
    if (used_kb := peak_kb(tmp_path, PAGES_A_YEAR)) >= PROMISED_KB:
        raise TooLarge(f"{used_kb} KB")
