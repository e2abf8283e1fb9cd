"""What happened in a run, one JSON object a line: answers exactly as received, and the faults.

Nothing is interpreted while recording, so a history can be judged again by a stricter judge.
All times are Unix milliseconds on the recorder's clock.
"""

import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from .reading import Reach
from .traces import Table


def now_ms() -> float:
    return round(time.time() * 1000, 3)


def sleep_until(time_ms: float) -> None:
    time.sleep(max(0.0, time_ms - now_ms()) / 1000)


@dataclass(frozen=True)
class Answer:
    """One `GET`. Without a status the request failed, and the body says how."""

    server: str
    path: str
    sent_ms: float
    received_ms: float
    status: int | None
    body: str


@dataclass(frozen=True)
class Opened:
    """A server accepted a request for a stream, which later records call `stream`."""

    stream: str
    server: str
    path: str
    last_event_id: int | None
    sent_ms: float
    received_ms: float


@dataclass(frozen=True)
class Event:
    stream: str
    id: str | None
    data: str
    received_ms: float


@dataclass(frozen=True)
class Closed:
    """A stream has ended. Unless the recorder ended it, it was `dropped`."""

    stream: str
    at_ms: float
    dropped: bool = False


@dataclass(frozen=True)
class Fault:
    """Something done to the named processes, at an unknown moment between the two times.

    `kill`, `pause`, `cut` (from `others`) and `impair` (in any other way) last until `start`,
    `resume`, `heal` and `restore`. `damage` alters the disk of a process that is down. `up`
    launches the basin, and `swap` names an outgoing and an incoming member. `tolerance` names
    nobody, and its note is the new `tolerance_mm`.
    """

    action: str
    names: list[str]
    began_ms: float
    done_ms: float
    others: list[str] = field(default_factory=list)
    note: str = ""


@dataclass(frozen=True)
class Stall:
    """The recorder itself was kept off the processor. It excuses nothing, but explains much."""

    at_ms: float
    length_ms: float


@dataclass(frozen=True)
class Calibration:
    """The tables that the authority gave a reach's stations, and will give its newcomers."""

    reach: str
    from_epoch: int
    tables: dict[str, Table]


Record = Reach | Answer | Opened | Event | Closed | Fault | Stall | Calibration
_KINDS = {kind.__name__.lower(): kind for kind in Record.__args__}


class HistoryWriter:
    """Appends whole lines, so threads and processes may share one file."""

    def __init__(self, path: Path):
        self.path = Path(path)
        self._file = open(path, "ab", buffering=0)  # noqa: SIM115
        self._lock = threading.Lock()

    def append(self, record: Record) -> None:
        line = json.dumps({"kind": type(record).__name__.lower(), **vars(record)}) + "\n"
        with self._lock:
            self._file.write(line.encode())

    def __enter__(self) -> "HistoryWriter":
        return self

    def __exit__(self, *_) -> None:
        self._file.close()


def read_history(*paths: Path) -> Iterator[Record]:
    for path in paths:
        with open(path) as file:
            for number, line in enumerate(file, start=1):
                try:
                    entry = json.loads(line)
                    yield _KINDS[entry.pop("kind")](**entry)
                except (ValueError, KeyError, TypeError, AttributeError) as error:
                    raise ValueError(f"{path}:{number}: not a record: {error!r}") from error
