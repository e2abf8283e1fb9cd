"""`basin dam`, as a controller sees it through mbpoll."""

import contextlib
import json
import re
import struct
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from .system import BASIN, free_port, program, running, wait_for, wait_for_port

NO_READING, GOOD, MISSED, CONFLICT, TIME_UNVERIFIED, OTHER_DATUM, BRACKETED = range(7)
NO_LEVEL = -(2**31)


class Block(NamedTuple):
    """The register map of docs/dams.md."""

    quality: int
    heartbeat: int
    level_mm: int
    age_ms: int
    epoch: int
    alarm: int
    skipped_epochs: int
    forgeries: int
    reach: int


@dataclass
class Dam:
    port: int
    directory: Path
    pid: int | None = None

    def mbpoll(self, *options: str, values: tuple[str, ...] = ()) -> subprocess.CompletedProcess:
        argv = [program("mbpoll"), "-1", "-0", "-o", "10", "-p", str(self.port), *options]
        return subprocess.run([*argv, "127.0.0.1", *values], capture_output=True, text=True)

    def poll(self, *options: str) -> list[str]:
        done = self.mbpoll(*options)
        assert done.returncode == 0, done.stderr
        return re.findall(r"^\[\d+\]:\s+(\S+)", done.stdout, re.MULTILINE)

    def block(self) -> Block:
        words = [int(word, 16) for word in self.poll("-t", "3:hex", "-r", "0", "-c", "14")]
        return Block(*struct.unpack(">HHiIQHHHH", struct.pack(">14H", *words)))

    def bracket(self) -> tuple[int, int]:
        """Its low end and its high end."""
        low_mm, high_mm = self.poll("-t", "3:int", "-B", "-r", "32768", "-c", "2")
        return int(low_mm), int(high_mm)

    def wait_until(self, **wanted: int) -> Block:
        def probe():
            block = self.block()
            return wanted.items() <= block._asdict().items() and block

        return wait_for(f"registers with {wanted}", probe)


@contextlib.contextmanager
def run_dam(
    directory: Path,
    key_pem: bytes,
    period_ms: int | None,
    sources: list[str],
    more_config: str = "",
    http: str | None = None,
    **options,
) -> Iterator[Dam]:
    directory.mkdir(exist_ok=True)
    port = free_port()
    (directory / "r01.pem").write_bytes(key_pem)
    (directory / "dam.toml").write_text(f"""
        evidence_dir = "evidence"
        modbus = "127.0.0.1:{port}"
        {f'http = "{http}"' if http else ""}
        [[reaches]]
        reach = "r01"
        key_file = "r01.pem"
        {f"period_ms = {period_ms}" if period_ms else ""}
        sources = {json.dumps(sources)}
        {more_config}
    """)
    # SIGXFSZ stays ignored, as Python has it, so that a limit on file sizes is like a full disk.
    with running(BASIN, "dam", directory / "dam.toml", restore_signals=False, **options) as process:
        wait_for_port(port)
        yield Dam(port, directory, process.pid)
