"""The datum of each reading of a history, which the sources name and no signature covers."""

import contextlib
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import cached_property

import pandas as pd

from .asking import Unavailable
from .proofs import Voucher
from .reading import Outcome, datum_of


class MixedDatums(ValueError):
    """The levels of the span cannot be compared. `frame` has them all, each with its `datum`."""

    frame: pd.DataFrame


def _plain(datum: str | None) -> str:
    """Case and spaces make no other datum."""
    return (datum or "").lower().replace(" ", "")


class Datums:
    def __init__(self, vouchers: Callable[[], list[Voucher]]) -> None:
        self._vouchers = vouchers
        self._proved: Callable[[int], list[str | None]] = lambda _: []
        self._claims: defaultdict[int, list[str | None]] = defaultdict(list)

    def note(self, epoch: int, row: Outcome) -> None:
        """An older relay has no such column. An apostrophe keeps a name from being a formula."""
        if "datum" in row:
            datum = datum_of(row)
            self._claims[epoch].append(datum and datum.removeprefix("'"))

    def doubted(self, frame: pd.DataFrame, sources: int) -> pd.DataFrame:
        """The rows that some source has not given, and whose datum makes the span mixed.

        The voucher denies that datum. But a calibration's first reading comes before its voucher,
        so only another source's word can show a lie.
        """
        named = {it: self._claims_of(it) for it in frame.epoch}
        is_mixed = len({_plain(it) for claims in named.values() for it in claims}) > 1
        if not (is_mixed and (voucher := self._newest_voucher)):
            return frame[:0]
        denied = [
            epoch
            for epoch, claims in named.items()
            if voucher.scale_from_epoch <= epoch
            and len(self._claims[epoch]) < sources
            and _plain(claims[0]) != _plain(voucher.datum)
        ]
        return frame[frame.epoch.isin(denied)]

    def take_proofs(self, proved: Callable[[int], list[str | None]]) -> None:
        """What is proved displaces the sources' words."""
        self._proved = proved

    def is_disputed(self, epoch: int) -> bool:
        return len(set(self._claims[epoch])) > 1

    def named(self, frame: pd.DataFrame) -> pd.DataFrame:
        """Raises `MixedDatums` unless all its levels have one datum."""
        claims = [self._claims_of(it) for it in frame.epoch]
        datums = [Counter(it).most_common(1)[0][0] if len(it) > 1 else it[0] for it in claims]
        frame = frame.assign(datum=pd.Series(datums, frame.index, object))
        for time, named in zip(frame.index, claims, strict=True):
            for datum in named:
                if datum != datums[0] and _plain(datum) != _plain(datums[0]):
                    error = MixedDatums(
                        f"a source names the datum {datum!r} at {time}, after {datums[0]!r}:"
                        " ask for the times before and from then apart"
                    )
                    error.frame = frame
                    raise error
        return frame

    def _claims_of(self, epoch: int) -> list[str | None]:
        """Where sources differ, the group key's voucher decides for the epochs of its scale."""
        claims = self._proved(epoch) or self._claims.get(epoch) or [None]
        if len(set(claims)) == 1:
            return claims[:1]
        voucher = self._newest_voucher
        return [voucher.datum] if voucher and voucher.scale_from_epoch <= epoch else claims

    @cached_property
    def _newest_voucher(self) -> Voucher | None:
        with contextlib.suppress(Unavailable):
            newest = max(self._vouchers(), key=lambda it: (it.from_epoch, it.has_its_roster))
            return newest if newest.has_its_roster else None
        return None
