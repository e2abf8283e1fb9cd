"""Performs one scenario in this process: `python -m ...perform NAME DIRECTORY SEED BINARIES`."""

import contextlib
import random
import sys
import traceback
from collections.abc import Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from ..client.recorder import Recorder
from ..client.survey import await_keys
from ..history import HistoryWriter, now_ms, read_history
from ..judge import Rule, Verdict, judge, ledger
from ..judge.outages import Limits
from ..reading import UNKNOWN, Malformed
from ..rig import sandbox
from ..rig.basin import Basin, RigError, exit_on_signals
from ..rig.carrier import Carrier
from ..rig.faults import Faults
from ..rig.links import Links
from ..rig.rivers import Gauges, synthetic_river
from . import outnumbered
from .catalogue import SCENARIOS, Scenario
from .stage import CLOSING_EPOCHS, Failed, Stage

TRACE_SECONDS = 3600
LIAR_ERROR_MM = 1000
NEAR_LIAR_ERROR_MM = 450
"""Within the tolerance, so that only the count of honest reports keeps a level in range."""
SPARES = 2
ALWAYS_TESTED = Rule.UNIQUE, Rule.IN_ORDER, Rule.ONE_KEY
TESTED_IF_HEALED = Rule.SAVED, Rule.ON_TIME


def perform(scenario: Scenario, directory: Path, seed: int, binaries: Path) -> list[str]:
    """Returns what went wrong. The history is judged even if the script did not reach its end."""
    draw = random.Random(f"{scenario.name} {seed}")
    plan = scenario.plan
    traces = _write_traces(directory / "traces", scenario, draw)
    with (
        sandbox.port_block() as base_port,
        Links(scenario.link) if scenario.link else contextlib.nullcontext() as links,
        Carrier() if scenario.is_behind_nat else contextlib.nullcontext() as network,
        HistoryWriter(directory / "history.jsonl") as history,
        Basin(directory / "basin", replace(plan, base_port=base_port), binaries, network) as basin,
        Recorder(history, seed) as recorder,
    ):
        launch = basin.launch(traces, history)
        faults = Faults(basin, history, links)
        if scenario.absent:
            absent = plan.station_names("r01")[: scenario.absent]
            faults.kill(absent + plan.witness_names()[:1])
            basin.command("found", "--reach=r01", f"--without={','.join(absent)}")
        reaches = await_keys(basin.cluster, launch.began_ms + Limits(plan.period_ms).start_ms)
        for reach in reaches.values():
            history.append(reach)
        stage = Stage(basin, faults, history, recorder, reaches, draw)
        problems = _act(scenario, stage)
        end = stage.reach.epoch_at(now_ms()) - CLOSING_EPOCHS
        if scenario.ends_healed:
            stage.sweep_the_rest(end)
    verdict = judge(read_history(history.path), basin.cluster, plan.tolerance_mm)
    print(verdict.report())
    if scenario.ends_healed:
        problems += _audit(stage, verdict, end, scenario.is_always_in_range)
    return [
        *problems,
        *stage.lapses,
        *_shortfalls(scenario, stage, verdict),
        *basin.panics(),
    ]


def _write_traces(directory: Path, scenario: Scenario, draw: random.Random) -> Path:
    directory.mkdir()
    plan, need_tables = scenario.plan, scenario.is_calibrated
    errors_mm = dict.fromkeys(plan.liars, NEAR_LIAR_ERROR_MM if need_tables else LIAR_ERROR_MM)
    gauges = Gauges(TRACE_SECONDS, errors_mm=errors_mm, need_tables=need_tables)
    for reach in plan.reach_names():
        names = plan.station_names(reach, spares=plan.stations if reach == "r01" else SPARES)
        gauges.write(directory, names, synthetic_river(draw), draw)
    return directory


