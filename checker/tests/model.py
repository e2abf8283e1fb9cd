"""A make-believe reach whose history a test writes by hand, in order to plant one breach in it."""

import base64
import json
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from basincheck.cluster import Cluster, Process
from basincheck.history import Answer, Closed, Event, Fault, Opened
from basincheck.judge import Rule, Verdict, judge
from basincheck.reading import Reach
from basincheck.traces import Trace

ROOT = "/v1/reaches/r01"
STATIONS = [f"r01-s{number:02}" for number in range(1, 31)]
WITNESSES = ["w1", "w2", "w3", "w4"]
HONEST = STATIONS[-1]
EPOCH = 110
TOLERANCE_MM = 500
HIGHEST_MM = 3030
"""Station k reads 3000 + k."""


def encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Model:
    """The first `liars` stations and the first `lying_witnesses` witnesses lie."""

    def __init__(self, directory: Path, liars=0, witnesses=4, lying_witnesses=0, strategy="mixed"):
        self.directory = directory
        self.key = Ed25519PrivateKey.generate()
        self.reach = Reach("r01", encode(self.key.public_key().public_bytes_raw()), 5000, 937, 100)
        self.records = [self.reach]
        processes = [Process("relay1", "relay")]
        for index, name in enumerate(STATIONS):
            self.set_trace(name, Trace([0], [3001 + index]))
            liar = strategy if index < liars else None
            processes.append(Process(name, "station", "r01", liar, trace=self._trace_path(name)))
        for index, name in enumerate(WITNESSES[:witnesses]):
            liar = "equivocate" if index < lying_witnesses else None
            processes.append(Process(name, "witness", liar=liar))
        self.cluster = Cluster(0, {process.name: process for process in processes})

    def _trace_path(self, name: str) -> str:
        return str(self.directory / f"{name}.csv")

    def set_trace(self, name: str, trace: Trace) -> None:
        trace.write(self._trace_path(name))

    def at(self, epoch: int, after_ms: float = 0) -> float:
        return self.reach.tick_ms(epoch) + after_ms

    def outcome(self, status: str, epoch=EPOCH) -> dict:
        return {"reach": "r01", "epoch": epoch, "time_ms": self.at(epoch), "status": status}

    def signed(self, level_mm=3020, epoch=EPOCH) -> dict:
        text = (
            f"basin reading v1\nreach r01\nepoch {epoch}\n"
            f"time_ms {self.at(epoch)}\nlevel_mm {level_mm}\n"
        )
        signature = encode(self.key.sign(text.encode()))
        return self.outcome("signed", epoch) | {"level_mm": level_mm, "signature": signature}

    def answer(self, server: str, path: str, at_ms: float, status: int | None, body) -> None:
        text = body if isinstance(body, str) else json.dumps(body)
        self.records.append(Answer(server, path, at_ms, at_ms + 2, status, text))

    def serve(self, server: str, outcome: dict, after_ms: float = 6100) -> None:
        status = 503 if outcome["status"] == "unknown" else 200
        path = f"{ROOT}/epochs/{outcome['epoch']}"
        self.answer(server, path, outcome["time_ms"] + after_ms, status, outcome)

    def stream(self, outcomes: list[dict], after_ms=100, last_event_id=None, server=HONEST) -> None:
        """Open from just before `EPOCH` until its outcome and the next two are overdue."""
        name, opened_ms = f"stream{len(self.records)}", self.at(EPOCH, -100)
        path = f"{ROOT}/stream"
        self.records.append(Opened(name, server, path, last_event_id, opened_ms, opened_ms + 1))
        for outcome in outcomes:
            at_ms = outcome["time_ms"] + after_ms
            self.records.append(Event(name, str(outcome["epoch"]), json.dumps(outcome), at_ms))
        self.records.append(Closed(name, self.at(EPOCH + 3, 1500)))

    def three_readings(self) -> list[dict]:
        return [self.signed(epoch=EPOCH + index) for index in range(3)]

    def fault(self, action: str, names: list[str], epoch=EPOCH - 1, after_ms=10, **details) -> None:
        at_ms = self.at(epoch, after_ms)
        self.records.append(Fault(action, names, at_ms, at_ms + 1, **details))

    def judge(self) -> Verdict:
        return judge(self.records, self.cluster, TOLERANCE_MM)

    def broken(self) -> set[Rule]:
        return self.judge().broken_rules()
