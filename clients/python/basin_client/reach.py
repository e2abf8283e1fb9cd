"""One reach's readings, gathered from sources of which any but one may be down or lying."""

import logging
import re
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from datetime import date
from pathlib import Path
from typing import TypeVar

import pandas as pd

from .live import Live
from .reading import Outcome, Reading, load_key, verify
from .source import FAULTS, Source

PAGE_EPOCHS = 1000
# Every source is followed at once, so a frozen stream costs nothing while it is waited for.
STREAM_TIMEOUT_S = 60.0

T = TypeVar("T")
log = logging.getLogger(__package__)


class Unavailable(OSError):
    """No source gave a genuine answer. The message has each one's fault."""


class Reach:
    def __init__(
        self, name: str, key: str | Path, sources: str | Iterable[str], timeout_s: float = 5.0
    ) -> None:
        """`key` is the path of the reach's pinned key. A source is `host:port`, or a URL."""
        if not re.fullmatch(r"r[0-9]{2,}", name):
            raise ValueError(f"a reach is named like 'r07', not {name!r}")
        addresses = [sources] if isinstance(sources, str) else list(sources)
        if not addresses:
            raise ValueError("`sources` is empty")
        self.name = name
        self._key = load_key(key)
        self._sources = [Source(it, name, timeout_s) for it in addresses]
        self._streams = [Source(it, name, STREAM_TIMEOUT_S) for it in addresses]

    def verify(self, outcome: Outcome) -> Reading:
        """Raises `Forgery` unless this reach signed it."""
        return verify(self.name, self._key, outcome)

    def latest(self) -> Reading:
        """The newest reading that any source has. It may be old."""
        readings = self._ask_all(lambda source: self.verify(source.json("latest")))
        return max(readings, key=lambda reading: reading.epoch)

    def stream(self, after: int | None = None) -> Iterator[Reading]:
        """Each reading after that epoch, or from now on: once, in order and for ever."""
        for newest in Live(self._streams, self.verify):
            after = newest.epoch - 1 if after is None else after
            try:
                while after < newest.epoch - 1:
                    last = min(after + PAGE_EPOCHS, newest.epoch - 1)
                    yield from self._between(after + 1, last)
                    after = last
            except Unavailable as error:
                log.warning("cannot yet fill the gap after epoch %d: %s", after, error)
                continue
            if after < newest.epoch:
                after = newest.epoch
                yield newest

    def history(self, start: date | str, end: date | str, step: int | None = None) -> pd.DataFrame:
        """The readings of that span, or the first of each `step` seconds, indexed by time."""
        first, last = _utc(start), _utc(end)
        if first > last:
            raise ValueError(f"`start`, {first}, is after `end`, {last}")
        if step is not None and (not isinstance(step, int) or step < 1):
            raise ValueError(f"`step` must be a whole number of seconds, not {step!r}")
        query = {"from": first.isoformat(), "to": last.isoformat()}
        query |= {"step": str(step)} if step else {}
        held: dict[int, Reading] = {}

        def gather(source: Source) -> None:
            for row in source.history(query):
                if row["status"] == "signed" and int(row["epoch"]) not in held:
                    held[int(row["epoch"])] = self.verify(row)

        self._ask_all(gather)
        frame = pd.DataFrame(sorted(held.values()), columns=Reading._fields)
        frame = frame.astype({"epoch": "int64", "time_ms": "int64", "level_mm": "int64"})
        frame.index = pd.DatetimeIndex(pd.to_datetime(frame.time_ms, unit="ms", utc=True))
        frame = frame.rename_axis("time").loc[first:last]
        # Sources that lack different epochs differ on a step's first.
        return frame[~(frame.time_ms // (step * 1000)).duplicated()] if step else frame

    def _between(self, first: int, last: int) -> list[Reading]:
        """Asks one source after another until none is missing, since `missed` is unsigned here."""
        held: dict[int, Reading] = {}
        faults = {}
        for source in self._sources:
            try:
                outcomes = source.json(f"epochs?from={first}&to={last}")
                signed = [self.verify(it) for it in outcomes if it["status"] == "signed"]
                held |= {it.epoch: it for it in signed if first <= it.epoch <= last}
            except FAULTS as fault:
                faults[source] = fault
            if len(held) == last - first + 1:
                break
        self._sources = sorted(self._sources, key=lambda it: it in faults)
        self._report(faults)
        return sorted(held.values())

    def _ask_all(self, ask: Callable[[Source], T]) -> list[T]:
        answers, faults = [], {}
        with ThreadPoolExecutor(len(self._sources)) as pool:
            for source, asked in [(it, pool.submit(ask, it)) for it in self._sources]:
                try:
                    answers.append(asked.result())
                except FAULTS as fault:
                    faults[source] = fault
        self._report(faults)
        return answers

    def _report(self, faults: Mapping[Source, Exception]) -> None:
        text = "; ".join(f"{source.address}: {fault}" for source, fault in faults.items())
        if len(faults) == len(self._sources):
            raise Unavailable(text)
        if faults:
            log.warning("%s", text)


def _utc(time: date | str) -> pd.Timestamp:
    stamp = pd.Timestamp(time) if isinstance(time, date | str) else pd.NaT
    if stamp is pd.NaT:
        raise ValueError(f"{time!r} is not a date or a time, like '2027-01-08T06:00Z'")
    return stamp.tz_convert("UTC") if stamp.tzinfo else stamp.tz_localize("UTC")
