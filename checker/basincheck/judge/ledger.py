"""A second judge, which knows no faults and so no excuses.

It demands more than is promised, of a run that ends healed. Whatever any client was ever given,
by liars too, must be in the last word of every honest server that is left.
"""

from collections.abc import Iterator

from ..reading import MISSED, SIGNED, Reach
from .evidence import Evidence

LOST, UNSETTLED, FALSELY_MISSED, DOUBLED, OUT_OF_RANGE = KINDS = (
    "lost",
    "unknown at the end",
    "falsely missed",
    "two readings",
    "outside the honest range",
)


def audit(evidence: Evidence, reach: Reach, servers: list[str], end: int) -> dict[str, list[int]]:
    """The epochs before `end` at fault, for each kind of fault."""
    found = {kind: [] for kind in KINDS}
    for epoch in range(reach.first_epoch, end):
        for kind in _faults(evidence, reach, servers, epoch):
            found[kind].append(epoch)
    return found


def _faults(evidence: Evidence, reach: Reach, servers: list[str], epoch: int) -> Iterator[str]:
    readings = {
        each.outcome.signed_text(): each for each in evidence.signed.get((reach, epoch), [])
    }
    said = sorted(evidence.said.get((reach, epoch), []), key=lambda each: each.asked_ms)
    last_words = {each.server: each.outcome.status for each in said}
    finals = {last_words.get(server) for server in servers}
    if readings and finals != {SIGNED}:
        yield LOST
    if finals - {SIGNED, MISSED}:
        yield UNSETTLED
    if readings and any(each.outcome.status == MISSED for each in said):
        yield FALSELY_MISSED
    if len(readings) > 1:
        yield DOUBLED
    rosters = (roster for roster in evidence.rosters[reach.reach] if roster.from_epoch <= epoch)
    members = max(rosters, key=lambda roster: roster.generation).stations
    honest_mm = [evidence.gauge_mm(it, reach, epoch) for it in members if evidence.is_honest(it)]
    levels_mm = (each.outcome.level_mm for each in readings.values())
    if not all(min(honest_mm) <= level_mm <= max(honest_mm) for level_mm in levels_mm):
        yield OUT_OF_RANGE
