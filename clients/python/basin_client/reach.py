"""One reach's readings, gathered from sources of which any but one may be down or lying."""

import contextlib
import logging
import re
import time
from collections.abc import Iterable, Iterator
from datetime import date
from pathlib import Path

import pandas as pd

from .absences import LAST_EPOCH, Absences
from .asking import Sources, Unavailable
from .datums import on_one_datum
from .live import Live
from .lookups import Lookup
from .proofs import Voucher, check_voucher
from .proved_datums import ProvedDatums
from .reading import Outcome, Reading, Status, datum_of, load_key, verify
from .reported import Bracket, Unconfirmed, newest_reported
from .rosters import Rosters
from .source import LEAST_BYTES_PER_S, Deadline, Source

PAGE_EPOCHS = 1000
# Every source is followed at once, so a frozen stream costs nothing while it is waited for.
STREAM_TIMEOUT_S = 60.0
OUTCOME_BYTES = 200
RETRY_S = 1.0
# An undecided epoch may have a reading all the same. A source gets this long to give it.
DISPUTE_S = 20.0
# Rows without a signature, and rows that were not asked for, earn a source this much time at most.
UNSIGNED_ROWS_S = 20.0

log = logging.getLogger(__package__)


class Incomplete(Unavailable):
    """The sources may lack some readings, or the proof of a datum. `frame` has what they give."""

    frame: pd.DataFrame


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
        lookups: dict[str, Lookup] = {}
        asked = [Source(it, name, timeout_s, lookups) for it in addresses]
        self._sources = Sources(asked, timeout_s)
        self._streams = [Source(it, name, STREAM_TIMEOUT_S, lookups) for it in addresses]
        self._rosters = Rosters(self._sources)
        self._datums = ProvedDatums(name, self._key, self._sources, self._rosters)

    def verify(self, outcome: Outcome) -> Reading:
        """Raises `Forgery` unless this reach signed it."""
        return verify(self.name, self._key, outcome)

    def latest(self) -> Reading:
        """The newest reading that any source has. It may be old."""
        return self._datums.name(max(self._latest_of_each(), key=lambda reading: reading.epoch))

    def _latest_of_each(self) -> list[Reading]:
        return self._sources.ask(lambda source, deadline: self._take(source.latest(deadline)))

    def _take(self, outcome: Outcome) -> Reading:
        reading = self.verify(outcome)
        self._datums.note(reading.epoch, reading.datum)
        return reading

    def reported(self) -> Bracket | Unconfirmed | None:
        """Where the river stands now by the stations' own reports, even while nothing is signed."""
        voucher = max(self._vouchers(), key=lambda it: (it.from_epoch, it.has_its_roster))
        return newest_reported(self.name, self._sources, voucher)

    def stream(self, after: int | None = None) -> Iterator[Reading]:
        """Each reading after that epoch, or from now on: once, in order and for ever."""
        for reading in self._in_order(after):
            yield self._once_proved(reading)

    def _once_proved(self, reading: Reading) -> Reading:
        while True:
            try:
                return self._datums.name(reading)
            except Unavailable as error:
                log.warning("the stream waits: %s", error)
                time.sleep(RETRY_S)

    def _in_order(self, after: int | None) -> Iterator[Reading]:
        past, began_s = -1, time.monotonic()
        if after is None:
            with contextlib.suppress(Unavailable):
                past = max(it.epoch for it in self._latest_of_each())
        for newest in Live(self._streams, self._take, after):
            # A liar may replay an old reading. `latest` may be old too, so it is only a floor.
            if newest.epoch <= past:
                continue
            if after is None:
                # An outage may have come first. No clock of this machine dates its readings.
                period_s = newest.time_ms // max(1, newest.epoch) / 1000
                after = max(past, newest.epoch - 1 - round((time.monotonic() - began_s) / period_s))
            if after < newest.epoch:
                yield from self._between(after + 1, newest.epoch)
                after = newest.epoch
                yield newest

    def history(self, start: date | str, end: date | str, step: int | None = None) -> pd.DataFrame:
        """The readings of that span, or the first of each `step` seconds, indexed by time.

        Raises `MixedDatums` if the reach's datum changes in the span.
        """
        first, last = _utc(start), _utc(end)
        if first > last:
            raise ValueError(f"`start`, {first}, is after `end`, {last}")
        if step is not None and (not isinstance(step, int) or step < 1):
            raise ValueError(f"`step` must be a whole number of seconds, not {step!r}")
        query = {"from": first.isoformat(), "to": last.isoformat()}
        query |= {"step": str(step), "unknown": "yes"} if step else {}
        held: dict[int, Reading] = {}

        span_ms = range(round(first.timestamp() * 1000), round(last.timestamp() * 1000) + 1)
        step_ms = step * 1000 if step else 1

        def gather(source: Source, deadline: Deadline) -> dict[int, int]:
            """Returns the time of each epoch that the source does not know."""
            unknown, before, spare_bytes = {}, -1, UNSIGNED_ROWS_S * LEAST_BYTES_PER_S
            last_step = -1
            for row in source.history(query, deadline):
                if (epoch := int(row["epoch"])) <= before:
                    raise ValueError("its rows are out of order")
                before = epoch
                if (status := Status(row["status"])) is Status.SIGNED and epoch not in held:
                    held[epoch] = self.verify(row)
                elif status is Status.UNKNOWN:
                    unknown[epoch] = int(row["time_ms"])
                if status is Status.SIGNED:
                    self._datums.note(epoch, datum_of(row))
                is_asked_for = epoch in held and held[epoch].time_ms in span_ms
                if is_asked_for:
                    its_step = held[epoch].time_ms // step_ms
                    is_asked_for, last_step = its_step > last_step, its_step
                if is_asked_for or (spare_bytes := spare_bytes - OUTCOME_BYTES) > 0:
                    deadline.allow_for(OUTCOME_BYTES)
            return unknown

        unknowns = self._sources.ask(gather)
        readings = sorted(held.copy().values())
        frame = pd.DataFrame(readings, columns=Reading._fields)
        frame = frame.astype({"epoch": "int64", "time_ms": "int64", "level_mm": "int64"})
        frame.index = pd.DatetimeIndex(pd.to_datetime(frame.time_ms, unit="ms", utc=True))
        frame = frame.rename_axis("time").loc[first:last]
        # Sources that lack different epochs differ on a step's first.
        frame = frame[~(frame.time_ms // (step * 1000)).duplicated()] if step else frame
        frame = self._with_datums(frame)
        # The newest outcomes may just be on their way.
        due_ms = (time.time() - DISPUTE_S) * 1000
        due_ms = max(due_ms, readings[-1].time_ms if readings else 0)
        firsts = {it.time_ms // step_ms: it.epoch for it in readings[::-1] if it.time_ms in span_ms}
        absences = self._absences()

        def matters(epoch: int, ms: int) -> bool:
            return ms in span_ms and ms < due_ms and epoch < firsts.get(ms // step_ms, epoch + 1)

        def lacking() -> Iterator[int]:
            """A source marks only a step's first unknown epoch, and may lack the rest too."""
            reached = 0
            for epoch, claimed_ms in sorted({row for it in unknowns for row in it.items()}):
                its_step = (absences.tick_ms(epoch) or claimed_ms) // step_ms
                epoch, end = max(epoch, reached), LAST_EPOCH if step else epoch + 1
                while epoch < min(end, absences.closed_from):
                    ms = absences.tick_ms(epoch) or claimed_ms
                    if epoch in held or ms // step_ms != its_step or not matters(epoch, ms):
                        break
                    yield epoch
                    epoch = reached = max(epoch + 1, absences.first_epoch)

        if (owed := absences.first_unproved(lacking(), False)) is not None:
            error = Incomplete(f"no source can show yet whether epoch {owed} has a reading")
            error.frame = frame
            raise error
        return frame

    def _with_datums(self, frame: pd.DataFrame) -> pd.DataFrame:
        epochs = frame.epoch.tolist()
        try:
            # The span's own reports may have expired, and a later reading's prove as much.
            datums = self._datums.of(epochs, self._note_later_readings) if epochs else []
        except Unavailable as fault:
            error = Incomplete(f"the datums of the span are not proved: {fault}")
            error.frame = frame.drop(columns="datum")
            raise error from fault
        return on_one_datum(frame, datums)

    def _note_later_readings(self) -> None:
        self._sources.ask(lambda source, deadline: self._take(source.newest_held(deadline)))

    def _vouchers(self) -> list[Voucher]:
        return self._sources.ask(
            lambda source, deadline: check_voucher(
                self.name, self._key, source.json("voucher", deadline)
            )
        )

    def _absences(self) -> Absences:
        return Absences(self.name, self._key, self._sources, self._rosters)

    def _between(self, first: int, end: int) -> Iterator[Reading]:
        """Every reading of these epochs, however long the sources take to learn them."""
        dispute, warned_at = Deadline(DISPUTE_S), None
        while first < end:
            epochs = range(first, min(first + PAGE_EPOCHS, end))
            try:
                held, first = self._settled(
                    epochs, end, warned_at == first and dispute.has_passed()
                )
                yield from (held[it] for it in epochs if it < first and it in held)
                if first < epochs.stop:
                    raise Unavailable("its outcome is not known")
            except Unavailable as error:
                if warned_at != first:
                    log.warning("the stream waits for epoch %d: %s", first, error)
                warned_at = first
                time.sleep(RETRY_S)

    def _settled(self, epochs: range, end: int, is_stuck: bool) -> tuple[dict[int, Reading], int]:
        """The readings that the sources have, and the first epoch that is in doubt."""
        held: dict[int, Reading] = {}

        def gather(source: Source, deadline: Deadline) -> tuple[int, set[int]]:
            """Returns the source's word for where the history begins, and for what was missed."""
            leaf = f"epochs?from={epochs[0]}&to={end - 1}"
            outcomes, missed = source.json(leaf, deadline, OUTCOME_BYTES * len(epochs)), set()
            for outcome in outcomes:
                match Status(outcome["status"]):
                    case Status.SIGNED if (reading := self._take(outcome)).epoch in epochs:
                        held[reading.epoch] = reading
                    case Status.MISSED:
                        missed.add(outcome["epoch"])
            return int(outcomes[0]["epoch"]) if outcomes else end, missed

        absences = self._absences()
        # First, since a source may catch up after it has called an epoch unknown.
        given_up = absences.left_by_a_recovery() if is_stuck else range(0)
        words = self._sources.ask(gather, lambda: len(held) == len(epochs))
        lacking, beginning = [it for it in epochs if it not in held], 0
        # One source is honest, so what all of them say needs no proof.
        if have_all_answered := len(words) == len(self._sources):
            beginning = min(first for first, _ in words)
            denied = set.intersection(*(missed for _, missed in words))
            lacking = [
                it for it in lacking if not (it < beginning or it in denied or it in given_up)
            ]
        owed = absences.first_unproved(lacking, not (have_all_answered or is_stuck))
        return held, max(epochs.stop, beginning, absences.first_epoch) if owed is None else owed


def _utc(time: date | str) -> pd.Timestamp:
    stamp = pd.Timestamp(time) if isinstance(time, date | str) else pd.NaT
    if stamp is pd.NaT:
        raise ValueError(f"{time!r} is not a date or a time, like '2027-01-08T06:00Z'")
    return stamp.tz_convert("UTC") if stamp.tzinfo else stamp.tz_localize("UTC")
