"""Epochs in which lies outnumber the honest reports that can reach a witness.

No signed level can be in the honest range in every such epoch. So there the audit demands what a
dam relies on instead: the bracket between the 15th highest and the 15th lowest report must meet
that range.
"""

from collections.abc import Iterator
from dataclasses import dataclass

from ..cluster import Quorum


@dataclass(frozen=True)
class View:
    """The reports of one epoch that an honest witness held while the partition lasted."""

    honest_mm: list[int]
    lies_mm: list[int]

    def bracket_mm(self, quorum: Quorum) -> list[int] | None:
        levels_mm, liars = sorted(self.honest_mm + self.lies_mm), quorum.max_faulty
        if len(levels_mm) <= liars:
            return None
        return sorted([levels_mm[liars], levels_mm[-1 - liars]])


def faults(views: list[View], gauges_mm: list[int], quorum: Quorum) -> Iterator[str]:
    """What is wrong with an epoch whose level lies outside the range of these honest gauges."""
    brackets_mm = [(view, it) for view in views if (it := view.bracket_mm(quorum))]
    if not any(len(view.lies_mm) > len(view.honest_mm) for view, _ in brackets_mm):
        yield "no honest witness held more lies than honest reports"
    for _, (low_mm, high_mm) in brackets_mm:
        if high_mm < min(gauges_mm) or max(gauges_mm) < low_mm:
            yield f"the bracket from {low_mm} to {high_mm} mm misses that range too"
