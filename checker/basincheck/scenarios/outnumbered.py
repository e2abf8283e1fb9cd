"""Epochs in which a cut leaves the witnesses that vote no more honest reports than lies.

No signed level can be in the honest range in every such epoch. So there the audit demands what a
dam relies on instead: the bracket between the 15th highest and the 15th lowest report must meet
that range. The witnesses must also have waited for the missing reports.

No client can tell when a witness got a report, so no excuse rests on that. A level needs 16
reports. If at most 8 honest ones ever came, the other 8 were lies that came before it was chosen.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from ..cluster import Quorum

HEARD_EPOCHS = 2
DOUBT_MM = 100
SIGNING_DELTAS = 7


@dataclass(frozen=True)
class View:
    """All the reports of one epoch that a cut let through to an honest witness."""

    honest_mm: list[int]
    lies_mm: list[int]
    can_vote: bool
    """Whether its side had a quorum of witnesses, liars included."""

    def bracket_mm(self, quorum: Quorum) -> list[int] | None:
        levels_mm, liars = sorted(self.honest_mm + self.lies_mm), quorum.max_faulty
        if len(levels_mm) <= liars:
            return None
        return sorted([levels_mm[liars], levels_mm[-1 - liars]])

    def is_outnumbered(self, quorum: Quorum) -> bool:
        honest, lies = len(self.honest_mm), len(self.lies_mm)
        least_timely_lies = quorum.signers - honest
        return self.can_vote and honest <= least_timely_lies <= lies and honest < lies


@dataclass(frozen=True)
class Wait:
    """How long after the tick the witnesses owe it to the stations that are cut off to wait."""

    always_ms: int = 0
    in_doubt_ms: int = 0

    @classmethod
    def owed(cls, unheard: int, period_ms: int, delta_ms: int, quorum: Quorum) -> "Wait":
        """In the epoch so long after they were last heard: the last call (A2), or overtime (A3)."""
        if not 0 < unheard <= HEARD_EPOCHS:
            return cls()
        last_call_ms = min(period_ms * 3 // 8, period_ms - (6 + quorum.max_faulty) * delta_ms)
        overtime_ms = period_ms - SIGNING_DELTAS * delta_ms
        return cls(last_call_ms, overtime_ms if unheard == 1 else last_call_ms)

    def faults(self, error_mm: int, served_after_ms: float) -> Iterator[str]:
        """For a level so far out of range, which a client had so long after its tick."""
        owed_ms = self.in_doubt_ms if error_mm > DOUBT_MM else self.always_ms
        if served_after_ms < owed_ms:
            yield f"it was served after {served_after_ms} ms, though reports had {owed_ms} to come"


def error_mm(level_mm: int, honest_mm: list[int]) -> int:
    return max(0, min(honest_mm) - level_mm, level_mm - max(honest_mm))


def faults(views: list[View], gauges_mm: list[int], quorum: Quorum) -> Iterator[str]:
    """What is wrong with an epoch whose level lies outside the range of these honest gauges."""
    if not any(view.is_outnumbered(quorum) for view in views):
        yield "no honest witness that could vote had to choose among more lies than honest reports"
    for low_mm, high_mm in filter(None, (view.bracket_mm(quorum) for view in views)):
        if high_mm < min(gauges_mm) or max(gauges_mm) < low_mm:
            yield f"the bracket from {low_mm} to {high_mm} mm misses that range too"
