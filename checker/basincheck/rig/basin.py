"""A basin on this machine, from `init` to `down`."""

import contextlib
import json
import os
import resource
import select
import signal
import subprocess
from collections.abc import Container, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Protocol

from ..cluster import STATION, Cluster
from ..history import Fault, HistoryWriter, now_ms

RELEASE_BINARIES = Path(__file__).resolve().parents[3] / "target" / "release"
COMMAND_TIMEOUT_S = 300
EXIT_TIMEOUT_MS = 30_000


class RigError(RuntimeError):
    """The basin could not be run as asked."""


@dataclass(frozen=True)
class Plan:
    reaches: int = 32
    stations: int = 30
    witnesses: int = 5
    relays: int = 2
    period_ms: int = 5000
    delta_ms: int = 150
    tolerance_mm: int = 500
    base_port: int = 7000
    uplink_kbit_s: int | None = None
    liars: dict[str, str] = field(default_factory=dict)
    phase_ms: int = 0
    """Of the first reach. `init` has no option for it."""

    def reach_names(self) -> list[str]:
        return [f"r{number:02}" for number in range(1, self.reaches + 1)]

    def station_names(self, reach: str, spares: int = 0) -> list[str]:
        return [f"{reach}-s{number:02}" for number in range(1, self.stations + spares + 1)]

    def witness_names(self) -> list[str]:
        return [f"w{number}" for number in range(1, self.witnesses + 1)]

    def init_options(self) -> list[str]:
        options = {name: v for name, v in vars(self).items() if name not in ("liars", "phase_ms")}
        options["group_size"] = self.reaches
        return [f"--{name.replace('_', '-')}={v}" for name, v in options.items() if v is not None]


def first_coordinator(seated: list[str], down: Container[str], reach: str, epoch: int) -> str:
    """Witnesses take turns by the epoch, each reach begins with another, and the dead are skipped."""
    first = (int(reach.removeprefix("r")) - 1 + epoch) % len(seated)
    return next(name for name in seated[first:] + seated[:first] if name not in down)


class Network(Protocol):
    """Puts the stations on a host of their own."""

    stations_host: str
    servers_host: str

    def beside_stations(self, argv: list[str]) -> list[str]: ...


