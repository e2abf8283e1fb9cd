"""Power cuts that drop every write which was not synced, on real ext4 file systems.

Each node's directory is a file system on a loop device. The image behind that device holds only
what the kernel has written out, so a copy of the image is what a power cut would leave.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from basincheck.rig.basin import kill_and_wait

from .basin import SmallBasin
from .system import lack

CARD_SIZE = "24M"


def _run(*argv: object) -> None:
    subprocess.run([str(word) for word in argv], check=True, capture_output=True)


class Card:
    """Moves a directory onto a file system of its own, until `remove`."""

    def __init__(self, directory: Path, scratch: Path, size: str = CARD_SIZE):
        self.directory = directory
        self._image = scratch / f"{directory.name}.image"
        self._copy = scratch / f"{directory.name}.cut"
        options = ["-b4096", "-Elazy_itable_init=0", "-d", directory]
        _run("/sbin/mkfs.ext4", *options, self._image, size)
        try:
            _run("mount", "-oloop", self._image, directory)
        except subprocess.CalledProcessError as error:
            lack(f"the right to mount a loop device: {error.stderr!r}")

    def note_what_is_durable(self) -> None:
        """A copy that the kernel's own writing has disturbed is made again.

        Each copy is a new file. Another test's mount namespace may still hold the last one, and
        mounting that file again would show what the kernel has cached of it.
        """
        device = self.directory.stat().st_dev
        counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        before = None
        while before != (before := counters.read_text()):
            _run("cp", "--sparse=always", "--remove-destination", self._image, self._copy)

    @contextlib.contextmanager
    def as_noted(self) -> Iterator[Path]:
        place = self._copy.with_suffix(".mounted")
        place.mkdir(exist_ok=True)
        _run("mount", "-oloop", self._copy, place)
        try:
            yield place
        finally:
            _run("umount", place)

    def go_back_to_what_was_noted(self) -> None:
        self.remove()
        shutil.move(self._copy, self._image)
        _run("mount", "-oloop", self._image, self.directory)

    def remove(self) -> None:
        _run("umount", "--lazy", self.directory)
        self._image.unlink()


class Power:
    def __init__(self, basin: SmallBasin, cards: dict[str, Card]):
        self.basin, self.cards = basin, cards
        self.stopped_at = 0.0
        """When nodes were last paused or cut, by `time.monotonic`."""

    def note_what_a_cut_would_leave(self, names: list[str]) -> None:
        """The nodes are paused for a moment, and lose nothing."""
        pids = self._pause(names)
        for name in names:
            self.cards[name].note_what_is_durable()
        for pid in pids:
            os.kill(pid, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, names: list[str]) -> Iterator[None]:
        """The nodes are down meanwhile, and then start on what their disks have kept."""
        kill_and_wait(self._pause(names))
        for name in names:
            self.cards[name].note_what_is_durable()
        yield
        for name in names:
            self.cards[name].go_back_to_what_was_noted()
        for name in names:
            self.basin.start(name)

    def _pause(self, names: list[str]) -> list[int]:
        pids = self.basin.pids(names)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        self.stopped_at = time.monotonic()
        return pids


@contextlib.contextmanager
def powered(basin: SmallBasin, scratch: Path, size: str = CARD_SIZE) -> Iterator[Power]:
    """Puts every node of a basin that is not up yet on a card."""
    with contextlib.ExitStack() as stack:
        cards = {}
        for directory in sorted((basin.directory / "nodes").iterdir()):
            cards[directory.name] = Card(directory, scratch, size)
            stack.callback(cards[directory.name].remove)
        yield Power(basin, cards)
