"""What was promised for each epoch: the table in `docs/guarantees.md`, cell by cell."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ..cluster import WITNESS, Cluster, Process, Quorum
from ..history import Fault
from ..reading import Reach
from ..traces import Trace
from .evidence import Roster
from .outages import Outage, Outages

BAD_DEALER = "bad-dealer"


@dataclass(frozen=True)
class Situation:
    """One epoch of one reach, as the faults and the traces say it was."""

    quorum: Quorum
    liars: int
    witnesses: int
    lying_witnesses: int
    working_witnesses: int
    tolerance_mm: int
    possible_reports_mm: list[int]
    """From each honest station that may have reported."""
    certain_reports_mm: list[int]
    """From each honest station that was not out."""
    most_in_touch: int
    """The most stations, honest or not, that can have worked together."""

    @property
    def within_limit(self) -> bool:
        """The table's left column: liars + out <= 14."""
        return len(self.certain_reports_mm) >= self.quorum.signers

    @property
    def witnesses_work(self) -> bool:
        return self.witnesses == 0 or self.working_witnesses >= self._witness_majority

    @property
    def unique(self) -> bool:
        return self.within_limit or (self._few_liars and self._outlasts_partitions)

    @property
    def allowed_error_mm(self) -> int | None:
        """How far outside the honest reports a level may lie, if that is promised at all."""
        if self.within_limit or self.liars <= self.quorum.outvoted_on_any_network:
            return 0
        return self.tolerance_mm if self._few_liars else None

    @property
    def saved(self) -> bool:
        return self.within_limit and self._few_witnesses_lie

    @property
    def no_false_miss(self) -> bool:
        truthful = self.lying_witnesses == 0 and self._outlasts_partitions
        return self.saved or (self._few_liars and truthful)

    @property
    def on_time(self) -> bool:
        return self.within_limit and self.witnesses_work and self._tolerance_rule_must_pass

    @property
    def cannot_sign(self) -> bool:
        return self.most_in_touch < self.quorum.signers

    @property
    def _few_liars(self) -> bool:
        return self.liars <= self.quorum.max_faulty

    @property
    def _witness_majority(self) -> int:
        return self.witnesses // 2 + 1

    @property
    def _few_witnesses_lie(self) -> bool:
        """Whether any two majorities share an honest witness: of four, one may lie."""
        return self.lying_witnesses < 2 * self._witness_majority - self.witnesses

    @property
    def _outlasts_partitions(self) -> bool:
        """Without witnesses, two sets of signers must share an honest station: one may lie."""
        if self.witnesses:
            return self._few_witnesses_lie
        return self.liars < 2 * self.quorum.signers - self.quorum.stations

    @property
    def _tolerance_rule_must_pass(self) -> bool:
        """Whether enough honest reports back even the most extreme level that could be chosen."""
        reports_mm = sorted(self.certain_reports_mm)
        if len(reports_mm) >= self.quorum.honest_majority:
            return True
        spare = self.quorum.max_faulty
        return (
            reports_mm[spare] <= min(self.possible_reports_mm) + self.tolerance_mm
            and reports_mm[-1 - spare] >= max(self.possible_reports_mm) - self.tolerance_mm
        )


def _absentees(harms: list[tuple[str, Fault]], spared: str) -> Iterator[set[str]]:
    """Who is out, as it looks from each side of each cut."""
    named = defaultdict(set)
    for name, fault in harms:
        named[frozenset(fault.others)].add(name)
    sides = ([names, others - {spared}] if others else [names] for others, names in named.items())
    return (set().union(*choice) for choice in itertools.product(*sides))


