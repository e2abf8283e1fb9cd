"""Epochs in which lies outnumber the honest reports that can reach a witness in time.

No signed level can be in the honest range in every such epoch. So there the audit demands what a
dam relies on instead: the bracket between the 15th highest and the 15th lowest report must meet
that range.

What a witness serves afterwards does not show what it chose by, since a lying witness may bring it
the other side's reports once it has bid. So the reports are sampled while each epoch runs. A late
sample can only overlook an honest report, so a slow client never blames a witness.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from ..cluster import Quorum

HEARD_EPOCHS = 2


@dataclass(frozen=True)
class Sample:
    """The honest stations whose reports of an epoch a witness held, so long after its tick."""

    epoch: int
    after_tick_ms: float
    stations: frozenset[str]


@dataclass(frozen=True)
class View:
    """The reports of one epoch that an honest witness held while the partition lasted."""

    honest_mm: list[int]
    lies_mm: list[int]
    counted: int
    """How many of the honest reports had come in time."""
    can_vote: bool
    """Whether its side had a quorum of witnesses, liars included."""

    def bracket_mm(self, quorum: Quorum) -> list[int] | None:
        levels_mm, liars = sorted(self.honest_mm + self.lies_mm), quorum.max_faulty
        if len(levels_mm) <= liars:
            return None
        return sorted([levels_mm[liars], levels_mm[-1 - liars]])

    def is_outnumbered(self, quorum: Quorum) -> bool:
        return self.can_vote and bool(self.bracket_mm(quorum)) and len(self.lies_mm) > self.counted


def last_call_ms(period_ms: int, delta_ms: int, quorum: Quorum) -> int:
    """How long after the tick the witnesses wait for a station that they have heard lately (A2)."""
    return min(period_ms * 3 // 8, period_ms - (6 + quorum.max_faulty) * delta_ms)


def count_in_time(samples: list[Sample], epoch: int, delta_ms: int, wait_ms: int) -> int:
    """The honest reports that count at one witness, by "In range" of `docs/guarantees.md`."""
    lately = (it for it in samples if 0 < epoch - it.epoch <= HEARD_EPOCHS)
    awaited = {station for it in lately for station in it.stations}
    counted = {
        station
        for it in samples
        for station in it.stations
        if it.epoch == epoch and it.after_tick_ms <= (wait_ms if station in awaited else delta_ms)
    }
    return len(counted)


def faults(views: list[View], gauges_mm: list[int], quorum: Quorum) -> Iterator[str]:
    """What is wrong with an epoch whose level lies outside the range of these honest gauges."""
    if not any(view.is_outnumbered(quorum) for view in views):
        yield "no honest witness that could vote held more lies than honest reports that count"
    for low_mm, high_mm in filter(None, (view.bracket_mm(quorum) for view in views)):
        if high_mm < min(gauges_mm) or max(gauges_mm) < low_mm:
            yield f"the bracket from {low_mm} to {high_mm} mm misses that range too"
