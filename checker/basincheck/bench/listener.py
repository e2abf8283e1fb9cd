"""The client whose wait is measured.

It has a process to itself and does nothing but note when bytes arrive, so nothing else that the
benchmark does can hold it up. It subscribes before there are keys, to hear the very first epochs.
"""

import contextlib
import multiprocessing
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

from ..client.recorder import Recorder
from ..cluster import Process
from ..history import HistoryWriter


@contextlib.contextmanager
def listening(relay: Process, history: Path) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    ours, theirs = context.Pipe()
    child = context.Process(target=_listen, args=(relay, history, theirs), daemon=True)
    child.start()
    theirs.close()
    try:
        ours.recv()
        yield
    finally:
        ours.close()
        child.join()


def _listen(relay: Process, path: Path, parent: Connection) -> None:
    with HistoryWriter(path) as history, Recorder(history) as recorder:
        recorder.follow(relay)
        parent.send("listening")
        with contextlib.suppress(EOFError, KeyboardInterrupt):
            parent.recv()
