"""This machine's part of a basin: its witnesses and relays, and its stations in a few processes."""

import argparse
import contextlib
import gzip
import json
import math
import os
import signal
import subprocess
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from ..cluster import RELAY, STATION, WITNESS, Process
from ..history import now_ms
from ..rig import firewall
from ..rig.basin import Basin, RigError, kill_and_wait
from ..rig.usage import cpu_ms
from . import quota

MOST_STATIONS_IN_A_PROCESS = 2500
"""Each takes six open files."""
METRICS_TIMEOUT_S = 3


@dataclass(frozen=True)
class Used:
    """What has been used so far."""

    at_ms: float
    cpu_ms: dict[str, float]
    """Of each server, and of all the stations together."""
    written_bytes: dict[str, int]
    witnesses: dict[str, dict[str, float]]
    """The metrics of their links, if they were asked and have answered."""
    stations: dict[str, Counter[str]]
    """The same, summed over the honest stations of each reach."""


class Machine:
    def __init__(self, basin: Basin, options: argparse.Namespace) -> None:
        self._basin, self._options = basin, options
        self._loads: dict[int, subprocess.Popen] = {}
        self._load = [str(options.bin / "basin-load")]
        self._where = [str(basin.directory), f"--liars={basin.directory / 'strategies.json'}"]
        subprocess.run([*self._load, "manifest", *self._where], check=True)
        basin.reread_cluster()
        basin.cluster = replace(basin.cluster, are_stations_hidden=True)

    def own(self, role: str) -> list[Process]:
        host, everyone = self._options.host, self._basin.cluster.with_role(role)
        return [it for it in everyone if host in (None, _host(it))]

    def running(self, role: str) -> dict[str, int]:
        return {it.name: pid for it in self.own(role) if (pid := self._basin.pid(it.name))}

    def start(self) -> None:
        cpus, each = sorted(os.sched_getaffinity(0)), self._options.witness_cpus or 0
        if each * len(self.own(WITNESS)) >= len(cpus) + (not self.own(STATION)):
            raise RigError(f"{len(cpus)} CPUs are too few for --witness-cpus {each}")
        for witness in self.own(WITNESS):
            own = [cpus.pop() for _ in range(each)] or cpus
            with _on(own[: self._options.witness_threads]):
                self._basin.start(witness.name)
            if self._options.witness_threads:
                # It counts its cores as it starts.
                time.sleep(1)
                quota.pin([self.running(WITNESS)[witness.name]], own)
        stations = len(self.own(STATION))
        fewest = math.ceil(stations / MOST_STATIONS_IN_A_PROCESS)
        parts = min(stations, max(fewest, self._options.processes or len(cpus)))
        host = [f"--host={self._options.host}"] if self._options.host else []
        with _on(cpus or list(os.sched_getaffinity(0))):
            for relay in self.own(RELAY):
                self._basin.start(relay.name)
            for part in range(parts):
                share = [f"--part={part}", f"--parts={parts}", *host]
                with open(self._basin.directory / f"stations-{part}.log", "ab") as log:
                    argv = [*self._load, "stations", *self._where, *share]
                    self._loads[part] = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=log)

    def check_stations(self) -> None:
        for part, load in self._loads.items():
            if load.poll() is not None:
                log = (self._basin.directory / f"stations-{part}.log").read_text()
                raise RigError(f"a process of stations has ended: {log[-1000:]}")

    def kill_some_stations(self) -> list[str]:
        """Those of the first process, or of every tenth of several machines. They are dealt out in
        turn, so every reach loses as many."""
        hosts, stations = self._options.station_hosts, self._basin.cluster.with_role(STATION)
        if hosts:
            names = [it.name for it in stations if _host(it) in hosts[::10]]
            parts = list(self._loads) if self._options.host in hosts[::10] else []
        else:
            names, parts = [it.name for it in stations[:: len(self._loads)]], [0]
        kill_and_wait([self._loads.pop(it).pid for it in parts])
        return names

    def signal_stations(self, number: signal.Signals) -> None:
        self.check_stations()
        for load in self._loads.values():
            load.send_signal(number)

    def used(self, asks_witnesses: bool) -> Used:
        """The stations must not be frozen. An overloaded witness should not be asked."""
        at_ms, pids = now_ms(), self.running(WITNESS) | self.running(RELAY)
        cpu = {name: cpu_ms(pid) for name, pid in pids.items()}
        self.signal_stations(signal.SIGHUP)
        cpu[STATION] = sum(cpu_ms(load.pid) for load in self._loads.values())
        stations: dict[str, Counter[str]] = defaultdict(Counter)
        for load in self._loads.values():
            assert load.stdout
            for reach, metrics in json.loads(load.stdout.readline()).items():
                stations[reach].update(metrics)
        asked = [it for it in self.own(WITNESS) if asks_witnesses and it.name in pids]
        written = {name: _written_bytes(pid) for name, pid in pids.items()}
        with ThreadPoolExecutor() as pool:
            answers = zip(asked, pool.map(_metrics, asked), strict=True)
        return Used(at_ms, cpu, written, {it.name: got for it, got in answers if got}, stations)

    @contextlib.contextmanager
    def short(self, calm: tuple[Used, Used], times: float | None) -> Iterator[None]:
        """Each witness gets what it used in calm, divided by `times`."""
        before, after = calm
        seconds = (after.at_ms - before.at_ms) / 1000 * (times or 1)
        witnesses = self.running(WITNESS) if times else {}
        cores = {
            pid: (after.cpu_ms[name] - before.cpu_ms[name]) / 1000 / seconds
            for name, pid in witnesses.items()
        }
        with contextlib.ExitStack() as limits:
            if witnesses and self._options.short_of == "cpu":
                limits.enter_context(self._crowded(cores))
            for number, (name, pid) in enumerate(witnesses.items()):
                witness = self._basin.cluster.processes[name]
                if self._options.short_of == "quota":
                    first_cpu = number * math.ceil(cores[pid])
                    limits.enter_context(quota.limited([pid], cores[pid], first_cpu))
                elif self._options.short_of == "link":
                    if name not in before.witnesses.keys() & after.witnesses.keys():
                        raise RigError(f"{name} was too busy in calm to give its metrics")
                    names = [f"basin_{way}_packets_total" for way in ("sent", "received")]
                    now, then = after.witnesses[name], before.witnesses[name]
                    rates = [math.ceil((now[it] - then[it]) / seconds) for it in names]
                    limits.enter_context(firewall.narrowed(witness, *rates))
                elif self._options.short_of == "disk":
                    written = after.written_bytes[name] - before.written_bytes[name]
                    if not written:
                        raise RigError("--short-of disk needs --keep on a real disk")
                    rate = math.ceil(written / seconds)
                    limits.enter_context(quota.writing_slowly(pid, self._basin.directory, rate))
            yield

    @contextlib.contextmanager
    def _crowded(self, cores: dict[int, float]) -> Iterator[None]:
        """The witnesses take a third of the CPUs at most, unless they have their own. Witnesses
        that must share a CPU get a little more than their part while the others rest."""
        with contextlib.ExitStack() as limits:
            if self._options.witness_cpus:
                for pid, share in cores.items():
                    own = sorted(os.sched_getaffinity(pid))[: math.floor(share) + 1]
                    limits.enter_context(quota.crowded({pid: share}, own))
            else:
                cpus, pids = sorted(os.sched_getaffinity(0)), list(cores)
                count = min(len(pids), max(1, len(cpus) // 3))
                for number in range(count):
                    shares = {pid: cores[pid] for pid in pids[number::count]}
                    limits.enter_context(quota.crowded(shares, [cpus.pop()]))
                others = [*self.running(RELAY).values(), *(it.pid for it in self._loads.values())]
                limits.enter_context(quota.pinned(others, cpus))
            yield


def _host(process: Process) -> str:
    return str(process.http).rpartition(":")[0]


@contextlib.contextmanager
def _on(cpus: list[int]) -> Iterator[None]:
    """For the processes that are started meanwhile."""
    before = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, before)


def _written_bytes(pid: int) -> int:
    words = Path(f"/proc/{pid}/io").read_text().split()
    return int(words[words.index("write_bytes:") + 1])


def _metrics(witness: Process) -> dict[str, float]:
    """Those without a label, which are of the whole process. Empty if it is too busy to answer."""
    headers = {"Accept-Encoding": "gzip"}
    request = urllib.request.Request(f"http://{witness.http}/metrics", headers=headers)
    try:
        with urllib.request.urlopen(request, timeout=METRICS_TIMEOUT_S) as page:
            text = gzip.decompress(page.read()) if page.headers["Content-Encoding"] else page.read()
    except OSError:
        return {}
    lines = (it.split() for it in text.decode().splitlines() if it and "{" not in it)
    return {words[0]: float(words[1]) for words in lines if words[0] != "#"}
