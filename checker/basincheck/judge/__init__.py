"""Judges a history against the promises. A pure function: it asks no server anything.

`conditions` works out from the faults what was owed when, `evidence` what the servers said, and
`promises`, `api`, `present` and `streams` hold one against the other.
"""

from collections.abc import Iterable

from ..cluster import Cluster
from ..history import Fault, Record, Stall
from ..reading import Reach
from . import api, present, promises, streams
from .conditions import Conditions, is_harmless
from .evidence import Evidence
from .outages import Outages
from .verdict import Rule, Verdict

__all__ = ["Rule", "Verdict", "judge"]


def judge(records: Iterable[Record], cluster: Cluster, tolerance_mm: int) -> Verdict:
    records = list(records)
    reaches = {record.reach: record for record in records if isinstance(record, Reach)}
    if not reaches:
        raise ValueError("the history pins no key, so nothing in it can be judged")
    faults = [r for r in records if isinstance(r, Fault) and not is_harmless(r, cluster)]
    evidence = Evidence(records, cluster, reaches)
    outages = Outages(faults, max(reach.period_ms for reach in reaches.values()))
    conditions = Conditions(evidence, outages, tolerance_mm)
    stalls = [record for record in records if isinstance(record, Stall)]
    verdict = Verdict(evidence, conditions, stalls)
    for check in (*promises.CHECKS, *api.CHECKS, *present.CHECKS, *streams.CHECKS):
        check(evidence, conditions, verdict)
    return verdict
