"""What the servers said, parsed and with every signature verified.

A liar's answer counts for one thing only: a valid signature in it proves that a reading exists.
"""

import contextlib
import functools
import re
from collections import defaultdict
from dataclasses import dataclass, field

from ..cluster import Cluster
from ..history import Answer, Calibration, Closed, Event, Opened, Record
from ..reading import SIGNED, Malformed, Outcome, Reach, parse_json, verify
from ..reading import field as json_field
from ..traces import Trace, through

GRACE_MS = 1_000
"""So long after its deadline, an epoch's outcome is due from every server."""

_REACH = r"/v1/reaches/(?P<reach>[^/]+)"
_ROUTES = {
    "reaches": r"/v1/reaches",
    "health": r"/healthz",
    "stream": rf"/v1/stream|{_REACH}/stream",
    "key": rf"{_REACH}/key\.pem",
    "roster": rf"{_REACH}/roster",
    "latest": rf"{_REACH}/latest",
    "epoch": rf"{_REACH}/epochs/(?P<first>\d+)",
    "range": rf"{_REACH}/epochs\?from=(?P<first>\d+)&to=(?P<last>\d+)",
}


def due_ms(reach: Reach, epoch: int) -> int:
    return reach.deadline_ms(epoch) + GRACE_MS


@dataclass(frozen=True)
class Roster:
    generation: int
    from_epoch: int
    stations: tuple[str, ...]


@dataclass(frozen=True)
class Sighting:
    """One server's word on one epoch, given at some moment between the two times."""

    server: str
    outcome: Outcome
    asked_ms: float
    received_ms: float

    def __str__(self) -> str:
        outcome = self.outcome
        said = f"{outcome.level_mm} mm" if outcome.status == SIGNED else outcome.status
        after_ms = self.received_ms - outcome.time_ms
        return f"{self.server} gave {outcome.reach}/{outcome.epoch} as {said} at +{after_ms:.0f} ms"


@dataclass
class Exchange:
    """An honest server's answer, with the question that its path asks."""

    answer: Answer
    route: str | None
    """`None` for a bad request."""
    reach: Reach | None = None
    epochs: range = range(0)
    outcomes: list[Outcome] = field(default_factory=list)
    roster: Roster | None = None

    @property
    def span_ms(self) -> tuple[float, float]:
        return self.answer.sent_ms, self.answer.received_ms

    def __str__(self) -> str:
        answer = self.answer
        return (
            f"{answer.server} {answer.path} at {answer.sent_ms:.0f}: "
            f"{answer.status} {answer.body[:160]}"
        )


@dataclass
class Stream:
    """One connection to an honest server's stream."""

    opened: Opened
    reaches: list[Reach]
    closed_ms: float
    dropped: bool = False
    sightings: dict[str, list[Sighting]] = field(default_factory=lambda: defaultdict(list))


