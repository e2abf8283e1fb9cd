"""Faults of every kind, drawn from the seed, overlapping, and often more than may be out."""

import contextlib
import time
from collections.abc import Iterator

from ..rig import disks
from .stage import Stage
from .storage import copy_disks

MOST_AT_ONCE = 3


class Storm:
    def __init__(self, stage: Stage):
        self._stage = stage
        self._draw = stage.draw
        self._peers = stage.honest() + stage.witnesses()
        # Nothing can outlast the loss of too many shares at once, so only these disks are harmed.
        spare = stage.quorum.max_faulty - len(stage.liars())
        fragile = self._draw.sample(stage.honest(), spare) + stage.witnesses()[:1] + stage.relays()
        self._older_copies = copy_disks(stage, fragile)

    def gust(self, signing_ms: float) -> None:
        """Up to three faults begin one after another, on different victims, and end likewise."""
        stage, draw = self._stage, self._draw
        unharmed = self._peers + stage.relays()
        draw.shuffle(unharmed)
        kinds = [stage.faults.killed, stage.faults.paused, self._cut, self._damaged]
        with contextlib.ExitStack() as faults:
            for kind in draw.sample(kinds, draw.randint(1, MOST_AT_ONCE)):
                count = draw.randint(1, draw.choice((2, stage.quorum.signers)))
                victims, unharmed = unharmed[:count], unharmed[count:]
                stage.until(draw.uniform(0, draw.choice((signing_ms, stage.reach.period_ms))))
                faults.enter_context(kind(victims))
                faults.callback(time.sleep, draw.uniform(0, stage.reach.period_ms / 1000))
        stage.hold(draw.randint(0, 4))

    @contextlib.contextmanager
    def _cut(self, victims: list[str]) -> Iterator[None]:
        near = [name for name in victims if name in self._peers]
        far = [name for name in self._peers if name not in victims]
        if not near or not far:
            yield
            return
        direction = self._draw.choice(("both", "both", "hearing", "sending"))
        with self._stage.faults.cut(near, far, direction, must_bite=False):
            yield

    @contextlib.contextmanager
    def _damaged(self, victims: list[str]) -> Iterator[None]:
        faults = self._stage.faults
        with faults.killed(victims):
            for name in victims:
                if name in self._older_copies:
                    harms = [(disks.empty,), (disks.roll_back, self._older_copies[name])]
                    if disks.written_files(faults.data_dir(name)):
                        harms += [(disks.tear, self._draw), (disks.corrupt, self._draw)]
                    faults.damage(name, *self._draw.choice(harms))
            yield


def storm(stage: Stage, gusts: int) -> None:
    signing_ms = stage.time_signing_ms()
    weather = Storm(stage)
    for _ in range(gusts):
        weather.gust(signing_ms)
    stage.outwait_repairs()
