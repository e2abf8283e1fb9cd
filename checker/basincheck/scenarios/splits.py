"""Watches which reports the honest witnesses hold while a partition lasts."""

import time
from collections import defaultdict

from ..client.http import get
from ..cluster import WitnessQuorum
from ..history import now_ms
from ..reading import parse_json
from .outnumbered import HEARD_EPOCHS, Sample, View, count_in_time, last_call_ms
from .stage import Stage

SAMPLE_S = 0.05

Levels = dict[str, int]
"""By station."""


def note_views(stage: Stage, sides: list[list[str]], until_ms: float) -> range:
    """Waits out a cut between these sides, and notes the views of the epochs that begin in it."""
    reach, plan, liars = stage.reach, stage.basin.plan, stage.liars()
    epochs = range(reach.epoch_at(now_ms()) + 1, reach.epoch_at(until_ms) + 1)
    witnesses = [name for name in stage.witnesses() if name not in stage.faults.down]
    samples = _sample(stage, witnesses, until_ms)
    wait_ms = last_call_ms(reach.period_ms, plan.delta_ms, stage.quorum)
    honest_votes = WitnessQuorum(plan.witnesses).settling - len(stage.lying_witnesses())
    stage.views |= {epoch: [] for epoch in epochs}
    # A witness that has left may still run, but holds nothing.
    seated = {name: held for name in witnesses if (held := _ask(stage, name, epochs))}
    for witness, held in seated.items():
        side = set(seated).intersection(*(it for it in sides if witness in it))
        for epoch, levels_mm in held.items():
            view = View(
                honest_mm=[mm for station, mm in levels_mm.items() if station not in liars],
                lies_mm=[mm for station, mm in levels_mm.items() if station in liars],
                counted=count_in_time(samples[witness], epoch, plan.delta_ms, wait_ms),
                can_vote=len(side) >= honest_votes,
            )
            counts = f"{len(view.lies_mm)} lies and {len(view.honest_mm)} honest reports"
            print(f"{witness} held {counts} of {epoch}, of which {view.counted} count")
            stage.views[epoch].append(view)
    return epochs


def _sample(stage: Stage, witnesses: list[str], until_ms: float) -> dict[str, list[Sample]]:
    """Witnesses copy older reports from each other, so it goes on only with the running epoch."""
    reach, liars, samples = stage.reach, stage.liars(), defaultdict(list)
    back = HEARD_EPOCHS - 1
    while now_ms() < until_ms:
        now = reach.epoch_at(now_ms())
        for witness in witnesses:
            for epoch, levels_mm in _ask(stage, witness, range(now - back, now + 1)).items():
                honest = frozenset(levels_mm).difference(liars)
                samples[witness].append(Sample(epoch, now_ms() - reach.tick_ms(epoch), honest))
        back = 0
        time.sleep(SAMPLE_S)
    return samples


def _ask(stage: Stage, witness: str, epochs: range) -> dict[int, Levels]:
    path = f"/v1/reaches/{stage.reach.reach}/reports?from={epochs[0]}&to={epochs[-1]}&raw=1"
    answer = get(stage.process(witness), path)
    return {
        held["epoch"]: {it["station"]: it["level_mm"] for it in held["reports"]}
        for held in (parse_json(answer.body, list) if answer.status == 200 else [])
    }
