"""Who was in, out and lying in each epoch, and which of the documents' conditions then failed.

Each `excuse_*` returns None if the documents make the promise in that epoch, and otherwise the
condition that failed. Only an injected fault puts a node out.
"""

import collections
import functools
import math
from types import SimpleNamespace

GRACE_EPOCHS = 2
FIREWALL_MS = 200  # A cut is recorded before it takes hold.
ABSENT = ("dead", "paused", "cut")


def most_faulty(stations):
    return (stations - 1) // 2


def witness_quorum(count):
    return count - (count - 1) // 3 if count >= 4 else count // 2 + 1


def most_lying_witnesses(count):
    return (count + 1) // 3 if count >= 4 else 0


class Conditions:
    def __init__(self, lines):
        by_kind = self.lines = collections.defaultdict(list)
        for line in lines:
            by_kind[line["kind"]].append(line)
        self.basin = SimpleNamespace(**by_kind["basin"][0])
        self.period, self.end = self.basin.period_ms, by_kind["end"][0]["t"]
        self.nodes = {it["name"]: SimpleNamespace(**it) for it in by_kind["node"]}
        self.disks, self.spells = collections.defaultdict(list), collections.defaultdict(list)
        for it in by_kind["disk"]:
            self.disks[it["node"]].append(it["t"])
        for node in self.nodes.values():
            self.spells[node.name].append(SimpleNamespace(what="dead", start=0, end=node.t, is_partial=False, reach=None))
        standing = {}
        for it in by_kind["fault"]:
            if it["on"]:
                spell = SimpleNamespace(what=it["what"], start=it["t"], end=math.inf, is_partial="is_partial" in it,
                                        reach=it.get("reach"))
                self.spells[it["node"]].append(standing.setdefault((it["node"], it["what"]), spell))
            else:
                standing.pop((it["node"], it["what"])).end = it["t"]
        self.gone = {it["node"]: it["t"] for it in by_kind["gone"]}
        self.rosters = collections.defaultdict(dict)
        for it in by_kind["answer"]:
            if it["path"].endswith("/roster") and it["status"] == 200 and not self.nodes[it["node"]].liar:
                self.rosters[it["body"]["reach"]].setdefault(it["body"]["generation"], it["body"])
        self.swaps = {it["newcomer"]: it for it in by_kind["swap"]}
        self.added = {name for it in by_kind["resize"] for name in it["added"]}
        self.closed_from = collections.defaultdict(lambda: math.inf)  # The judge fills it in.
        self.settled_at = {}  # The judge fills in when each epoch was first seen to be final.

    def tick(self, reach, epoch):
        return epoch * self.period + self.basin.phases[reach]

    def epoch_at(self, reach, t):
        return int((t - self.basin.phases[reach]) // self.period)

    def roster(self, reach, epoch):
        rosters = self.rosters[reach]
        return rosters[max((n for n, it in rosters.items() if it["from_epoch"] <= epoch), default=min(rosters))]

    def scale(self, reach, epoch):
        """The calibration that is in force, or None."""
        return next((it for it in self.lines["calibration"] if it["reach"] == reach and it["from_epoch"] <= epoch), None)

    def members(self, reach, epoch):
        roster = self.roster(reach, epoch)
        return roster["stations"], [it["name"] for it in roster["witness_members"]]

    @functools.cache
    def has_left(self, name, reach, epoch):
        dates = [it["from_epoch"] for it in self.rosters[reach].values() if it["from_epoch"] <= epoch]
        was_in = any(name in sum(self.members(reach, date), []) for date in dates)
        return was_in and name not in sum(self.members(reach, epoch), [])

    @functools.cache
    def is_member(self, name, reach, epoch):
        return self.nodes[name].role == "relay" or name in sum(self.members(reach, epoch), [])

    @functools.cache
    def is_out(self, name, reach, epoch):
        """In any part of this epoch, or of the two before."""
        since, until = self.tick(reach, epoch - GRACE_EPOCHS), self.tick(reach, epoch + 1)
        return any(it.start < until and it.end > since and it.reach in (None, reach) for it in self.spells[name])

    def was(self, name, faults, since, until):
        """At any moment."""
        return any(it.what in faults and it.start < until and it.end > since for it in self.spells[name])

    def was_all_along(self, name, faults, since, until, wholly=False):
        return any(it.what in faults and it.start + FIREWALL_MS * (it.what == "cut") <= since and it.end >= until
                   and not (wholly and it.is_partial) for it in self.spells[name])

    def was_overloaded(self, reach, epoch):
        return any(self.was(it, (f"parking {reach}", "starved"), self.tick(reach, epoch), self.tick(reach, epoch + 1))
                   for it in self.standing(reach, epoch).witnesses)

    def is_seat_out(self, name, reach, epoch):
        """A swap excuses nothing, but a newcomer is no better than its leaver until it has a share."""
        swap = self.swaps.get(name)
        if not swap and name not in self.added:
            return self.is_out(name, reach, epoch)
        since, until = self.tick(reach, epoch - GRACE_EPOCHS), self.tick(reach, epoch + 1)
        is_swapping = bool(swap) and (swap["status"] != 0 or since < swap["t"])
        return (any(0 < it.start < until and it.end > since for it in self.spells[name])
                or is_swapping and self.is_out(swap["leaver"], reach, epoch))

    def old_size_holds(self, reach, epoch):
        """Until a resize's command returns, the old stations may be those that sign, and their limit binds too."""
        olds = [self.members(reach, self.epoch_at(reach, it["sent"]))[0] for it in self.lines["resize"]
                if it["reach"] == reach and it["sent"] < self.tick(reach, epoch) < it["t"]]
        return all(sum(bool(self.nodes[it].liar) or self.is_seat_out(it, reach, epoch) for it in old) <= most_faulty(len(old))
                   for old in olds)

    @functools.cache
    def standing(self, reach, epoch):
        stations, witnesses = self.members(reach, epoch)
        honest = [it for it in stations if not self.nodes[it].liar]
        span = self.tick(reach, epoch), self.tick(reach, epoch + 1)
        it = SimpleNamespace(liars=len(stations) - len(honest), honest=honest, witnesses=witnesses)
        it.out = sum(self.is_seat_out(name, reach, epoch) for name in honest)
        it.most_faulty = most_faulty(len(stations))
        it.quorum = len(stations) - it.most_faulty
        it.is_within = it.liars + it.out <= it.most_faulty and self.old_size_holds(reach, epoch)
        it.honest_reached = sum(not self.was_all_along(name, ABSENT, *span) for name in honest)
        it.reached = sum(not self.was_all_along(name, ABSENT, *span, wholly=True) for name in stations)
        it.witnesses_up = sum(not self.nodes[name].liar and not self.is_out(name, reach, epoch) for name in witnesses)
        it.has_witnesses = it.witnesses_up >= witness_quorum(len(witnesses))
        it.lying_witnesses = {name for name in witnesses if self.nodes[name].liar}
        return it

    def has_too_many_faulty(self, reach, epoch):
        """Lost disks excuse nothing, and a clock excuses nothing once it is right."""
        standing = self.standing(reach, epoch)
        return len(standing.lying_witnesses) > most_lying_witnesses(len(standing.witnesses))

    @functools.cache
    def first_doubt(self, reach):
        """From this epoch on the witnesses' log may have forked, after which the documents promise less."""
        epochs = range(self.roster(reach, 0)["first_epoch"], self.epoch_at(reach, self.end) + 1)
        return next((it for it in epochs if self.has_too_many_faulty(reach, it)), math.inf)

    def excuse_unique(self, reach, epoch):
        it = self.standing(reach, epoch)
        is_promised = len(it.lying_witnesses) <= max(1, most_lying_witnesses(len(it.witnesses))) or it.is_within and it.witnesses_up
        return None if is_promised else "too many witnesses lying"

    def excuse_range(self, reach, epoch):
        it = self.standing(reach, epoch)
        if it.is_within and it.witnesses_up > (len(it.witnesses) - 1) // 3:
            return None
        if it.is_within and len(it.lying_witnesses) > 1 and it.liars > (it.quorum - 1) // 2:
            return "witnesses lie, and too few honest ones are up"
        is_outnumbered = it.liars < len(it.honest) - it.out
        return None if is_outnumbered or it.liars <= (it.quorum - 1) // 2 else "too many lying or out"

    def excuse_final(self, reach, epoch):
        return None if epoch < self.first_doubt(reach) else "too many witnesses faulty"

    def excuse_signing(self, reach, epoch):
        """Whether the reach must still be able to sign and settle, once the faults are over."""
        return self.excuse_final(reach, epoch)

    def started_at(self, name, t):
        return max((it.end for it in self.spells[name] if it.what == "dead" and it.end <= t), default=t)

    def excuse_order(self, reach, epoch):
        """Epochs close in order on any network, with no time limit."""
        return self.excuse_final(reach, epoch)

    def has_witnesses(self, reach, since, until):
        epochs = range(self.epoch_at(reach, since), self.epoch_at(reach, until) + 1)
        return all(self.standing(reach, it).has_witnesses for it in epochs)

    def is_starting(self, name, reach, t):
        """Whether it has not been in, and in a reach that works, at any time since it started."""
        first = max(self.epoch_at(reach, self.started_at(name, t)), self.roster(reach, 0)["first_epoch"])
        return not any(self.is_member(name, reach, it) and not self.is_out(name, reach, it)
                       and self.standing(reach, it).is_within and self.standing(reach, it).has_witnesses
                       for it in range(first, self.epoch_at(reach, t) + 1))

    def excuse_live(self, reach, epoch):
        it = self.standing(reach, epoch)
        if not it.is_within:
            return "too many lying or out"
        return self.excuse_signing(reach, epoch) or (None if it.has_witnesses else "too few witnesses up")

    @functools.cache
    def quiet_for(self, t):
        """How long it was since the last fault ended, or the last swap began."""
        ends = [it.end for name, spells in self.spells.items() for it in spells
                if it.start < t and not (it.end == math.inf and self.gone.get(name, math.inf) < t)]
        return t - max(ends + [it for it in self.gone.values() if it < t])
