"""The spans of a run, and how many of their epochs were on time."""

import contextlib
import os
import time
from collections.abc import Iterator
from pathlib import Path

from ..history import now_ms, read_history
from ..overload.arrivals import Arrivals
from ..reading import Reach
from ..rig.basin import Basin
from ..rig.usage import cpu_ms, memory_bytes


class Trial:
    def __init__(self, basin: Basin, history: Path, reaches: dict[str, Reach]) -> None:
        self._basin, self._history, self._reaches = basin, history, reaches
        self._witnesses = basin.pids(basin.plan.witness_names())
        self._period_s = basin.plan.period_ms / 1000
        self._spans: list[tuple[str, float, int]] = []

    def wait(self, epochs: float) -> None:
        time.sleep(epochs * self._period_s)

    def watch(self, title: str, epochs: int) -> float:
        """Returns the cores that a witness has used meanwhile."""
        began_ms, before_ms = now_ms(), sum(map(cpu_ms, self._witnesses))
        self.wait(epochs)
        used_ms = (sum(map(cpu_ms, self._witnesses)) - before_ms) / len(self._witnesses)
        cores, each_ms = used_ms / (now_ms() - began_ms), used_ms / epochs / len(self._reaches)
        self._spans.append((f"{title} ({cores:.3f} cores, {each_ms:.1f} ms)", began_ms, epochs))
        return cores

    @contextlib.contextmanager
    def counting(self, title: str) -> Iterator[None]:
        """Counts the epoch that is open as the block begins, and those that begin in it."""
        period_ms = self._basin.plan.period_ms
        began_ms = now_ms() - period_ms
        yield
        self._spans.append((title, began_ms, int(now_ms() // period_ms - began_ms // period_ms)))

    def report(self, moments_ms: dict[str, float]) -> None:
        self.wait(1.5)
        arrivals = Arrivals(read_history(self._history), self._reaches)
        lying = {it.reach for it in self._basin.cluster.processes.values() if it.liar}
        honest = [it for name, it in self._reaches.items() if name not in lying]
        counted = honest or list(self._reaches.values())
        for title, began_ms, epochs in self._spans:
            print(f"{title}: {arrivals.describe(counted, began_ms, epochs)}")
        for title, since_ms in moments_ms.items():
            print(f"all sign {arrivals.all_signed_s(since_ms):.1f} s after {title}")
        pid = self._witnesses[0]
        threads, files = (len(os.listdir(f"/proc/{pid}/{it}")) for it in ("task", "fd"))
        now_mib, peak_mib = (memory_bytes(pid, it) >> 20 for it in ("VmRSS", "VmHWM"))
        print(f"a witness has {threads} threads, {files} files, {now_mib} MiB (peak {peak_mib})")