class Conditions:
    def __init__(
        self,
        cluster: Cluster,
        outages: Outages,
        rosters: dict[str, list[Roster]],
        tolerance_mm: int,
    ):
        self.outages = outages
        self.limits = outages.limits
        self._cluster = cluster
        self._rosters = rosters
        self._tolerance_mm = tolerance_mm
        newcomers = {fault.names[-1] for fault in outages.faults if fault.action == "swap"}
        self._witnesses = [w for w in cluster.with_role(WITNESS) if w.name not in newcomers]
        self._trace = functools.cache(Trace.read)
        self.situation = functools.cache(self._work_out)

    def during(self, reach: Reach, from_ms: float, until_ms: float) -> list[Situation]:
        epochs = range(reach.epoch_at(from_ms), reach.epoch_at(until_ms) + 1)
        return [self.situation(reach, epoch) for epoch in epochs]

    def is_settled(self, reach: Reach, server: str, from_ms: float, until_ms: float) -> bool:
        """Whether the last fault is so long ago that this server must have caught up."""
        if from_ms < self.outages.last_change_ms(until_ms) + self.limits.settle_ms:
            return False
        able = all(s.saved and s.witnesses_work for s in self.during(reach, from_ms, until_ms))
        return able and not self.outages.may_be_out(server, from_ms, until_ms)

    def suspended_ms(self, reach: Reach, swap: Fault) -> float:
        """For how much of a swap too few were in reach to carry it out.

        The outgoing station's faults never count, since a dead station must be replaceable.
        Nor does a fault that outlasts the swap, for the swap was done in spite of it.
        """
        members = self._members(reach, reach.epoch_at(swap.began_ms))
        harms = [
            (process.name, outage)
            for process in members + self._witnesses
            if process.name != swap.names[0]
            for outage in self.outages.interruptions(process.name, swap.began_ms, swap.done_ms)
        ]
        edges_ms = {ms for _, harm in harms for ms in (harm.began_ms, harm.ended_ms)}
        inner_ms = sorted(ms for ms in edges_ms if swap.began_ms < ms < swap.done_ms)
        total_ms = 0.0
        for from_ms, until_ms in itertools.pairwise([swap.began_ms, *inner_ms, swap.done_ms]):
            now = [(name, o.cause) for name, o in harms if o.touches(from_ms, until_ms, 0)]
            if not any(self._suffice(members, away) for away in _absentees(now, swap.names[0])):
                total_ms += until_ms - from_ms
        return total_ms

    def _suffice(self, members: list[Process], away: set[str]) -> bool:
        """Whether the honest can agree on a successor, and have it stamped, without those away."""

        def present(processes: list[Process]) -> int:
            return sum(not each.liar and each.name not in away for each in processes)

        def lacks(processes: list[Process], needed: int) -> bool:
            """Too many liars are not a fault that ends, so they alone suspend nothing."""
            return present(processes) < min(needed, sum(not each.liar for each in processes))

        return not (
            lacks(members, Quorum(len(members)).signers)
            or lacks(self._witnesses, len(self._witnesses) // 2 + 1)
        )

    def _work_out(self, reach: Reach, epoch: int) -> Situation:
        span_ms = reach.tick_ms(epoch), reach.deadline_ms(epoch)
        members = self._members(reach, epoch)
        present = [m for m in members if not self.outages.surely_halted(m.name, *span_ms)]
        elapsed_ms = reach.tick_ms(epoch) - self._cluster.trace_start_ms
        gauges = [(m, self._trace(m.trace).level_at(elapsed_ms)) for m in present if not m.liar]
        reports = [(member, level_mm) for member, level_mm in gauges if level_mm is not None]
        honest_witnesses = [witness for witness in self._witnesses if not witness.liar]
        return Situation(
            quorum=Quorum(len(members)),
            liars=sum(bool(member.liar) for member in members),
            witnesses=len(self._witnesses),
            lying_witnesses=len(self._witnesses) - len(honest_witnesses),
            working_witnesses=sum(
                not self.outages.may_be_out(witness.name, *span_ms) for witness in honest_witnesses
            ),
            tolerance_mm=self._tolerance_mm,
            possible_reports_mm=[level_mm for _, level_mm in reports],
            certain_reports_mm=[
                level_mm for m, level_mm in reports if not self._is_out(m, members, *span_ms)
            ],
            most_in_touch=self._most_in_touch({member.name for member in present}, *span_ms),
        )

    def _members(self, reach: Reach, epoch: int) -> list[Process]:
        rosters = sorted(self._rosters[reach.reach], key=lambda roster: roster.generation)
        if not rosters:
            return self._cluster.stations(reach.reach)
        in_force = [roster for roster in rosters if roster.from_epoch <= epoch] or rosters[:1]
        return [self._cluster.processes[name] for name in in_force[-1].stations]

    def _is_out(self, station: Process, members, from_ms: float, until_ms: float) -> bool:
        """The launch, or a swap, excuses a station as a server but never as a signer."""
        if self.outages.causes(station.name, from_ms, until_ms) - {"up", "swap"}:
            return True
        if self._is_stranded(station, members, from_ms, until_ms):
            return True
        return any(
            loss.touches(from_ms, until_ms, self.limits.ceremony_ms)
            and self._is_obstructed(loss, members)
            for loss in self.outages.disk_losses(station.name)
        )

    def _is_stranded(self, station: Process, members, from_ms: float, until_ms: float) -> bool:
        """Whether too few deal soundly to replace its share, and no liar can sign in its place.

        Other damage may leave the share, and a newcomer's can be dealt from the shares before it.
        """
        emptied = (f for f in self.outages.faults if (f.action, f.note) == ("damage", "empty"))
        if not any(station.name in f.names and f.began_ms < until_ms for f in emptied):
            return False
        if any(f.action == "swap" and station.name == f.names[-1] for f in self.outages.faults):
            return False
        dealers = [m for m in members if m != station and m.liar != BAD_DEALER]
        causes = (self.outages.causes(m.name, from_ms, until_ms) for m in members if m.liar)
        are_halted = all(each & {"kill", "pause"} for each in causes)
        return are_halted and len(dealers) < Quorum(len(members)).signers

    def _is_obstructed(self, loss: Outage, members: list[Process]) -> bool:
        """Whether anyone lied or was away while the lost share was due to be replaced."""
        span_ms = loss.ended_ms + 1, loss.ended_ms + self.limits.recovery_ms
        others = [m for m in members + self._witnesses if m.name not in loss.cause.names]
        return any(other.liar or self.outages.may_be_out(other.name, *span_ms) for other in others)

    def _most_in_touch(self, present: set[str], from_ms: float, until_ms: float) -> int:
        """A cut counts only if no station bridges it, since one could carry the others' words."""
        cuts = [cut for name in present for cut in self.outages.sure_cuts(name, from_ms, until_ms)]
        sides = [(present & set(cut.names), present & set(cut.others)) for cut in cuts]
        larger = [max(len(near), len(far)) for near, far in sides if near | far == present]
        return min(larger, default=len(present))
