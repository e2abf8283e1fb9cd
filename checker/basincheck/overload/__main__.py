"""One run of `scripts/bench-overload`. Its spans follow each other by the clock alone."""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import replace
from pathlib import Path

from ..bench.listener import listening
from ..client.http import get
from ..client.survey import sweep
from ..cluster import RELAY, STATION, WITNESS, Process
from ..history import Fault, HistoryWriter, now_ms, read_history, sleep_until
from ..judge import Rule, judge
from ..reading import Reach, parse_json
from ..rig import sandbox
from ..rig.basin import Basin, RigError, exit_on_signals, kill_and_wait
from ..rig.usage import memory_bytes
from . import report
from .arrivals import Arrivals
from .machine import Machine
from .options import parse_options
from .report import Span
from .scene import Scene

KEY_WAIT_S = 300
"""For one more key."""
DEAD_WITNESS = "w1"
SPIKE_EPOCHS = 3


class Run:
    def __init__(self, options: argparse.Namespace, basin: Basin, history: HistoryWriter) -> None:
        self._options, self._basin, self._history = options, basin, history
        self.machine = Machine(basin, options)
        self.spans: list[Span] = []
        self.reaches: dict[str, dict[str, Reach]] = {}
        """By the relay that serves them."""
        self.began_ms = self._at_ms = now_ms()
        self._dead = frozenset[str]()

    def start(self) -> None:
        self.began_ms = now_ms()
        self.machine.start()
        self._history.append(
            Fault("up", list(self._basin.cluster.processes), self.began_ms, now_ms())
        )

    def await_keys(self) -> None:
        known, news_s = 0, time.monotonic()
        while known < self._options.reaches:
            time.sleep(1)
            self.machine.check_stations()
            for relay in self._basin.cluster.with_role(RELAY):
                if (answer := get(relay, "/v1/reaches")).status == 200:
                    listed = map(Reach.parse, parse_json(answer.body, list))
                    self.reaches[relay.name] = {it.reach: it for it in listed}
            before, known = known, sum(map(len, self.reaches.values()))
            if known > before:
                news_s = time.monotonic()
            elif time.monotonic() > news_s + KEY_WAIT_S:
                raise RigError(f"only {known} reaches have a key")
        used_ms = self.machine.used(False).cpu_ms
        each = (f"{name} {ms / self._options.group_size:.0f}" for name, ms in used_ms.items())
        took_s = (now_ms() - self.began_ms) / 1000
        print(f"all keys after {took_s:.0f} s; CPU ms a reach: {', '.join(each)}", flush=True)
        everyone = (reach for group in self.reaches.values() for reach in group.values())
        last_ms = max(it.tick_ms(it.first_epoch) for it in everyone)
        # Several machines need one moment that all of them know.
        self._at_ms = last_ms if self._options.host else max(last_ms, now_ms())

    def perform(self) -> None:
        options, machine = self._options, self.machine
        self._wait(options.warm_up)
        calm = self._watch("calm", options.calm_epochs).used
        if options.power_cut:
            self._dead = frozenset(machine.kill_some_stations())
            self._log("kill", sorted(self._dead))
            self._kill_a_witness()
            with machine.short(calm, options.busy):
                self._watch("just after the power cut", SPIKE_EPOCHS, options.busy)
                self._watch("after that", options.epochs, options.busy)
        if options.dead_witness:
            self._kill_a_witness()
            calm = self._watch(f"{DEAD_WITNESS} dead", options.calm_epochs).used
        for times in options.times:
            with machine.short(calm, times):
                self._watch(f"{times:g} times the capacity", options.epochs, times)
            with machine.short(calm, options.busy):
                self._watch("after that", options.recovery_epochs, options.busy)
        if options.away_s:
            stations = [it.name for it in self._basin.cluster.with_role(STATION)]
            with machine.short(calm, options.busy):
                self._log("pause", stations)
                machine.signal_stations(signal.SIGSTOP)
                self._wait(options.away_s * 1000 / options.period_ms)
                machine.signal_stations(signal.SIGCONT)
                self._log("resume", stations)
                self._watch("the stations' return", options.recovery_epochs, options.busy)
        self._wait(1.5)

    def _kill_a_witness(self) -> None:
        self._log("kill", [DEAD_WITNESS])
        running = self.machine.running(WITNESS)
        kill_and_wait([pid for it, pid in running.items() if it == DEAD_WITNESS])

    def _log(self, action: str, names: list[str]) -> None:
        """Another machine may do its part a little earlier or later."""
        self._history.append(Fault(action, names, self._at_ms - 100, now_ms() + 1000))

    def _wait(self, epochs: float) -> None:
        self._at_ms += epochs * self._options.period_ms
        sleep_until(self._at_ms)

    def _watch(self, title: str, epochs: int, times: float | None = None) -> Span:
        began_ms, before, asking = self._at_ms, self.machine.used(not times), None
        self._wait(epochs - 1)
        if self._options.ask:
            names = {"BASIN": str(self._basin.directory), "SPAN": title}
            asking = subprocess.Popen(self._options.ask, shell=True, env=os.environ | names)
        self._wait(1)
        used = before, self.machine.used(not times)
        span = Span(title, began_ms, epochs, used, times, self._dead)
        self.spans.append(span)
        costs = report.costs(span, self._options.group_size, self._options.period_ms)
        print(f"{title}, with what each epoch of a reach cost:\n{costs}", flush=True)
        if asking and asking.poll() is None:
            print("  the command has not ended yet")
        return span

    def describe_servers(self) -> None:
        for name, pid in (self.machine.running(WITNESS) | self.machine.running(RELAY)).items():
            threads, files = (len(os.listdir(f"/proc/{pid}/{it}")) for it in ("task", "fd"))
            now_mib, peak_mib = (memory_bytes(pid, it) >> 20 for it in ("VmRSS", "VmHWM"))
            print(f"{name} has {threads} threads, {files} files, {now_mib} MiB (peak {peak_mib})")

    def collect(self, relay: Process) -> None:
        """The relay's own record of every epoch, which the judge holds against its stream."""
        reaches = self.reaches[relay.name]
        for reach in reaches.values():
            self._history.append(reach)
        for answer in sweep([relay], reaches, self.began_ms, now_ms()):
            self._history.append(answer)