class Basin:
    """On leaving the `with` block, however it is left, none of the basin's processes remains."""

    def __init__(
        self,
        directory: Path,
        plan: Plan,
        binaries: Path = RELEASE_BINARIES,
        network: Network | None = None,
    ):
        self.directory = directory.resolve()
        self.plan = plan
        self.network = network
        self.cluster = Cluster(0, {})
        self._binaries = binaries.resolve()
        self._restarted: dict[str, subprocess.Popen] = {}

    def __enter__(self) -> "Basin":
        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        return self

    def __exit__(self, *_) -> None:
        with _interrupts_deferred():
            kill_and_wait(self._own_pids())
            for child in self._restarted.values():
                child.wait()

    def command(self, name: str, *options: str, starts_stations: bool = False) -> str:
        argv = self._placed([self.program, name, str(self.directory), *options], starts_stations)
        # A file, not a pipe: what the command leaves running may inherit it and keep it open.
        with open(self.log(name), "w+") as log:
            done = subprocess.run(argv, stdout=log, stderr=log, timeout=COMMAND_TIMEOUT_S)
            log.seek(0)
            output = log.read()
        if done.returncode != 0:
            raise RigError(f"{' '.join(argv)} exited with {done.returncode}: {output[-2000:]}")
        return output

    @property
    def program(self) -> str:
        return str(self._binaries / "basin")

    def _placed(self, argv: list[str], is_with_stations: bool) -> list[str]:
        return self.network.beside_stations(argv) if self.network and is_with_stations else argv

    def log(self, command: str) -> Path:
        """What the command has said since it was last begun."""
        return self.directory.with_name(f"{command}.log")

    def panics(self) -> Iterator[str]:
        for log in filter(Path.is_file, self.directory.rglob("*log")):
            lines = log.read_text(errors="replace").splitlines()
            yield from (f"{log}: {line}" for line in lines if "panicked at" in line)

    def launch(self, traces: Path, history: HistoryWriter) -> Fault:
        hosts = [f"--hosts={self._write_hosts()}"] if self.network else []
        self.command("init", *self.plan.init_options(), f"--traces={traces.resolve()}", *hosts)
        if self.plan.phase_ms:
            self._shift_ticks()
        options = ["--detach"]
        if self.plan.liars:
            liars = self.directory.with_name("liars.json")
            liars.write_text(json.dumps(self.plan.liars))
            options.append(f"--liars={liars}")
        began_ms = now_ms()
        if self.network:
            self.command("up", *options, f"--host={self.network.servers_host}")
            options.append(f"--host={self.network.stations_host}")
        self.command("up", *options, starts_stations=True)
        self.reread_cluster()
        launch = Fault("up", list(self.cluster.processes), began_ms, now_ms())
        history.append(launch)
        return launch

    def _write_hosts(self) -> Path:
        """`init` deals the stations first."""
        plan, path = self.plan, self.directory.with_name("hosts")
        hosts = [self.network.stations_host] * (plan.reaches * plan.stations)
        hosts += [self.network.servers_host] * (plan.witnesses + plan.relays)
        path.write_text("\n".join(hosts))
        return path

    def _shift_ticks(self) -> None:
        shifted = f"phase_ms = {self.plan.phase_ms}\n"
        for path in self.directory.rglob("*.toml"):
            path.write_text(path.read_text().replace("phase_ms = 0\n", shifted))

    def reread_cluster(self) -> None:
        cluster = Cluster.read(self.directory / "cluster.json")
        self.cluster = replace(cluster, are_stations_hidden=bool(self.network))

    def pid(self, name: str) -> int | None:
        """The process's id, if it is running."""
        if child := self._restarted.get(name):
            return child.pid if child.poll() is None else None
        with contextlib.suppress(FileNotFoundError, ValueError):
            pid = int(Path(self.cluster.processes[name].pid_file).read_text())
            return pid if self._is_own(pid) else None
        return None

    def pids(self, names: list[str]) -> list[int]:
        return [pid for pid in map(self.pid, names) if pid is not None]

    def start(self, name: str) -> None:
        if self.pid(name) is not None:
            raise RigError(f"{name} is already running")
        process = self.cluster.processes[name]
        with open(self.directory / f"{name}.restarts.log", "ab") as log:
            self._restarted[name] = subprocess.Popen(
                self._placed(process.argv, process.role == STATION),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                # Python ignores SIGXFSZ. Inherited, that turns a write limit into failed writes.
                restore_signals=False,
            )

    def _own_pids(self) -> list[int]:
        """Also finds processes that have not yet written a pid file, or whose `up` failed."""
        return [int(pid) for pid in os.listdir("/proc") if pid.isdigit() and self._is_own(int(pid))]

    def _is_own(self, pid: int) -> bool:
        try:
            program, *arguments = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        except (OSError, ValueError):
            return False
        is_basin = Path(program).name in ("basin", "basin-liar", "basin-load")
        return is_basin and any(f"{self.directory}/" in f"{each}/" for each in arguments)


def kill_and_wait(pids: list[int]) -> None:
    """Returns once their ports and files are free, whether or not they are our children."""
    with contextlib.ExitStack() as stack:
        handles = []
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                handle = os.pidfd_open(pid)
                stack.callback(os.close, handle)
                signal.pidfd_send_signal(handle, signal.SIGKILL)
                handles.append(handle)
        for handle in handles:
            exits = select.poll()
            exits.register(handle, select.POLLIN)
            if not exits.poll(EXIT_TIMEOUT_MS):
                raise RigError("a killed process would not exit")


def exit_on_signals() -> None:
    """Makes a polite request to stop unwind the stack, as Ctrl-C does, so that clean-up runs."""
    for number in (signal.SIGTERM, signal.SIGHUP):
        signal.signal(number, signal.default_int_handler)


@contextlib.contextmanager
def _interrupts_deferred():
    numbers = (signal.SIGINT, signal.SIGTERM, signal.SIGHUP)
    handlers = {number: signal.signal(number, signal.SIG_IGN) for number in numbers}
    try:
        yield
    finally:
        for number, handler in handlers.items():
            signal.signal(number, handler)
