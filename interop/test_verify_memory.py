"""What `basin verify` needs for the pages of a long history."""

import json
import subprocess
from pathlib import Path

from support.source import KEY_PEM, SECRET, reading
from support.system import BASIN
from support.witnesses import sign

PAGES_A_YEAR = 365 * 240
PROMISED_KB = 200_000


def peak_kb(tmp_path: Path, pages: int) -> int:
    """The pages are genuine, and of 30 stations."""
    (key := tmp_path / "r01.pem").write_bytes(KEY_PEM)
    (file := tmp_path / "reading.json").write_text(json.dumps(reading(1, 3412)))
    score = {"verdict": "sound", "off_mm": 0, "unheard_percent": 0, "flat": False}
    score |= {"equivocated": False, "key": "ab" * 32}
    stations = [{"name": f"r01-s{it:02}"} | score for it in range(1, 31)]
    page = {"reach": "r01", "first_epoch": "FIRST", "last_epoch": "LAST", "previous": "0" * 64}
    page |= {"missed": [], "readings": "0" * 64, "opinions": 30, "stations": stations}
    line = json.dumps({"page": page, "signature": "SIGNATURE"}) + "\n"
    rest = [f"{it} {page[it]}" for it in ("previous", "readings", "opinions")]
    marks = "sound off_mm 0 unheard_percent 0 flat false equivocated false"
    rest += [f"station {it['name']} {it['key']} {marks}" for it in stations]
    argv = [BASIN, "verify", "--key", key, "--pages", "/dev/stdin", file]
    with subprocess.Popen(argv, stdin=subprocess.PIPE, text=True) as process:
        for first in range(72, 72 * (pages + 1), 72):
            dated = line.replace('"FIRST"', str(first)).replace('"LAST"', str(first + 71))
            span = [f"first_epoch {first}", f"last_epoch {first + 71}"]
            signature = sign(SECRET, ["basin page v1", "reach r01", *span, *rest])
            process.stdin.write(dated.replace("SIGNATURE", signature))
        process.stdin.flush()
        status = Path(f"/proc/{process.pid}/status").read_text()
    assert process.returncode == 0
    return int(status.partition("VmHWM:")[2].split()[0])


def test_the_pages_of_a_day_take_little_memory(tmp_path: Path) -> None:
    assert peak_kb(tmp_path, 240) < PROMISED_KB


def test_the_pages_of_a_year_take_under_200_mb(tmp_path: Path) -> None:
    assert peak_kb(tmp_path, PAGES_A_YEAR) < PROMISED_KB
