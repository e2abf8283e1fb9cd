"""What a process has used so far."""

import time
from dataclasses import dataclass
from pathlib import Path

from ..client.survey import read_metrics, total
from ..cluster import Process


@dataclass(frozen=True)
class Usage:
    """`None` where the process does not say."""

    cpu_ms: float | None
    resident_bytes: float | None
    sent_bytes: float | None
    received_bytes: float | None
    cpu_wait_ms: float | None = None


def measure(process: Process, pid: int | None) -> Usage:
    """From the kernel if the process is on this machine, and otherwise from its own metrics."""
    metrics = read_metrics(process)
    traffic = [total(metrics, f"basin_{way}_bytes_total") for way in ("sent", "received")]
    if pid is not None:
        return Usage(cpu_ms(pid), memory_bytes(pid, "VmRSS"), *traffic, cpu_wait_ms(pid))
    cpu_s = total(metrics, "process_cpu_seconds_total")
    resident_bytes = total(metrics, "process_resident_memory_bytes")
    return Usage(None if cpu_s is None else cpu_s * 1000, resident_bytes, *traffic)


def cpu_ms(pid: int) -> float:
    """From the process's CPU clock: `/proc/PID/stat` counts in 10 ms, more than an epoch costs."""
    clock_getcpuclockid = (~pid << 3) | 2
    return time.clock_gettime_ns(clock_getcpuclockid) / 1e6


def cpu_wait_ms(pid: int) -> float | None:
    """How long its first thread, which runs the protocol, has been ready but had no processor."""
    path = Path(f"/proc/{pid}/schedstat")
    return int(path.read_text().split()[1]) / 1e6 if path.exists() else None


def memory_bytes(pid: int, figure: str) -> int:
    """`VmRSS` is the resident size now, and `VmHWM` its peak."""
    lines = (line.split() for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return next(int(words[1]) * 1024 for words in lines if words[0] == f"{figure}:")
