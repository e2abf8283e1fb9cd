"""When a client of the relay got each verified reading."""

from collections import Counter
from collections.abc import Iterable
from itertools import groupby
from math import inf

from ..history import Event, Record
from ..reading import SIGNED, UNKNOWN, Outcome, Reach, parse_json, verify
from ..rig.basin import RigError

ON_TIME = "on time"


class Arrivals:
    def __init__(self, records: Iterable[Record], reaches: dict[str, Reach]) -> None:
        self._states: dict[tuple[str, int], str] = {}
        self._signed_ms: dict[str, dict[int, float]] = {name: {} for name in reaches}
        for event in (it for it in records if isinstance(it, Event)):
            outcome = Outcome.parse(parse_json(event.data, dict))
            reach, state = reaches[outcome.reach], outcome.status
            if state == SIGNED:
                if not verify(outcome, reach.public_key):
                    raise RigError(f"a reading does not verify: {event.data}")
                self._signed_ms[reach.reach].setdefault(outcome.epoch, event.received_ms)
                state = ON_TIME if event.received_ms <= reach.deadline_ms(outcome.epoch) else "late"
            self._states.setdefault((reach.reach, outcome.epoch), state)

    def all_signed_s(self, since_ms: float) -> float:
        """How long it took until every reach had had a reading."""
        firsts_ms = (
            min((ms for ms in times_ms.values() if ms >= since_ms), default=inf)
            for times_ms in self._signed_ms.values()
        )
        return (max(firsts_ms) - since_ms) / 1000

    def are_on_time(self, reach: Reach, from_ms: float, epochs: int) -> list[bool]:
        """For each of so many epochs, from the first whose tick is after that time."""
        first = reach.epoch_at(from_ms) + 1
        return [self._states.get((reach.reach, first + it)) == ON_TIME for it in range(epochs)]

    def describe(self, reaches: list[Reach], from_ms: float, epochs: int) -> str:
        """Of so many epochs of each reach, from the first whose tick is after that time."""
        counts: Counter[str] = Counter()
        longest_gap, latencies_ms = 0, list[float]()
        for reach in reaches:
            first, signed_ms = reach.epoch_at(from_ms) + 1, self._signed_ms[reach.reach]
            span = range(first, first + epochs)
            states = [self._states.get((reach.reach, epoch), UNKNOWN) for epoch in span]
            counts.update(states)
            gaps = (len(list(run)) for is_gap, run in groupby(states, ON_TIME.__ne__) if is_gap)
            longest_gap = max([longest_gap, *gaps])
            latencies_ms += [signed_ms[it] - reach.tick_ms(it) for it in span if it in signed_ms]
        ranked_ms = sorted(latencies_ms) or [inf]
        others = "".join(f", {n} {state}" for state, n in counts.items() if state != ON_TIME)
        return (
            f"{counts[ON_TIME] / counts.total():.1%} of {counts.total()} on time{others}; "
            f"longest gap {longest_gap}; p50 {ranked_ms[len(ranked_ms) // 2]:.0f} ms, "
            f"p99 {ranked_ms[len(ranked_ms) * 99 // 100]:.0f}"
        )