def _act(scenario: Scenario, stage: Stage) -> list[str]:
    problems = []
    try:
        stage.add_clients(stage.basin.cluster.servers())
        stage.await_first_epoch()
        scenario.script(stage)
        if scenario.ends_healed:
            stage.finish()
    except (Failed, RigError, Malformed) as error:
        traceback.print_exc(file=sys.stdout)
        problems.append(str(error))
    return problems + [f"{n} stopped unasked" for n in stage.running() if not stage.basin.pid(n)]


def _shortfalls(scenario: Scenario, stage: Stage, verdict: Verdict) -> Iterator[str]:
    yield from (f"broken: {rule.value}" for rule in Rule if rule in verdict.broken_rules())
    tested = (*ALWAYS_TESTED, scenario.range_rule)
    tested += TESTED_IF_HEALED if scenario.ends_healed else ()
    yield from (f"never tested: {rule.value}" for rule in tested if not verdict.checked[rule])
    for expected in stage.expectations:
        statuses = partial(verdict.evidence.statuses, expected.reach)
        if others := [e for e in expected.epochs if statuses(e) - {UNKNOWN} != {expected.status}]:
            yield f"not {expected.status} in {expected.reach.reach}: {others}"
        for epoch in expected.epochs:
            for first in verdict.evidence.signed.get((expected.reach, epoch), [])[:1]:
                if first.received_ms > expected.reach.tick_ms(epoch) + expected.within_ms:
                    yield f"not within {expected.within_ms} ms: {first}"


def _audit(stage: Stage, verdict: Verdict, end: int, is_always_in_range: bool) -> Iterator[str]:
    """Past the limit, many liars can move a level. The first judge bounds that."""
    reach, evidence = stage.reach, verdict.evidence
    signed = sum(epoch < end for of, epoch in evidence.signed if of == reach)
    print(f"{signed} of {end - reach.first_epoch} epochs were signed")
    faults = verdict.conditions.outages.faults
    leavers = {fault.names[0] for fault in faults if fault.action == "swap"}
    asked = {server.name for server in stage.basin.cluster.servers()} - leavers
    servers = [name for name in stage.honest() + stage.relays() if name in asked]
    for kind, epochs in ledger.audit(evidence, reach, servers, end).items():
        if kind == ledger.OUT_OF_RANGE and not is_always_in_range:
            situation = partial(verdict.conditions.situation, reach)
            epochs = [epoch for epoch in epochs if situation(epoch).allowed_error_mm == 0]
        print(f"{kind}: {len(epochs)}")
        if kind == ledger.OUT_OF_RANGE:
            for epoch in (each for each in epochs if each in stage.views):
                found = _audit_split(stage, verdict, epoch)
                yield from (f"{kind}: {epoch}, and {fault}" for fault in found)
            epochs = [epoch for epoch in epochs if epoch not in stage.views]
        if epochs:
            yield f"{kind}: {epochs}"


def _audit_split(stage: Stage, verdict: Verdict, epoch: int) -> Iterator[str]:
    reach = stage.reach
    gauges_mm = verdict.conditions.situation(reach, epoch).possible_reports_mm
    first = min(verdict.evidence.signed[reach, epoch], key=lambda each: each.received_ms)
    error_mm = outnumbered.error_mm(first.outcome.level_mm, gauges_mm)
    after_ms = first.received_ms - reach.tick_ms(epoch)
    print(f"{epoch} was {error_mm} mm out of range, and served after {after_ms} ms")
    yield from outnumbered.faults(stage.views[epoch], gauges_mm, stage.quorum)
    yield from stage.waits.get(epoch, outnumbered.Wait()).faults(error_mm, after_ms)


def main(name: str, directory: str, seed: str, binaries: str) -> int:
    exit_on_signals()
    try:
        problems = perform(SCENARIOS[name], Path(directory), int(seed), Path(binaries))
    except (RigError, TimeoutError) as error:
        problems = [f"the basin did not start: {error}"]
    for problem in problems:
        print(f"FAILED: {problem}")
    return int(bool(problems))


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
