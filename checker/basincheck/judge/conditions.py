"""What was promised for each epoch: the table in `docs/guarantees.md`, cell by cell."""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from ..cluster import WITNESS, Cluster, Process, Quorum, WitnessQuorum
from ..history import Fault
from ..reading import Reach
from .evidence import Evidence, due_ms
from .outages import STALL_MS, Outage, Outages

NO_FAULT = {"up", "swap"}
"""The launch, or a swap, excuses a process as a server, but never from its part in an epoch."""
SPOILERS = {"stall-signing", "worst", "mixed", "patient"}
"""Liars that can use up what a stall has left of an epoch."""

Span = tuple[float, float]


@dataclass(frozen=True)
class Situation:
    """One epoch of one reach, as the faults and the traces say it was."""

    quorum: Quorum
    liars: int
    witnesses: int
    """During a swap of witnesses, both the one that leaves and the one that comes."""
    is_changing: bool
    """Whether a witness is being swapped."""
    lying_witnesses: int
    forgetful_witnesses: int
    """The honest ones that lost their disks before all had seen this epoch settled."""
    working_witnesses: int
    working_in_each_roster: int
    """During a swap of witnesses, the fewer of those before it and those after it."""
    tolerances_mm: list[int]
    """Two, while the tolerance is being changed."""
    possible_reports_mm: list[int]
    """From each honest station that may have reported."""
    certain_reports_mm: list[int]
    """From each honest station that was not out."""
    reachable_reports_mm: list[int]
    """The same, and from each whose link stalled, but was back 2 s after the tick."""
    most_in_touch: int
    """The most stations, honest or not, that can have worked together."""

    @property
    def within_limit(self) -> bool:
        """The table's left column: liars + out <= 14."""
        return len(self.certain_reports_mm) >= self.quorum.signers

    @property
    def witnesses_work(self) -> bool:
        return self.working_witnesses >= WitnessQuorum(self.witnesses).settling

    @property
    def is_sound(self) -> bool:
        """Whether the reach has all that it needs to sign, and to show a reading to everybody."""
        return self.within_limit and self.witnesses_work and self.saved

    @property
    def unique(self) -> bool:
        return self._stations_agree or (self._few_liars and self._bears(self.lying_witnesses))

    @property
    def allowed_error_mm(self) -> int | None:
        """How far outside the honest reports a level may lie, if that is promised at all."""
        if self._has_an_honest_view or self.liars <= self.quorum.outvoted_on_any_network:
            return 0
        return max(self.tolerances_mm) if self._few_liars else None

    @property
    def saved(self) -> bool:
        """This, and no false `missed`."""
        return self._few_liars and self._bears(self.lying_witnesses + self.forgetful_witnesses)

    @property
    def on_time(self) -> bool:
        """The right column asks more of the witnesses, and less of the stations."""
        if self.working_witnesses == self.witnesses and self._are_enough(self.reachable_reports_mm):
            return True
        return self.witnesses_work and self._are_enough(self.certain_reports_mm)

    @property
    def cannot_sign(self) -> bool:
        return self.most_in_touch < self.quorum.signers

    @property
    def _few_liars(self) -> bool:
        return self.liars <= self.quorum.max_faulty

    @property
    def _stations_agree(self) -> bool:
        """They need one witness that is honest, to warn them of a rival level."""
        return self.within_limit and self.working_witnesses > 0

    @property
    def _has_an_honest_view(self) -> bool:
        """Whether every quorum of witnesses includes an honest one that holds all timely reports."""
        seats = self.witnesses - self.is_changing
        others = seats - self.working_in_each_roster
        return self.within_limit and others < WitnessQuorum(seats).settling

    def _bears(self, faulty: int) -> bool:
        """Whether any two quorums of witnesses share one that is not faulty, on any network."""
        return faulty <= WitnessQuorum(self.witnesses - self.is_changing).max_lying

    def _are_enough(self, reports_mm: list[int]) -> bool:
        """Whether enough honest reports back even the most extreme level that could be chosen."""
        reports_mm = sorted(reports_mm)
        if len(reports_mm) < self.quorum.signers:
            return False
        if len(reports_mm) >= self.quorum.honest_majority:
            return True
        spare, tolerance_mm = self.quorum.max_faulty, min(self.tolerances_mm)
        return (
            reports_mm[spare] <= min(self.possible_reports_mm) + tolerance_mm
            and reports_mm[-1 - spare] >= max(self.possible_reports_mm) - tolerance_mm
        )


