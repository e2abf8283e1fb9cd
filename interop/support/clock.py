"""A wall clock that a test can step, for the processes that it starts meanwhile."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from .system import program


class Clock:
    def __init__(self, directory: Path, ahead_s: int = 0):
        program("faketime")
        self._file = directory / "clock"
        self.set(ahead_s)

    def set(self, ahead_s: int) -> None:
        self._write(f"{ahead_s:+}")

    def stop_at(self, time_s: float) -> None:
        self._write(time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(time_s)))

    def _write(self, setting: str) -> None:
        draft = self._file.with_suffix(".draft")
        draft.write_text(f"{setting}\n")
        draft.rename(self._file)

    @contextlib.contextmanager
    def for_new_processes(self) -> Iterator[None]:
        variables = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(self._file),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }
        with mock.patch.dict(os.environ, variables):
            yield
