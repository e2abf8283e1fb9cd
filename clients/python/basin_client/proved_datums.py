"""The datum of an epoch, proved by the reach's key and not by a source's word.

A voucher and the rosters before it prove the datums up to its date. A later reading is on the
voucher's datum if the witnesses know no later roster when they are asked after it has come, or if
the stations have reported its epoch on the voucher's scale. Either proof covers all earlier epochs.
"""

import contextlib
import time
from collections.abc import Callable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .asking import Sources, Unavailable
from .proofs import Voucher, check_voucher
from .reading import Reading
from .reported import is_in_force, is_on_its_scale
from .rosters import Rosters
from .source import Deadline, Source

# A calibration's first reading can come before its voucher.
VOUCHER_WAIT_S = 6.0
RETRY_S = 0.5


def _place(voucher: Voucher) -> tuple[int, int]:
    return voucher.recovery, voucher.generation


class ProvedDatums:
    def __init__(
        self, reach: str, key: Ed25519PublicKey, sources: Sources, rosters: Rosters
    ) -> None:
        self._reach, self._key, self._sources, self._rosters = reach, key, sources, rosters
        self._voucher: Voucher | None = None
        # The newest epoch that has had a proof, and the newest that has had to do without.
        self._proved = self._unproved = -1
        # At the last question, a witness knew a later roster than the voucher's.
        self._is_outdated = False

    def of_history(self, first: int) -> Callable[[int], list[str | None]]:
        """The result gives the proved datum of an epoch from `first` on, or an empty list."""
        is_the_last = self._renew()
        if (voucher := self._voucher) is None:
            return lambda _: []
        starts = self._starts(voucher, first)

        def proved(epoch: int) -> list[str | None]:
            if voucher.from_epoch <= epoch and not is_the_last:
                return []
            return next(([datum] for start, datum in starts if start <= epoch), [])

        return proved

    def name(self, reading: Reading, others: list[Reading]) -> Reading:
        """`others` are the newest readings that the sources have given, which one proof covers too.

        Raises `Unavailable` if the proof that the reading needs does not come.
        """
        newest, deadline = max(it.epoch for it in [reading, *others]), Deadline(VOUCHER_WAIT_S)
        must_ask = max(self._proved, self._unproved) < reading.epoch
        while not self._is_proved(reading.epoch):
            if must_ask and self._prove(newest):
                self._proved = max(self._proved, newest)
            elif self._is_proved(reading.epoch):
                break
            elif self._takes_the_sources_word(reading, others, deadline):
                self._unproved = max(self._unproved, newest if must_ask else -1)
                break
            elif deadline.has_passed():
                raise Unavailable(f"nothing proves the datum of epoch {reading.epoch} yet")
            else:
                time.sleep(RETRY_S * must_ask)
                must_ask = True
        if self._voucher is None:
            return reading
        start, datum = self._starts(self._voucher, reading.epoch)[-1]
        return reading._replace(datum=datum) if start <= reading.epoch else reading

    def _is_proved(self, epoch: int) -> bool:
        it = self._voucher
        return bool(it and (epoch <= self._proved or epoch < it.from_epoch or it.closed_from))

    def _prove(self, epoch: int) -> bool:
        if self._renew():
            return True
        return bool(self._voucher and is_on_its_scale(self._sources, self._voucher, epoch))

    def _takes_the_sources_word(
        self, reading: Reading, others: list[Reading], deadline: Deadline
    ) -> bool:
        """Only if they have never given a proof, as when a reach has been down for long."""
        if (voucher := self._voucher) is None:
            return True
        since = [it for it in [reading, *others] if voucher.scale_from_epoch <= it.epoch]
        if all(it.datum == voucher.datum for it in since):
            # One lying witness can claim a later roster, so that only delays a reading.
            is_credible = deadline.has_passed() or not self._is_outdated
        else:
            # An earlier reading says nothing of this one, since the datum may have changed between.
            is_backed = any(it.datum == voucher.datum for it in since if reading.epoch <= it.epoch)
            is_renamed = reading.datum != voucher.datum and self._is_outdated
            is_credible = deadline.has_passed() and is_backed and not is_renamed
        return self._proved < 0 and is_credible

    def _renew(self) -> bool:
        """Returns whether the witnesses know no later roster. If so, no source is awaited."""

        def fetch(source: Source, deadline: Deadline) -> Voucher:
            voucher = check_voucher(self._reach, self._key, source.json("voucher", deadline))
            if not voucher.has_its_roster:
                raise ValueError("its voucher lacks the roster")
            offered.append(voucher)
            return voucher

        offered: list[Voucher] = []
        with contextlib.suppress(Unavailable):
            first = self._voucher or self._take(self._sources.ask(fetch, lambda: True))
            if self._is_in_force(first):
                return True
            # A liar may be first with a voucher that is newer, and still not the newest.
            for is_enough in (lambda: max(map(_place, offered)) > _place(first), lambda: False):
                held = self._voucher
                self._sources.ask(fetch, is_enough)
                newest = self._take(offered)
                if newest is held or self._is_in_force(newest):
                    return newest is not held
        return False

    def _is_in_force(self, voucher: Voucher) -> bool:
        later: list[int] = []
        is_confirmed = is_in_force(self._reach, self._sources, voucher, later.append)
        self._is_outdated = bool(later)
        return is_confirmed

    def _take(self, offered: list[Voucher]) -> Voucher:
        held = [self._voucher] if self._voucher else []
        self._voucher = max(held + offered, key=_place)
        return self._voucher

    def _starts(self, voucher: Voucher, first: int) -> list[tuple[int, str | None]]:
        """The first epoch and datum of each scale, newest first, back to `first` if it can."""
        starts: list[tuple[int, str | None]] = []
        with contextlib.suppress(Unavailable):
            for roster in self._rosters.back_from(voucher):
                if not starts or roster.scale_from_epoch < starts[-1][0]:
                    starts.append((roster.scale_from_epoch, roster.datum))
                if starts[-1][0] <= first:
                    break
        return starts