def conclude(
    run: Run, scene: Scene, basin: Basin, history: Path, options: argparse.Namespace
) -> int:
    """Returns the number of wrong answers."""
    records = list(read_history(history, *([options.faults] if options.faults else [])))
    reaches = {it.reach: it for it in records if isinstance(it, Reach)}
    arrivals = Arrivals(records, reaches)
    for span in run.spans:
        print(report.timeliness(span, arrivals, list(reaches.values()), scene))
    if options.json:
        spans = {
            f"{number} {span.title}": {
                name: {"kind": scene.kind(name, span.dead)} | report.figures(span, arrivals, reach)
                for name, reach in reaches.items()
            }
            for number, span in enumerate(run.spans, start=1)
        }
        options.json.write_text(json.dumps(spans, indent=1) + "\n")
    here = {
        n: it for n, it in basin.cluster.processes.items() if not it.reach or it.reach in reaches
    }
    verdict = judge(records, replace(basin.cluster, processes=here), basin.plan.tolerance_mm)
    wrong = [it for it in verdict.breaches if not it.rule.is_about_time]
    for breach in wrong[:10]:
        print(f"WRONG: {breach.rule.value}: {breach.detail}")
    late = [it for it in verdict.breaches if it.rule is Rule.ON_TIME]
    for breach in late[:3]:
        print(f"late: {breach.detail}")
    print(f"{len(late)} of {verdict.checked[Rule.ON_TIME]} epochs that were owed were not on time")
    print(f"{sum(verdict.checked.values())} checks, {len(wrong)} wrong answers")
    return len(wrong)


def benchmark(options: argparse.Namespace, directory: Path) -> int:
    scene, path = Scene(options), directory / "history.jsonl"
    if not options.host:
        scene.lay_out(directory / "basin")
    if options.lay_out:
        return 0
    path.unlink(missing_ok=True)
    with (
        HistoryWriter(path) as history,
        Basin(directory / "basin", scene.plan, options.bin) as basin,
    ):
        run = Run(options, basin, history)
        relays = run.machine.own(RELAY)
        run.start()
        with contextlib.ExitStack() as listeners:
            for relay in relays:
                listeners.enter_context(listening(relay, path))
            run.await_keys()
            run.perform()
        run.describe_servers()
        for relay in relays:
            run.collect(relay)
        if options.host:
            # The relays' machines are still asking, and need the others for that.
            time.sleep(2 * options.period_ms / 1000)
    return int(bool(relays and conclude(run, scene, basin, path, options)))


def main() -> int:
    options = parse_options()
    if options.short_of == "link":
        sandbox.enter("basincheck.overload")
    exit_on_signals()
    try:
        with tempfile.TemporaryDirectory(prefix="overload-") as directory:
            return benchmark(options, (options.keep or Path(directory)).resolve())
    except (OSError, ValueError, RigError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2


if __name__ == "__main__":
    sys.exit(main())
