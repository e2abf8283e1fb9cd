"""Giving processes only part of a core, or of a disk. It takes root."""

import contextlib
import math
import os
import uuid
from collections.abc import Iterator
from pathlib import Path

CGROUPS = Path("/sys/fs/cgroup")
SLICE_US = 20_000
"""Short beside Δ, so that the process runs like one on a slower machine."""
LEAST_QUOTA_US = 1000


@contextlib.contextmanager
def limited(pids: list[int], cores: float, first_cpu: int = 0) -> Iterator[None]:
    """They share so many cores, on as few CPUs as will do. The kernel lets them overrun the quota
    by a tick on each CPU, and then freezes them until that is paid back."""
    cpus = sorted(os.sched_getaffinity(pids[0]))
    quota_us = max(LEAST_QUOTA_US, round(cores * SLICE_US))
    slice_us = round(quota_us / cores)
    separate = {"cpu.cfs_period_us": str(slice_us), "cpu.cfs_quota_us": str(quota_us)}
    with _grouped(pids, "cpu", {"cpu.max": f"{quota_us} {slice_us}"}, separate):
        try:
            pin(pids, [cpus[(first_cpu + it) % len(cpus)] for it in range(math.ceil(cores))])
            yield
        finally:
            pin(pids, cpus)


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
