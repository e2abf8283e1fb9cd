"""Injects faults, and logs each with the times between which it took hold."""

import contextlib
import os
import resource
import signal
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from ..cluster import STATION
from ..history import Fault, HistoryWriter, now_ms
from . import firewall
from .basin import Basin, RigError, kill_and_wait
from .links import Link, Links

STOP_CHECK_S = 0.001
QUOTA_S, QUOTA_PERIOD_S = 0.002, 1


class Faults:
    def __init__(self, basin: Basin, history: HistoryWriter, links: Links | None = None):
        self.down: set[str] = set()
        self.last_ms = 0.0
        self.links = links
        self._basin = basin
        self._history = history

    @contextlib.contextmanager
    def _logged(self, action: str, names: list[str], **details) -> Iterator[None]:
        began_ms = now_ms()
        yield
        self.last_ms = now_ms()
        self._history.append(Fault(action, names, began_ms, self.last_ms, **details))

    def kill(self, names: list[str], may_have_stopped: bool = False) -> None:
        """`kill -9`. To find a process already dead is a failure, which must not be covered up."""
        gone = [name for name in names if self._basin.pid(name) is None]
        if gone and not may_have_stopped:
            raise RigError(f"stopped unasked: {', '.join(gone)}")
        pids = self._basin.pids(names)
        with self._logged("kill", names):
            kill_and_wait(pids)
        self.down.update(names)

    def dismiss(self, names: list[str]) -> None:
        """Ends those that are in no roster. That is no fault, and excuses nothing."""
        kill_and_wait(self._basin.pids(names))
        self.down.update(names)

    def start(self, names: list[str]) -> None:
        with self._logged("start", names):
            for name in names:
                self._basin.start(name)
        self.down.difference_update(names)

    @contextlib.contextmanager
    def killed(self, names: list[str]) -> Iterator[None]:
        self.kill(names)
        yield
        self.start(names)

    @contextlib.contextmanager
    def paused(self, names: list[str]) -> Iterator[None]:
        pids = self._basin.pids(names)
        with self._logged("pause", names):
            _signal(pids, signal.SIGSTOP)
            while not all(map(_is_stopped, pids)):
                time.sleep(STOP_CHECK_S)
        yield
        with self._logged("resume", names):
            _signal(pids, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(
        self, names: list[str], others: list[str], direction: str = "both", must_bite: bool = True
    ) -> Iterator[None]:
        """Cuts `names` off from `others`: `both` ways, or only their `sending` or `hearing`."""
        near, far = ([self._basin.cluster.processes[n] for n in side] for side in (names, others))
        # Only a cut both ways proves that the two sides cannot have worked together.
        apart = others if direction == "both" else []
        with self._logged("cut", names, others=apart, note=direction):
            sides = (far, near) if direction == "hearing" else (near, far)
            firewall.cut(*sides, one_way=direction != "both")
        yield
        with self._logged("heal", names):
            dropped = firewall.heal()
        if must_bite and not dropped:
            raise RigError("the partition dropped no packet, so it tested nothing")

    @contextlib.contextmanager
    def slowed(self, peers: list[str], link: Link) -> Iterator[None]:
        """Slows every link. It is logged as a cut, since the servers must still answer."""
        with self._logged("cut", peers, note=str(link)):
            self.links.set(link)
        yield
        with self._logged("heal", peers):
            self.links.set(self.links.usual)

    def damage(self, name: str, harm: Callable[..., None], *arguments) -> None:
        if name not in self.down:
            raise RigError(f"{name} must be down for its disk to be altered")
        with self._logged("damage", [name], note=harm.__name__):
            harm(self.data_dir(name), *arguments)

    @contextlib.contextmanager
    def impaired(self, names: list[str], note: str) -> Iterator[None]:
        """Marks a time in which these processes may fail, and leaves them restarted."""
        with self._logged("impair", names, note=note):
            pass
        yield
        with self._logged("restore", names):
            self.kill(names, may_have_stopped=True)
        self.start(names)

    def refuse_writes(self, name: str) -> None:
        """From now on every write of this running process to any file fails."""
        resource.prlimit(self._basin.pid(name), resource.RLIMIT_FSIZE, (0, 0))

    def swap(self, outgoing: str, incoming: str, *extra: str) -> None:
        is_station = self._basin.cluster.processes[outgoing].role == STATION
        with self.swapping([(outgoing, incoming)]):
            options = f"--out={outgoing}", f"--in={incoming}", *extra
            self._basin.command("swap", *options, starts_stations=is_station)

    @contextlib.contextmanager
    def swapping(self, pairs: list[tuple[str, str]]) -> Iterator[None]:
        """One that fails is logged too, with only the newcomer, which is then never a member."""
        logged, began_ms = [[incoming] for _, incoming in pairs], now_ms()
        try:
            yield
            logged = list(map(list, pairs))
        finally:
            self.last_ms = now_ms()
            self._basin.reread_cluster()
            # A swap that is refused makes no newcomer.
            for names in (it for it in logged if it[-1] in self._basin.cluster.processes):
                self._history.append(Fault("swap", names, began_ms, self.last_ms))

    def set_tolerance(self, tolerance_mm: int, *options: str) -> None:
        with self._logged("tolerance", [], note=str(tolerance_mm)):
            self._basin.command("set", f"--tolerance-mm={tolerance_mm}", *options)

    def move(self, name: str, address: str, *options: str) -> None:
        """The command restarts the process at its new address."""
        with self._out_of_order([name], "moved"):
            self._basin.command("move", f"--name={name}", f"--to={address}", *options)
            self._basin.reread_cluster()

    def starve(self, names: list[str], until_ms: float) -> None:
        """Throttles them as a quota does: all share one core, for a moment of each second."""
        pids, cores = self._basin.pids(names), os.sched_getaffinity(0)
        with self._out_of_order(names, "starved"):
            _pin(pids, {max(cores)})
            while now_ms() < until_ms:
                _signal(pids, signal.SIGSTOP)
                time.sleep(QUOTA_PERIOD_S)
                _signal(pids, signal.SIGCONT)
                time.sleep(QUOTA_S)
            _pin(pids, cores)

    @contextlib.contextmanager
    def _out_of_order(self, names: list[str], note: str) -> Iterator[None]:
        with self._logged("impair", names, note=note):
            pass
        yield
        with self._logged("restore", names):
            pass

    def data_dir(self, name: str) -> Path:
        return Path(self._basin.cluster.processes[name].data_dir)


def _signal(pids: list[int], number: signal.Signals) -> None:
    for pid in pids:
        os.kill(pid, number)


def _pin(pids: list[int], cores: set[int]) -> None:
    for thread in (task for pid in pids for task in os.listdir(f"/proc/{pid}/task")):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), cores)


def _is_stopped(pid: int) -> bool:
    return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] in "TZ"
