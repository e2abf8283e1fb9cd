"""Giving processes only part of a core, or of a disk. It takes root."""

import contextlib
import math
import os
import subprocess
import sys
import uuid
from collections.abc import Iterator
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")
SLICE_US = 20_000
"""Short beside Δ, so that the process runs like one on a slower machine."""
LEAST_QUOTA_US = 1000
WHOLE_WEIGHT = 10_000
"""The greatest that both versions of control groups take."""
BUSY_LOOP = "import os\nparent = os.getppid()\nwhile os.getppid() == parent: pass"


@contextlib.contextmanager
def limited(pids: list[int], cores: float, first_cpu: int = 0) -> Iterator[None]:
    """They share so many cores, on as few CPUs as will do. The kernel lets them overrun the quota
    by a tick on each CPU, and then freezes them until that is paid back."""
    cpus = sorted(os.sched_getaffinity(pids[0]))
    quota_us = max(LEAST_QUOTA_US, round(cores * SLICE_US))
    slice_us = round(quota_us / cores)
    separate = {"cpu.cfs_period_us": str(slice_us), "cpu.cfs_quota_us": str(quota_us)}
    with (
        _grouped(pids, "cpu", {"cpu.max": f"{quota_us} {slice_us}"}, separate),
        pinned(pids, [cpus[(first_cpu + it) % len(cpus)] for it in range(math.ceil(cores))]),
    ):
        yield


@contextlib.contextmanager
def crowded(cores: dict[int, float], cpus: list[int]) -> Iterator[None]:
    """Busy loops take the rest of these CPUs, as a host's other guests do. Each process gets so
    many cores when all want theirs, and is never frozen. No setting shows it that limit."""
    rest = len(cpus) - sum(cores.values())
    if rest <= 0:
        raise ValueError(f"{len(cpus)} CPUs have no {sum(cores.values()):.2f} cores to give")
    with contextlib.ExitStack() as stack:
        loops = [subprocess.Popen([sys.executable, "-c", BUSY_LOOP]) for _ in cpus]
        for loop, cpu in zip(loops, cpus, strict=True):
            stack.enter_context(loop)
            stack.callback(loop.kill)
            pin([loop.pid], [cpu])
        stack.enter_context(_weighted([it.pid for it in loops], rest / len(cpus)))
        for pid, share in cores.items():
            stack.enter_context(_weighted([pid], share / len(cpus)))
        stack.enter_context(pinned(list(cores), cpus))
        yield


def _weighted(pids: list[int], part: float) -> contextlib.AbstractContextManager:
    weight = str(max(2, round(WHOLE_WEIGHT * part)))
    return _grouped(pids, "cpu", {"cpu.weight": weight}, {"cpu.shares": weight})


@contextlib.contextmanager
def pinned(pids: list[int], cpus: list[int]) -> Iterator[None]:
    before = {pid: sorted(os.sched_getaffinity(pid)) for pid in pids}
    try:
        pin(pids, cpus)
        yield
    finally:
        for pid, own in before.items():
            pin([pid], own)


def writing_slowly(pid: int, path: Path, bytes_per_s: int) -> contextlib.AbstractContextManager:
    """On the disk that holds this path."""
    number = path.stat().st_dev
    device = Path(f"/sys/dev/block/{os.major(number)}:{os.minor(number)}").resolve()
    disk = ((device.parent if (device / "partition").exists() else device) / "dev").read_text()
    separate = {"blkio.throttle.write_bps_device": f"{disk.strip()} {bytes_per_s}"}
    return _grouped([pid], "blkio", {"io.max": f"{disk.strip()} wbps={bytes_per_s}"}, separate)


@contextlib.contextmanager
def _grouped(
    pids: list[int], kind: str, unified: dict[str, str], separate: dict[str, str]
) -> Iterator[None]:
    """In a control group with one of these settings, by the version that this machine has."""
    is_unified = (CGROUPS / "cgroup.controllers").exists()
    root = CGROUPS if is_unified else CGROUPS / kind
    lines = (line.split(":") for line in Path("/proc/self/cgroup").read_text().splitlines())
    home = next(path for _, kinds, path in lines if is_unified or kind in kinds.split(","))
    group = root / f"basin-bench-{uuid.uuid4().hex[:12]}"
    group.mkdir()
    try:
        for name, value in (unified if is_unified else separate).items():
            (group / name).write_text(value)
        _move(pids, group)
        yield
    finally:
        _move(pids, root / home.lstrip("/"))
        group.rmdir()


def _move(pids: list[int], group: Path) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            (group / "cgroup.procs").write_text(str(pid))


def pin(pids: list[int], cpus: list[int]) -> None:
    for pid in pids:
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread.name), cpus)
