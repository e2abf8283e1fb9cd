"""Putting one question to all sources at once, so that none can hold up or crash the caller."""

import logging
import queue
import threading
import time
from collections.abc import Callable
from typing import TypeVar

from .source import Deadline, Source

RECHECK_S = 0.25

T = TypeVar("T")
log = logging.getLogger(__package__)


class Unavailable(OSError):
    """No source gave a genuine answer. The message has each one's fault."""


class Sources:
    def __init__(self, sources: list[Source], timeout_s: float) -> None:
        self._sources = sources
        self._timeout_s = timeout_s
        # A source is not asked again while it holds a thread that was given up.
        self._given_up: dict[Source, threading.Thread] = {}

    def __len__(self) -> int:
        return len(self._sources)

    def ask(
        self, ask: Callable[[Source, Deadline], T], is_enough: Callable[[], bool] = lambda: False
    ) -> list[T]:
        """The answers that come in time. Any exception is the fault of its source."""
        results: queue.SimpleQueue[tuple[Source, T | Exception]] = queue.SimpleQueue()

        def work(source: Source, deadline: Deadline) -> None:
            try:
                results.put((source, ask(source, deadline)))
            except Exception as fault:
                results.put((source, fault))

        answers: list[T] = []
        waiting = {}
        faults: dict[Source, object] = {}
        for source in self._sources:
            if source in self._given_up and self._given_up[source].is_alive():
                faults[source] = "it has not finished an earlier answer"
                continue
            deadline = Deadline(self._timeout_s)
            thread = threading.Thread(target=work, args=[source, deadline], daemon=True)
            waiting[source] = deadline, thread
            thread.start()
        while waiting and not (answers and is_enough()):
            source, (deadline, thread) = min(waiting.items(), key=lambda it: it[1][0].at_s)
            # A deadline comes nearer again once a name has been looked up.
            left_s = min(deadline.at_s - time.monotonic(), RECHECK_S)
            try:
                source, result = results.get(timeout=max(0, left_s))
            except queue.Empty:
                if not deadline.has_passed():
                    continue
                self._given_up[source], result = thread, TimeoutError("it timed out")
            waiting.pop(source, None)
            if isinstance(result, Exception):
                faults[source] = result
            else:
                answers.append(result)
        text = "; ".join(f"{it.address}: {faults[it]}" for it in self._sources if it in faults)
        if not answers:
            raise Unavailable(text)
        if faults:
            log.warning("%s", text)
        return answers