def is_harmless(fault: Fault, cluster: Cluster) -> bool:
    """Stations never talk to each other, so a cut among them excuses none."""
    witnesses = {witness.name for witness in cluster.with_role(WITNESS)}
    is_cut = fault.action == "cut" and bool(fault.others)
    return is_cut and witnesses.isdisjoint([*fault.names, *fault.others])


def _absentees(harms: list[tuple[str, Fault]], spared: str) -> Iterator[set[str]]:
    """Who is out, as it looks from each side of each cut."""
    named = defaultdict(set)
    for name, fault in harms:
        named[frozenset(fault.others)].add(name)
    sides = ([names, others - {spared}] if others else [names] for others, names in named.items())
    return (set().union(*choice) for choice in itertools.product(*sides))


def _suffice(members: list[Process], witnesses: list[Process], away: set[str]) -> bool:
    """Whether the honest can deal new shares, and have that settled, without those away."""

    def lacks(processes: list[Process], needed: int) -> bool:
        """Too many liars are not a fault that ends, so they alone suspend nothing."""
        honest = {each.name for each in processes if not each.liar}
        return len(honest - away) < min(needed, len(honest))

    return not (
        lacks(members, Quorum(len(members)).signers)
        or lacks(witnesses, WitnessQuorum(len(witnesses)).settling)
    )