class Evidence:
    def __init__(self, records: list[Record], cluster: Cluster, reaches: dict[str, Reach]):
        self.cluster = cluster
        self.reaches = reaches
        self.exchanges: list[Exchange] = []
        self.streams: dict[str, Stream] = {}
        self.rosters: dict[str, list[Roster]] = defaultdict(list)
        self.said: dict[tuple[Reach, int], list[Sighting]] = defaultdict(list)
        """Every word of an honest server."""
        self.signed: dict[tuple[Reach, int], list[Sighting]] = defaultdict(list)
        """Every valid reading, from whomever, the earliest first."""
        self.forged: list[Sighting] = []
        self.malformed: list[str] = []
        self._calibrations: dict[str, Calibration] = {}
        self._trace = functools.cache(Trace.read)
        self._verify = functools.cache(verify)
        self._opened: dict[str, Opened] = {}
        for record in records:
            self._add(record)
        for sightings in self.signed.values():
            sightings.sort(key=lambda sighting: sighting.received_ms)

    def is_honest(self, server: str) -> bool:
        return not self.cluster.processes[server].liar

    def gauge_mm(self, station: str, reach: Reach, epoch: int) -> int | None:
        """What the station should report: its trace at the tick, through its table if it has one."""
        trace = self._trace(self.cluster.processes[station].trace)
        stage_mm = trace.level_at(reach.tick_ms(epoch) - self.cluster.trace_start_ms)
        calibration = self._calibrations.get(reach.reach)
        if stage_mm is None or calibration is None or epoch < calibration.from_epoch:
            return stage_mm
        return through(calibration.tables[station], stage_mm)

    def statuses(self, reach: Reach, epoch: int) -> set[str]:
        """All that honest servers called an epoch, and `signed` if even a liar had it."""
        said = self.said.get((reach, epoch), []) + self.signed.get((reach, epoch), [])
        return {sighting.outcome.status for sighting in said}

    def _add(self, record: Record) -> None:
        match record:
            case Answer():
                with self._noting_errors(record.server, record.path):
                    self._add_answer(record)
            case Calibration():
                self._calibrations[record.reach] = record
            case Opened():
                self._add_stream(record)
            case Event():
                opened = self._opened[record.stream]
                with self._noting_errors(opened.server, opened.path):
                    self._add_event(opened, record)
            case Closed() if record.stream in self.streams:
                self.streams[record.stream].closed_ms = record.at_ms
                self.streams[record.stream].dropped = record.dropped

    @contextlib.contextmanager
    def _noting_errors(self, server: str, path: str):
        try:
            yield
        except Malformed as error:
            if self.is_honest(server):
                self.malformed.append(f"{server} {path}: {error}")

    def _route(self, path: str) -> tuple[str | None, Reach | None, range]:
        for route, pattern in _ROUTES.items():
            if match := re.fullmatch(pattern, path):
                parts = match.groupdict()
                if parts.get("reach") and parts["reach"] not in self.reaches:
                    break
                first, last = parts.get("first"), parts.get("last", parts.get("first"))
                epochs = range(int(first), int(last) + 1) if first else range(0)
                return route, self.reaches.get(parts.get("reach")), epochs
        return None, None, range(0)

    def _add_answer(self, answer: Answer) -> None:
        exchange = Exchange(answer, *self._route(answer.path))
        for entry in _outcome_entries(exchange):
            with self._noting_errors(answer.server, answer.path):
                exchange.outcomes.append(self._see(answer.server, entry, *exchange.span_ms).outcome)
        if not self.is_honest(answer.server):
            return
        if exchange.route == "roster" and answer.status == 200:
            exchange.roster = self._parse_roster(answer.body)
            if exchange.roster not in self.rosters[exchange.reach.reach]:
                self.rosters[exchange.reach.reach].append(exchange.roster)
        self.exchanges.append(exchange)

    def _parse_roster(self, body: str) -> Roster:
        entry = parse_json(body, dict)
        stations = tuple(sorted(map(str, json_field(entry, "stations", list))))
        if not stations or not set(stations) <= self.cluster.processes.keys():
            raise Malformed(f"a roster of strangers: {stations}")
        numbers = (json_field(entry, name, int) for name in ("generation", "from_epoch"))
        return Roster(*numbers, stations)

    def _add_stream(self, opened: Opened) -> None:
        self._opened[opened.stream] = opened
        if self.is_honest(opened.server):
            _, reach, _ = self._route(opened.path)
            reaches = [reach] if reach else list(self.reaches.values())
            self.streams[opened.stream] = Stream(opened, reaches, opened.received_ms)

    def _add_event(self, opened: Opened, event: Event) -> None:
        entry = parse_json(event.data, dict)
        sighting = self._see(opened.server, entry, opened.sent_ms, event.received_ms)
        if stream := self.streams.get(event.stream):
            outcome = sighting.outcome
            stream.sightings[outcome.reach].append(sighting)
            stream.closed_ms = event.received_ms
            if event.id != str(outcome.epoch) or self.reaches[outcome.reach] not in stream.reaches:
                raise Malformed(f"{outcome.reach}/{outcome.epoch} came as event {event.id}")

    def _see(self, server: str, entry: object, asked_ms: float, received_ms: float) -> Sighting:
        outcome = Outcome.parse(entry)
        reach = self.reaches.get(outcome.reach)
        if reach is None:
            raise Malformed(f"no such reach: {outcome.reach[:80]!r}")
        sighting = Sighting(server, outcome, asked_ms, received_ms)
        is_valid = self._verify(outcome, reach.public_key)
        if is_valid:
            self.signed[reach, outcome.epoch].append(sighting)
        if self.is_honest(server):
            if outcome.status == SIGNED and not is_valid:
                self.forged.append(sighting)
            else:
                self.said[reach, outcome.epoch].append(sighting)
        return sighting


def _outcome_entries(exchange: Exchange) -> list:
    route, status, body = exchange.route, exchange.answer.status, exchange.answer.body
    if route == "range" and status == 200:
        return parse_json(body, list)
    if route in ("epoch", "latest") and status == 200:
        return [parse_json(body, dict)]
    if route == "epoch" and status == 503:
        entry = parse_json(body, dict)
        return [entry] if "status" in entry else []
    return []
