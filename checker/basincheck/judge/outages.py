"""Who was out when, from the log of faults.

A fault takes hold at an unknown moment between two logged times. So there are two questions, and
each is answered in the basin's favour: *may* a process have been out, which excuses it, and was
it *surely* absent, which forbids a signature that needed it.
"""

import math
from collections import defaultdict
from dataclasses import dataclass

from ..history import Fault

RECOVERY_EPOCHS = 2
DEFAULT_PERIOD_MS = 5_000
STALL_MS = 2_000
"""So long after its tick, an epoch still waits for stations whose links have stalled."""
ORDERS = "swap", "tolerance"
UNDOES = {"start": "kill", "resume": "pause", "heal": "cut", "restore": "impair"}


@dataclass(frozen=True)
class Limits:
    """The published time limits. They are for the default period, and grow with a longer one."""

    period_ms: int

    def _scaled(self, limit_ms: int) -> float:
        return limit_ms * max(1, self.period_ms / DEFAULT_PERIOD_MS)

    @property
    def recovery_ms(self) -> float:
        return RECOVERY_EPOCHS * self.period_ms

    @property
    def start_ms(self) -> float:
        return self._scaled(90_000)

    @property
    def ceremony_ms(self) -> float:
        """For a swap, and for replacing a lost share while others obstruct it."""
        return self._scaled(60_000)

    @property
    def settle_ms(self) -> float:
        return self._scaled(30_000)


@dataclass
class Outage:
    cause: Fault
    began_ms: float
    sure_until_ms: float = math.inf
    ended_ms: float = math.inf
    lost_disk: bool = False

    @property
    def is_stall(self) -> bool:
        """A fault of the link that is too short for a connection to be lost."""
        is_of_link = self.cause.action in ("cut", "impair")
        return is_of_link and self.ended_ms - self.began_ms <= STALL_MS

    def surely_covers(self, from_ms: float, until_ms: float) -> bool:
        return self.cause.done_ms <= from_ms and until_ms <= self.sure_until_ms

    def touches(self, from_ms: float, until_ms: float, grace_ms: float) -> bool:
        return self.began_ms < until_ms and from_ms < self.ended_ms + grace_ms


class Outages:
    def __init__(self, faults: list[Fault], period_ms: int):
        self.faults = sorted(faults, key=lambda fault: fault.began_ms)
        self.limits = Limits(period_ms)
        self._of: dict[str, list[Outage]] = defaultdict(list)
        for fault in self.faults:
            for name in fault.names:
                self._apply(fault, name)

    def _apply(self, fault: Fault, name: str) -> None:
        outages = self._of[name]
        if fault.action in UNDOES.values():
            outages.append(Outage(fault, fault.began_ms))
        elif fault.action in UNDOES:
            for outage in self._open(name, UNDOES[fault.action]):
                outage.sure_until_ms, outage.ended_ms = fault.began_ms, fault.done_ms
        elif fault.action == "damage":
            for outage in self._open(name, "kill"):
                outage.lost_disk = True
        elif fault.action == "swap" and name == fault.names[0]:
            outages.append(Outage(fault, fault.began_ms))
        elif fault.action in ("up", "swap"):
            outages.append(Outage(fault, -math.inf, ended_ms=fault.done_ms))
        else:
            raise ValueError(f"no such fault: {fault.action!r}")

    def _open(self, name: str, action: str) -> list[Outage]:
        ongoing = (outage for outage in self._of[name] if outage.ended_ms == math.inf)
        return [outage for outage in ongoing if outage.cause.action == action]

    def touching(self, name: str, from_ms: float, until_ms: float) -> list[Outage]:
        """All for which the process may have been out at some moment of this time."""
        grace_ms = self.limits.recovery_ms
        return [each for each in self._of[name] if each.touches(from_ms, until_ms, grace_ms)]

    def causes(self, name: str, from_ms: float, until_ms: float) -> set[str]:
        return {outage.cause.action for outage in self.touching(name, from_ms, until_ms)}

    def may_be_out(self, name: str, from_ms: float, until_ms: float) -> bool:
        return bool(self.causes(name, from_ms, until_ms))

    def back_ms(self, name: str, before_ms: float) -> float:
        """When the last of its outages that began before this time ended."""
        ends_ms = (outage.ended_ms for outage in self._of[name] if outage.began_ms < before_ms)
        return max(ends_ms, default=-math.inf)

    def started_ms(self, name: str, before_ms: float) -> float:
        """When its last start that began before this time was over. A `move` restarts it too."""
        starts = (
            outage.ended_ms
            for outage in self._of[name]
            if outage.cause.action not in ("cut", "pause") and outage.began_ms < before_ms
        )
        return max(starts, default=-math.inf)

    def may_be_halted(self, name: str, from_ms: float, until_ms: float) -> bool:
        """A server that is merely cut off still has to answer, if only with `unknown`."""
        return bool(self.causes(name, from_ms, until_ms) - {"cut"})

    def surely_halted(self, name: str, from_ms: float, until_ms: float) -> bool:
        return any(
            outage.cause.action in ("kill", "pause") and outage.surely_covers(from_ms, until_ms)
            for outage in self._of[name]
        )

    def sure_cuts(self, name: str, from_ms: float, until_ms: float) -> list[Fault]:
        cuts = (outage for outage in self._of[name] if outage.cause.action == "cut")
        return [cut.cause for cut in cuts if cut.surely_covers(from_ms, until_ms)]

    def interruptions(self, name: str, from_ms: float, until_ms: float) -> list[Outage]:
        """The kills, pauses and cuts that end within this time."""
        harms = (o for o in self._of[name] if o.cause.action in ("kill", "pause", "cut"))
        return [outage for outage in harms if from_ms < outage.ended_ms <= until_ms]

    def disk_losses(self, name: str) -> list[Outage]:
        return [outage for outage in self._of[name] if outage.lost_disk]

    def last_change_ms(self, before_ms: float) -> float:
        """When a fault last came or went. The authority's orders are no faults."""
        changes = (f for f in self.faults if f.began_ms < before_ms and f.action not in ORDERS)
        return max((fault.done_ms for fault in changes), default=-math.inf)
