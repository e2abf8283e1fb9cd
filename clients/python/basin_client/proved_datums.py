"""The datum of an epoch, proved by the reach's key and not by a source's word.

A voucher signs the hash of its roster, and each roster has the hash of the one before. That proves
the datums up to the voucher's date. For later epochs the witnesses must know no later roster.
"""

import contextlib
import hashlib
import time
from collections.abc import Callable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .asking import Sources, Unavailable
from .proofs import Voucher, check_voucher, roster_fields
from .reading import Reading
from .reported import is_in_force
from .source import Deadline, Source

# No river moves so far between two readings, but a change of datum does.
LEAP_MM = 10_000
# A river seldom moves so far, so it is worth a question to the witnesses.
STEP_MM = 20
# A calibration's first reading can come before its voucher.
VOUCHER_WAIT_S = 6.0
RETRY_S = 0.5


class ProvedDatums:
    def __init__(self, reach: str, key: Ed25519PublicKey, sources: Sources) -> None:
        self._reach, self._key, self._sources = reach, key, sources
        self._voucher: Voucher | None = None
        self._named: int | None = None
        # At the last question, a witness knew a later roster than the voucher's.
        self._is_outdated = False
        # The fields of earlier rosters, by the hashes of their texts.
        self._rosters: dict[str, dict[str, str]] = {}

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
        """`others` are the readings just before it, and other sources' copies.

        Without any voucher it takes the source's word. Raises `Unavailable` if the voucher that the
        reading needs does not come.
        """
        step_mm = max((abs(it.level_mm - reading.level_mm) for it in others), default=0)
        has_leapt, has_moved = step_mm > LEAP_MM, step_mm > STEP_MM
        deadline, is_the_last, has_asked = Deadline(VOUCHER_WAIT_S), False, False
        # Unless the voucher at hand has named the reading before, a calibration may have passed.
        is_dated = self._voucher is not None and reading.epoch < self._voucher.from_epoch
        if self._named != reading.epoch - 1 or (has_moved and not is_dated):
            is_the_last, has_asked = self._renew(), True
        self._named = reading.epoch
        while True:
            if voucher := self._voucher:
                if reading.epoch < voucher.scale_from_epoch:
                    start, datum = self._starts(voucher, reading.epoch)[-1]
                    return reading._replace(datum=datum) if start <= reading.epoch else reading
                since = [it for it in [reading, *others] if voucher.scale_from_epoch <= it.epoch]
                agrees = [it.datum == voucher.datum for it in since]
                is_undisputed = all(agrees) or (any(agrees) and deadline.has_passed())
                is_proved = is_the_last or reading.epoch < voucher.from_epoch
                # One lying witness can claim a later roster, so that only delays a reading.
                is_awaited = has_moved and self._is_outdated and not deadline.has_passed()
                if is_proved or (is_undisputed and not has_leapt and not is_awaited):
                    return reading._replace(datum=voucher.datum)
            elif has_asked:
                return reading
            if has_asked and deadline.has_passed():
                raise Unavailable(f"no voucher proves the datum of epoch {reading.epoch} yet")
            time.sleep(RETRY_S * has_asked)
            is_the_last, has_asked = self._renew(), True

    def _renew(self) -> bool:
        """Returns whether the witnesses know no later roster. If so, no source is awaited."""

        def fetch(source: Source, deadline: Deadline) -> Voucher:
            voucher = check_voucher(self._reach, self._key, source.json("voucher", deadline))
            if not voucher.has_its_roster:
                raise ValueError("its voucher lacks the roster")
            return voucher

        with contextlib.suppress(Unavailable):
            first = self._take(self._sources.ask(fetch, lambda: True))
            if self._is_in_force(first):
                return True
            newest = self._take(self._sources.ask(fetch))
            return newest is not first and self._is_in_force(newest)
        return False

    def _is_in_force(self, voucher: Voucher) -> bool:
        later: list[int] = []
        is_confirmed = is_in_force(self._reach, self._sources, voucher, later.append)
        self._is_outdated = bool(later)
        return is_confirmed

    def _take(self, offered: list[Voucher]) -> Voucher:
        held = [self._voucher] if self._voucher else []
        self._voucher = max(held + offered, key=lambda it: (it.recovery, it.generation))
        return self._voucher

    def _starts(self, voucher: Voucher, first: int) -> list[tuple[int, str | None]]:
        """The first epoch and datum of each scale, newest first, back to `first` if it can."""
        starts = [(voucher.scale_from_epoch, voucher.datum)]
        digest, from_epoch = voucher.previous, voucher.from_epoch
        with contextlib.suppress(Unavailable):
            while first < starts[-1][0]:
                roster = self._roster(digest, from_epoch - 1)
                digest, from_epoch = roster["previous"], int(roster["from_epoch"])
                if (start := int(roster.get("scale", 0))) < starts[-1][0]:
                    starts.append((start, roster.get("datum")))
        return starts

    def _roster(self, digest: str, epoch: int) -> dict[str, str]:
        def fetch(source: Source, deadline: Deadline) -> dict[str, str]:
            text = source.json(f"proofs/roster?epoch={epoch}", deadline)["roster_text"]
            if hashlib.sha256(text.encode()).hexdigest() != digest:
                raise ValueError("its roster is not the one that the next names")
            return roster_fields(text)

        if digest not in self._rosters:
            self._rosters[digest] = self._sources.ask(fetch, lambda: True)[0]
        return self._rosters[digest]
