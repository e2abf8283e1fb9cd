"""The newest reading that any source has."""

import contextlib
import logging
import threading
from collections.abc import Callable, Iterator

from .reading import Outcome, Reading, Status
from .source import Source

RECONNECT_S = 1.0

log = logging.getLogger(__package__)


class Live:
    """Keeps one reading only, so that a slow reader holds neither memory nor a server."""

    def __init__(
        self, sources: list[Source], verify: Callable[[Outcome], Reading], known: int | None
    ) -> None:
        """Without a `known` epoch to go on from, it waits for a reading that is streamed."""
        self._has_begun = known is not None
        self._sources = sources
        self._verify = verify
        self._newest: Reading | None = None
        self._news = threading.Condition()
        self._closed = threading.Event()

    def __iter__(self) -> Iterator[Reading]:
        for source in self._sources:
            threading.Thread(target=self._follow, args=[source], daemon=True).start()
        given = None
        try:
            while True:
                with self._news:
                    while self._newest is None or self._newest is given:
                        self._news.wait()
                    given = self._newest
                yield given
        finally:
            self._closed.set()

    def _follow(self, source: Source) -> None:
        is_lost = False
        while not self._closed.is_set():
            try:
                self._offer_latest(source)
                for outcome in source.events():
                    if self._closed.is_set():
                        return
                    if Status(outcome["status"]) is Status.SIGNED:
                        self._offer(self._verify(outcome))
                    else:
                        self._offer_latest(source)
                    is_lost = False
            except Exception as fault:
                if not is_lost:
                    log.warning("%s: %s", source.address, fault)
                is_lost = True
            self._closed.wait(RECONNECT_S)

    def _offer_latest(self, source: Source) -> None:
        """The last reading before a silence may have been signed while no stream was open."""
        # A source that is catching up refuses this, and still streams.
        with contextlib.suppress(OSError):
            if self._has_begun:
                self._offer(self._verify(source.latest(source.deadline())))

    def _offer(self, reading: Reading) -> None:
        with self._news:
            self._has_begun = True
            if self._newest is None or reading.epoch > self._newest.epoch:
                self._newest = reading
                self._news.notify()
