"""A partition with all the liars on one side, and the reports that it lets through."""

import time
from contextlib import AbstractContextManager

from ..client.http import get
from ..reading import parse_json
from .outnumbered import HEARD_EPOCHS, View, Wait
from .stage import Failed, Stage

ATTEMPTS = 6
RETRY_S = 0.5
NOT_NOW = None, 429, 503


def cut_off(stage: Stage, far: list[str], near: list[str]) -> AbstractContextManager[None]:
    """A liar that heard the far side could pass its reports on, at a time that nobody sees."""
    return stage.faults.cut(far, near + stage.liars() + stage.lying_witnesses())


def note_waits(stage: Stage, last_heard: int) -> None:
    plan = stage.basin.plan
    for unheard in range(1, HEARD_EPOCHS + 1):
        owed = Wait.owed(unheard, plan.period_ms, plan.delta_ms, stage.quorum)
        stage.waits[last_heard + unheard] = owed


def note_views(stage: Stage, near: list[str], epochs: range) -> None:
    """The cut must still be in place, since witnesses copy older reports from each other."""
    stage.views |= {epoch: [] for epoch in epochs}
    for witness in (name for name in stage.witnesses() if name not in stage.faults.down):
        for epoch, view in read_views(stage, witness, epochs, can_vote=witness in near).items():
            counts = f"{len(view.lies_mm)} lies and {len(view.honest_mm)} honest reports"
            print(f"{witness} held {counts} of {epoch}")
            stage.views[epoch].append(view)


def read_views(stage: Stage, witness: str, epochs: range, can_vote: bool) -> dict[int, View]:
    liars = stage.liars()
    return {
        held["epoch"]: View(
            honest_mm=[it["level_mm"] for it in held["reports"] if it["station"] not in liars],
            lies_mm=[it["level_mm"] for it in held["reports"] if it["station"] in liars],
            can_vote=can_vote,
        )
        for held in _ask(stage, witness, epochs)
    }


def _ask(stage: Stage, witness: str, epochs: range) -> list[dict]:
    path = f"/v1/reaches/{stage.reach.reach}/reports?from={epochs[0]}&to={epochs[-1]}&raw=1"
    for _ in range(ATTEMPTS):
        answer = get(stage.process(witness), path)
        if answer.status not in NOT_NOW:
            break
        time.sleep(RETRY_S)
    if answer.status is None:
        raise Failed(f"{witness} gave no answer in {ATTEMPTS} attempts: {answer}")
    # A witness that has left may still run, but holds nothing.
    return parse_json(answer.body, list) if answer.status == 200 else []
