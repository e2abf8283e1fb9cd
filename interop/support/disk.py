"""A directory whose disk a test can stall, for the processes that it starts meanwhile."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

from .system import program

SHIM = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static void stall(int file) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && !strncmp(path, DIR, strlen(DIR)))
        while (!access(FLAG, F_OK)) usleep(50000);
}
#if READS
ssize_t pread64(int file, void *into, size_t bytes, off_t at) {
    return stall(file), syscall(SYS_pread64, file, into, bytes, at);
}
#else
int fsync(int file) { return stall(file), syscall(SYS_fsync, file); }
int fdatasync(int file) { return stall(file), syscall(SYS_fdatasync, file); }
#endif
"""


class Disk:
    def __init__(self, scratch: Path, directory: Path, stalls_reads: bool = False):
        self._flag, self._library = scratch / "stalled", scratch / "stall.so"
        names = [f'-DDIR="{directory.resolve()}"', f'-DFLAG="{self._flag}"']
        names.append(f"-DREADS={stalls_reads:d}")
        compiler = [program("cc"), "-shared", "-fPIC", *names, "-xc", "-", "-o", self._library]
        subprocess.run(compiler, input=SHIM, text=True, check=True)

    def for_new_processes(self):
        return mock.patch.dict(os.environ, {"LD_PRELOAD": str(self._library)})

    @contextlib.contextmanager
    def stalled(self) -> Iterator[None]:
        """No sync, or else no read, returns meanwhile."""
        self._flag.touch()
        try:
            yield
        finally:
            self._flag.unlink()
