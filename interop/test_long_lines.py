"""What `audit` and `verify` need for files of long lines."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from support.source import KEY_PEM, reading
from support.system import BASIN

PROMISED_KB = 200_000
COMMANDS = [["audit", "--part"], ["verify"]]


class TooMuchMemory(Exception):
    """It may refuse the file, but within the promised memory."""


def check(home: Path, command: list[str], objects: int, form: str = "") -> None:
    (key := home / "r01.pem").write_bytes(KEY_PEM)
    note = ",".join(['{"a":0}'] * objects)
    form = form or json.dumps(reading(1, 5))[:-1] + ',"note":[@]}\n'
    (file := home / "r01.jsonl").write_text(form.replace("@", note))
    # A child's peak counts the memory of the process that made it, so a small one does.
    script = (
        "import resource, subprocess, sys; subprocess.run(sys.argv[1:], capture_output=True);"
        "print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"
    )
    argv = [sys.executable, "-c", script, BASIN, *command, "--key", key, file]
    if (peak_kb := int(subprocess.check_output(argv))) > PROMISED_KB:
        raise TooMuchMemory(peak_kb)


@pytest.mark.parametrize("command", COMMANDS, ids=["audit", "verify"])
def test_a_line_of_250_kb_takes_under_200_mb(tmp_path: Path, command: list[str]) -> None:
    check(tmp_path, command, 31_000)


@pytest.mark.parametrize("command", COMMANDS, ids=["audit", "verify"])
def test_a_line_of_4_mb_takes_under_200_mb(tmp_path: Path, command: list[str]) -> None:
    check(tmp_path, command, 500_000)


@pytest.mark.parametrize("command", COMMANDS, ids=["audit", "verify"])
@pytest.mark.parametrize("form", ["[@]\n", '{"note":[@]}\n', '[{"note":{"0":[@]}}]\n'])
def test_many_long_lines_take_under_200_mb(tmp_path: Path, command: list[str], form: str) -> None:
    check(tmp_path, command, 120_000, form * 30)
