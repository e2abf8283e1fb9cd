"""The datum of an epoch, proved by the reach's key and not by a source's word.

A voucher and the rosters before it prove the datums up to its date. A later reading is on the
voucher's datum if the witnesses know no later roster when they are asked after it has come, or if
the stations have reported its epoch on the voucher's scale. Either proof covers all earlier epochs.

No datum is taken on a source's word. Only a reach that shows no sign of a datum needs no proof.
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
        # The newest epoch that has come, that has had a proof, and that has had to do without.
        self._newest = self._proved = self._unproved = -1
        self._has_named_one = False
        # At the last question, a witness knew a later roster than the voucher's.
        self._is_outdated = False

    def note(self, epoch: int, datum: str | None) -> None:
        """A source has given this epoch's genuine reading, which the next proof then covers too."""
        self._newest = max(self._newest, epoch)
        if datum:
            self._has_named_one = True

    def name(self, reading: Reading) -> Reading:
        return reading._replace(datum=self.of([reading.epoch])[0])

    def of(self, epochs: list[int], on_doubt: Callable[[], object] = list) -> list[str | None]:
        """The datums of these readings, which are in order.

        Raises `Unavailable` if their proof does not come. `on_doubt` is called between the tries.
        """
        self._await_a_proof(epochs[-1], on_doubt)
        starts = self._starts(epochs[0])
        return [next(datum for start, datum in starts if start <= it) for it in epochs]

    def _await_a_proof(self, epoch: int, on_doubt: Callable[[], object]) -> None:
        if self._is_proved(epoch) or (epoch <= self._unproved and self._may_have_none()):
            return
        deadline = Deadline(VOUCHER_WAIT_S)
        while True:
            newest = max(self._newest, epoch)
            self._prove(epoch, newest)
            if self._is_proved(epoch):
                return
            # One lying witness can claim a later roster, so that only delays a reading.
            if self._may_have_none() and (deadline.has_passed() or not self._is_outdated):
                self._unproved = newest
                return
            if deadline.has_passed():
                raise Unavailable(f"nothing proves the datum of epoch {epoch} yet")
            time.sleep(RETRY_S)
            with contextlib.suppress(Unavailable):
                on_doubt()

    def _may_have_none(self) -> bool:
        """After one proof it demands the next, or a source could hide the first datum."""
        is_vouched = self._voucher is not None and self._voucher.datum is not None
        return not (is_vouched or self._has_named_one or self._proved >= 0)

    def _is_proved(self, epoch: int) -> bool:
        it = self._voucher
        return bool(it and (epoch <= self._proved or epoch < it.from_epoch or it.closed_from))

    def _prove(self, epoch: int, newest: int) -> None:
        if self._renew():
            self._proved = max(self._proved, newest)
        # The newest reports may be on their way, and old ones may have expired.
        for it in sorted({newest, epoch}, reverse=True):
            voucher = None if self._is_proved(epoch) else self._voucher
            if voucher and is_on_its_scale(self._sources, voucher, it):
                self._proved = max(self._proved, it)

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

    def _starts(self, first: int) -> list[tuple[int, str | None]]:
        """The first epoch and datum of each scale, newest first, back to that of `first`."""
        if self._voucher is None:
            return [(0, None)]
        starts: list[tuple[int, str | None]] = []
        for roster in self._rosters.back_from(self._voucher):
            if not starts or roster.scale_from_epoch < starts[-1][0]:
                starts.append((roster.scale_from_epoch, roster.datum))
            if roster.scale_from_epoch <= first:
                return starts
        raise Unavailable(f"no roster proves the datum of epoch {first}")