class Conditions:
    def __init__(self, evidence: Evidence, outages: Outages, tolerance_mm: int):
        self.outages = outages
        self.limits = outages.limits
        self._cluster = evidence.cluster
        self._rosters = evidence.rosters
        self._gauge_mm = evidence.gauge_mm
        self._tolerance_mm = tolerance_mm
        self._swaps = [fault for fault in outages.faults if fault.action == "swap"]
        self.situation = functools.cache(self._work_out)
        self._has_caught_up = functools.cache(self._had_time_to_catch_up)

    def during(self, reach: Reach, from_ms: float, until_ms: float) -> list[Situation]:
        epochs = range(reach.epoch_at(from_ms), reach.epoch_at(until_ms) + 1)
        return [self.situation(reach, epoch) for epoch in epochs]

    def is_settled(self, reach: Reach, server: str, from_ms: float, until_ms: float) -> bool:
        """Whether the last fault is so long ago that this server must have caught up."""
        if from_ms < self.outages.last_change_ms(until_ms) + self.limits.settle_ms:
            return False
        able = all(s.is_sound for s in self.during(reach, from_ms, until_ms))
        return able and not self.outages.may_be_out(server, from_ms, until_ms)

    def must_be_marked_missed(self, reach: Reach, epoch: int, server: str, span_ms: Span) -> bool:
        """Whether too few stations were there, while the witnesses have worked for long enough.

        A witness that restarts may have forgotten, and then waits for the stations. So the
        witnesses must have worked ever since the reach was last sound.
        """
        is_overdue = span_ms[0] > reach.deadline_ms(epoch) + self.limits.settle_ms
        if not is_overdue or not self.situation(reach, epoch).cannot_sign:
            return False
        earlier = range(epoch, reach.first_epoch - 1, -1)
        sound = next((each for each in earlier if self.situation(reach, each).is_sound), None)
        if sound is None or self.outages.may_be_out(server, reach.tick_ms(sound), span_ms[1]):
            return False
        since = self.during(reach, reach.tick_ms(sound), span_ms[1])
        return all(situation.witnesses_work and situation.saved for situation in since)

    def may_be_starting(self, reach: Reach, server: str, from_ms: float, until_ms: float) -> bool:
        """Whether it has yet to be in touch with a sound reach for an epoch, since it started."""
        started_ms = self.outages.started_ms(server, until_ms)
        if math.isinf(started_ms):
            return started_ms > 0
        return not any(
            self.situation(reach, epoch).is_sound
            and not self.outages.may_be_out(server, reach.tick_ms(epoch), reach.deadline_ms(epoch))
            for epoch in range(reach.epoch_at(started_ms) + 1, reach.epoch_at(from_ms))
        )

    def has_reading(self, reach: Reach, epoch: int, server: str, span_ms: Span) -> bool:
        """Whether a server that is not out must by now have this epoch's reading, if there is one.

        It may say `unknown` only while it is cut off from every copy. A reading that was signed
        in a sound reach went at once to all that were not out, a quorum of witnesses among them.
        """
        then = self.during(reach, reach.tick_ms(epoch), due_ms(reach, epoch))
        now = self.during(reach, *span_ms)
        was_shown = all(situation.is_sound for situation in then)
        if all(situation.witnesses_work for situation in now):
            return was_shown or (then[0].saved and all(situation.is_sound for situation in now))
        if not self.outages.may_be_out(server, reach.tick_ms(epoch), span_ms[1]):
            return was_shown
        back_ms = self.outages.back_ms(server, span_ms[1])
        return was_shown and self._has_caught_up(reach, back_ms, reach.epoch_at(span_ms[0]))

    def _had_time_to_catch_up(self, reach: Reach, back_ms: float, now: int) -> bool:
        """Whether the reach was sound for long enough, between a server's return and this epoch."""
        epochs = range(reach.epoch_at(back_ms) + 1, now) if back_ms < math.inf else ()
        runs = itertools.groupby(self.situation(reach, epoch).is_sound for epoch in epochs)
        longest = max((sum(run) for _, run in runs), default=0)
        return longest * reach.period_ms >= self.limits.settle_ms

    def suspended_ms(self, reach: Reach, swap: Fault) -> float:
        """For how much of a swap too few were in reach to carry it out.

        The outgoing station's faults never count, since a dead station must be replaceable.
        Nor does a fault that outlasts the swap, for the swap was done in spite of it.
        """
        members = self._members(reach, reach.epoch_at(swap.began_ms))
        witnesses = self._witnesses(swap.began_ms, swap.began_ms)
        harms = [
            (process.name, outage)
            for process in members + witnesses
            if process.name != swap.names[0]
            for outage in self.outages.interruptions(process.name, swap.began_ms, swap.done_ms)
        ]
        edges_ms = {ms for _, harm in harms for ms in (harm.began_ms, harm.ended_ms)}
        inner_ms = sorted(ms for ms in edges_ms if swap.began_ms < ms < swap.done_ms)
        total_ms = 0.0
        for from_ms, until_ms in itertools.pairwise([swap.began_ms, *inner_ms, swap.done_ms]):
            now = [(name, o.cause) for name, o in harms if o.touches(from_ms, until_ms, 0)]
            absentees = _absentees(now, swap.names[0])
            if not any(_suffice(members, witnesses, away) for away in absentees):
                total_ms += until_ms - from_ms
        return total_ms

    def _work_out(self, reach: Reach, epoch: int) -> Situation:
        span_ms = reach.tick_ms(epoch), reach.deadline_ms(epoch)
        members = self._members(reach, epoch)
        present = [m for m in members if not self.outages.surely_halted(m.name, *span_ms)]
        gauges = [(m, self._gauge_mm(m.name, reach, epoch)) for m in present if not m.liar]
        reports = [(member, level_mm) for member, level_mm in gauges if level_mm is not None]
        witnesses = self._witnesses(*span_ms)
        honest = [witness for witness in witnesses if not witness.liar]
        swaps = (s for s in self._swaps if s.began_ms < span_ms[1] and span_ms[0] < s.done_ms)
        swapped = {name for swap in swaps for name in swap.names}
        swapped &= {each.name for each in witnesses}
        working = {each.name for each in honest if not self._is_harmed(each, *span_ms)}
        return Situation(
            quorum=Quorum(len(members)),
            liars=sum(bool(member.liar) for member in members),
            witnesses=len(witnesses),
            is_changing=bool(swapped),
            lying_witnesses=len(witnesses) - len(honest),
            forgetful_witnesses=sum(self._forgot(each, honest, reach, epoch) for each in honest),
            working_witnesses=len(working),
            working_in_each_roster=len(working) - bool(working & swapped),
            tolerances_mm=self._tolerances_mm(*span_ms),
            possible_reports_mm=[level_mm for _, level_mm in reports],
            certain_reports_mm=[
                level_mm for m, level_mm in reports if not self._is_out(m, members, *span_ms)
            ],
            reachable_reports_mm=[
                level_mm for m, level_mm in reports if self._is_reachable(m, members, *span_ms)
            ],
            most_in_touch=self._most_in_touch(present, witnesses, *span_ms),
        )

    def _witnesses(self, from_ms: float, until_ms: float) -> list[Process]:
        """All that may have been in the roster at some moment of this time."""
        done = [swap for swap in self._swaps if len(swap.names) == 2]
        absent = {swap.names[-1] for swap in self._swaps}
        absent -= {swap.names[1] for swap in done if swap.began_ms < until_ms}
        absent |= {swap.names[0] for swap in done if swap.done_ms <= from_ms}
        return [each for each in self._cluster.with_role(WITNESS) if each.name not in absent]

    def _tolerances_mm(self, from_ms: float, until_ms: float) -> list[int]:
        tolerances_mm = [self._tolerance_mm]
        for change in self.outages.faults:
            if change.action == "tolerance" and change.began_ms < until_ms:
                earlier = tolerances_mm if from_ms < change.done_ms else []
                tolerances_mm = [*earlier, int(change.note)]
        return tolerances_mm

    def _members(self, reach: Reach, epoch: int) -> list[Process]:
        rosters = sorted(self._rosters[reach.reach], key=lambda roster: roster.generation)
        if not rosters:
            return self._cluster.stations(reach.reach)
        in_force = [roster for roster in rosters if roster.from_epoch <= epoch] or rosters[:1]
        return [self._cluster.processes[name] for name in in_force[-1].stations]

    def _is_harmed(self, process: Process, from_ms: float, until_ms: float) -> bool:
        return bool(self.outages.causes(process.name, from_ms, until_ms) - NO_FAULT)

    def _forgot(self, witness: Process, honest: list[Process], reach: Reach, epoch: int) -> bool:
        """Whether it lost its disk after this epoch began, and before all had seen it settled."""

        def were_all_up(later: int) -> bool:
            span_ms = reach.tick_ms(later), due_ms(reach, later)
            return not any(self._is_harmed(each, *span_ms) for each in honest)

        def had_seen_it_settled(at_ms: float) -> bool:
            since = range(epoch, reach.epoch_at(at_ms))
            return any(due_ms(reach, later) <= at_ms and were_all_up(later) for later in since)

        return any(
            reach.tick_ms(epoch) < loss.cause.done_ms and not had_seen_it_settled(loss.began_ms)
            for loss in self.outages.disk_losses(witness.name)
        )

    def _is_out(self, station: Process, members, from_ms: float, until_ms: float) -> bool:
        lacks_share = self._may_lack_share(station, members, from_ms, until_ms)
        return lacks_share or self._is_harmed(station, from_ms, until_ms)

    def _is_reachable(self, station: Process, members, tick_ms: float, until_ms: float) -> bool:
        back_by_ms = tick_ms + (0 if any(each.liar in SPOILERS for each in members) else STALL_MS)
        return not self._may_lack_share(station, members, tick_ms, until_ms) and all(
            outage.cause.action in NO_FAULT or (outage.is_stall and outage.ended_ms <= back_by_ms)
            for outage in self.outages.touching(station.name, tick_ms, until_ms)
        )

    def _may_lack_share(self, station: Process, members, from_ms: float, until_ms: float) -> bool:
        return any(
            loss.touches(from_ms, until_ms, self.limits.ceremony_ms)
            and self._lost_its_parts(loss)
            and self._is_obstructed(loss, members)
            for loss in self.outages.disk_losses(station.name)
        )

    def _lost_its_parts(self, loss: Outage) -> bool:
        """Whether so many witnesses lied, or lost their disks too, that a new share is needed."""
        witnesses = self._witnesses(loss.began_ms, loss.began_ms)
        needed = WitnessQuorum(len(witnesses)).parts

        def keeps_part(witness: Process) -> bool:
            losses, grace_ms = self.outages.disk_losses(witness.name), self.limits.recovery_ms
            span_ms = loss.began_ms, loss.ended_ms + grace_ms
            return not witness.liar and not any(it.touches(*span_ms, grace_ms) for it in losses)

        return sum(keeps_part(each) for each in witnesses) < needed

    def _is_obstructed(self, loss: Outage, members: list[Process]) -> bool:
        """Whether anyone lied or was away while the lost share was due to be replaced."""
        span_ms = loss.ended_ms + 1, loss.ended_ms + self.limits.recovery_ms
        others = [m for m in members + self._witnesses(*span_ms) if m.name not in loss.cause.names]
        return any(other.liar or self.outages.may_be_out(other.name, *span_ms) for other in others)

    def _most_in_touch(
        self, present: list[Process], witnesses: list[Process], from_ms: float, until_ms: float
    ) -> int:
        """A cut counts only if nobody bridges it, since one could carry the others' words."""
        stations = {station.name for station in present}
        everybody = stations | {
            w.name for w in witnesses if not self.outages.surely_halted(w.name, from_ms, until_ms)
        }
        cuts = [cut for name in stations for cut in self.outages.sure_cuts(name, from_ms, until_ms)]
        sides = [(set(cut.names), set(cut.others)) for cut in cuts]
        larger = [
            max(len(stations & near), len(stations & far))
            for near, far in sides
            if everybody <= near | far
        ]
        return min(larger, default=len(stations))
