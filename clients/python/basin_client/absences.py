"""Asking the sources for proof that epochs have no reading."""

import contextlib
import math
from collections.abc import Iterable
from functools import cached_property

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .asking import Sources, Unavailable
from .proofs import (
    Voucher,
    check_missed,
    check_page,
    check_start,
    check_undecided,
    check_voucher,
    generation_of,
    recovery_of,
    roster_fields,
)
from .rosters import Rosters
from .source import Deadline, Refused, Source

LAST_EPOCH = 2**63 - 1
# How a server refuses `pages/latest` of a young reach. One that is busy has the same status.
NO_PAGE = "no_page"
PAGES_BYTES = 80_000
PROOFS_AT_ONCE = 64
# A reach signs again within so many epochs of the date of its recovery.
RESUMPTION_EPOCHS = 24


def _before(later: Voucher | None, epochs: range) -> range:
    """Witnesses that have been replaced have no say in the epochs of their successors."""
    return range(epochs.start, min(epochs.stop, later.from_epoch)) if later else epochs


class Absences:
    """Remembers what it has been shown, and so is made anew for each question."""

    def __init__(
        self, reach: str, key: Ed25519PublicKey, sources: Sources, rosters: Rosters
    ) -> None:
        self._reach, self._key, self._sources, self._rosters = reach, key, sources, rosters
        self.first_epoch = 0
        self.closed_from = math.inf
        self._missed: set[int] = set()
        self._undecided: set[int] = set()

    def first_unproved(self, epochs: Iterable[int], waits_for_undecided: bool) -> int | None:
        """The first of these that may have a reading."""
        for epoch in epochs:
            if not self._is_shown(epoch):
                self._ask_about(epoch)
            if not self._is_shown(epoch) or (waits_for_undecided and epoch in self._undecided):
                return epoch
        return None

    def tick_ms(self, epoch: int) -> int | None:
        return self._voucher and epoch * self._voucher.period_ms + self._voucher.phase_ms

    def left_by_a_recovery(self) -> range:
        """A recovery leaves epochs undecided, and the page that says so takes minutes.

        These are the epochs from the last page to just after a recovery, if every source has
        caught up. One that none of them knows will stay so.
        """

        def ask(source: Source, deadline: Deadline) -> range:
            voucher, first = self._voucher_of(source, deadline), 0
            if not (voucher.recovery and source.json("status", deadline)["caught_up"]):
                return range(0)
            try:
                newest = source.json("pages/latest", deadline)
                first = check_page(self._reach, self._key, newest).epochs.stop
            except Refused as refusal:
                if refusal.code != NO_PAGE:
                    raise
            # It refuses this while it is cut off.
            source.json("roster", deadline)
            # Later rosters name the recovery too, and leave nothing undecided.
            date = voucher.from_epoch
            while date and first < date + RESUMPTION_EPOCHS:
                before = source.json(f"proofs/roster?epoch={date - 1}", deadline)
                fields = roster_fields(before.get("roster_text", ""))
                if recovery_of(fields) != voucher.recovery:
                    break
                date = min(date - 1, int(fields["from_epoch"]))
            return range(first, date + RESUMPTION_EPOCHS)

        with contextlib.suppress(Unavailable):
            if len(spans := self._sources.ask(ask)) == len(self._sources):
                return range(max(it.start for it in spans), min(it.stop for it in spans))
        return range(0)

    @cached_property
    def _voucher(self) -> Voucher | None:
        with contextlib.suppress(Unavailable):
            return self._sources.ask(self._voucher_of, lambda: True)[0]
        return None

    def _voucher_of(self, source: Source, deadline: Deadline) -> Voucher:
        voucher = check_voucher(self._reach, self._key, source.json("voucher", deadline))
        self.closed_from = voucher.closed_from or self.closed_from
        return voucher

    def _is_shown(self, epoch: int) -> bool:
        is_outside = not self.first_epoch <= epoch < self.closed_from
        return is_outside or epoch in self._missed or epoch in self._undecided

    def _voters(
        self, proof: str, voucher: Voucher, source: Source
    ) -> tuple[Voucher, Voucher | None]:
        """The roster that the proof names, and the one after it. An order may have come since."""
        generation, later = generation_of(proof), None
        with contextlib.suppress(OSError, ValueError):
            for roster in self._rosters.back_from(voucher, source):
                if roster.generation <= generation:
                    return roster, later
                later = roster
        return voucher, None

    def _ask_about(self, epoch: int) -> None:
        def ask(source: Source, deadline: Deadline) -> None:
            for signed in source.json(f"pages?from={epoch}&to={LAST_EPOCH}", deadline, PAGES_BYTES):
                page = check_page(self._reach, self._key, signed)
                self._missed.update(page.missed)
                self._undecided.update(page.undecided)
                if page.is_the_first:
                    self.first_epoch = page.epochs.start
            if not self._is_shown(epoch):
                voucher = self._voucher_of(source, deadline)
                if self._is_shown(epoch):
                    return
                span = f"from={epoch}&to={epoch + PROOFS_AT_ONCE - 1}"
                for proof in source.json(f"proofs/missed?{span}", deadline)[:PROOFS_AT_ONCE]:
                    voters, later = self._voters(proof, voucher, source)
                    self._missed.update(_before(later, check_missed(voters, proof)))
                if not self._is_shown(epoch):
                    proof = source.json("proofs/key", deadline)["proof"]
                    voters, later = self._voters(proof, voucher, source)
                    first = check_start(voters, self._key, proof, later.roster if later else b"")
                    self.first_epoch = max(self.first_epoch, first)
                if not self._is_shown(epoch):
                    for proof in source.json(f"proofs/undecided?{span}", deadline)[:PROOFS_AT_ONCE]:
                        voters, later = self._voters(proof, voucher, source)
                        self._undecided.update(_before(later, check_undecided(voters, proof)))

        with contextlib.suppress(Unavailable):
            self._sources.ask(ask, lambda: self._is_shown(epoch))
