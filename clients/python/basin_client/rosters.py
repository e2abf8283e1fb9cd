"""The rosters before a voucher's. It signs its roster's hash, and each has the hash of the last."""

import hashlib
from collections.abc import Iterator

from .asking import Sources
from .proofs import Voucher, earlier_roster
from .source import Deadline, Source


class Rosters:
    def __init__(self, sources: Sources) -> None:
        self._sources = sources
        self._texts: dict[str, str] = {}

    def back_from(self, voucher: Voucher, source: Source | None = None) -> Iterator[Voucher]:
        """Its own, and then each earlier one, as a voucher would give it.

        It asks that source or else all, and raises an `OSError` if it gets no true text.
        """
        yield voucher
        while voucher.has_its_roster and voucher.from_epoch:
            voucher = earlier_roster(voucher, self._text_before(voucher, source))
            yield voucher

    def _text_before(self, later: Voucher, source: Source | None) -> str:
        def fetch(source: Source, deadline: Deadline) -> str:
            leaf = f"proofs/roster?epoch={later.from_epoch - 1}"
            text: str = source.json(leaf, deadline)["roster_text"]
            if hashlib.sha256(text.encode()).hexdigest() != later.previous:
                raise OSError("its roster is not the one that the next names")
            return text

        if later.previous not in self._texts:
            self._texts[later.previous] = (
                fetch(source, source.deadline())
                if source
                else self._sources.ask(fetch, lambda: True)[0]
            )
        return self._texts[later.previous]
