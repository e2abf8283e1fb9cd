"""One run of the benchmark: launch or attach, warm up, measure, and collect every outcome."""

import argparse
import contextlib
import itertools
import os
import random
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field, fields, replace
from functools import partial
from pathlib import Path

from ..client.http import get
from ..client.survey import await_keys, read_metrics, sweep
from ..cluster import RELAY, WITNESS, Cluster
from ..history import Fault, HistoryWriter, now_ms, sleep_until
from ..judge.evidence import due_ms
from ..judge.outages import Limits
from ..reading import Reach
from ..rig.basin import Basin, Plan, RigError, first_coordinator
from ..rig.faults import Faults
from ..rig.links import Radios
from ..rig.rivers import Gauges, recorded_river, synthetic_river
from ..rig.usage import Usage, measure
from .listener import listening

KEY_WAIT_MS = 240_000
MOST_THREADS = 128
SAMPLE_AT = 0.9
"""How far through an epoch usage is read: the work is done, and the next tick is not delayed."""
FLOOD_MM_PER_S = 10
FOUNDING_S = 15
"""About how long after its launch a small basin has its first epoch."""


@dataclass
class Measurement:
    cluster: Cluster
    reaches: dict[str, Reach]
    began_ms: float
    keys_ms: float | None
    measured: dict[str, range] = field(default_factory=dict)
    usage: dict[str, tuple[Usage, Usage]] = field(default_factory=dict)
    """For each honest process that ran throughout, before and after its measured epochs."""
    killed: list[str] = field(default_factory=list)
    swaps_ms: list[float] = field(default_factory=list)
    """How long each `basin swap` took. They begin at the tick of the middle epoch."""
    link_reports: list[dict] = field(default_factory=list)
    """What the link proxy counted, if there was one."""


def _flood_mm(from_s: float, seconds: float) -> float:
    return 3400 + FLOOD_MM_PER_S * max(0, seconds - from_s)


class Bench:
    def __init__(self, options: argparse.Namespace, directory: Path, history: HistoryWriter):
        self._options = options
        self._directory = directory
        self._history = history
        self._draw = random.Random(options.seed)
        self._pid: Callable[[str], int | None] = lambda _: None
        self._faults: Faults | None = None
        self._swap_in: dict[str, str] = {}
        """For each reach, the station that joins it mid-run."""
        self._restarted: set[str] = set()

    def launch(self) -> Measurement:
        options, directory = self._options, self._directory
        os.environ["BASIN_LIAR_HABITS"] = options.habits
        if not options.links:
            return self._launch()
        files = directory / "basin" / "cluster.json", directory / "links.jsonl"
        troubles = {
            "remap_ms": options.remap_ms,
            "burst_loss": options.burst_loss,
            "stalls": options.stalls,
        }
        with Radios(options.links, *files, options.seed, options.nat, **troubles) as radios:
            return replace(self._launch(), link_reports=radios.reports())

    def _launch(self) -> Measurement:
        plan, dead = self._plan()
        if self._options.swap:
            self._swap_in = {name: f"{name}-s{plan.stations + 1:02}" for name in plan.reach_names()}
        traces = self._options.traces or self._write_traces(plan)
        with Basin(self._directory / "basin", plan, self._options.bin) as basin:
            launch = basin.launch(traces, self._history)
            self._pid, self._faults = basin.pid, Faults(basin, self._history)
            with self._listening(basin.cluster):
                reaches = await_keys(basin.cluster, launch.began_ms + KEY_WAIT_MS)
                keys_ms = now_ms() - launch.began_ms
                if dead:
                    self._faults.kill(dead)
                run = self._measure(Measurement(basin.cluster, reaches, launch.began_ms, keys_ms))
            basin.reread_cluster()
            run.cluster = basin.cluster
            if gone := [n for n in run.cluster.processes if self._is_alive(n) and not basin.pid(n)]:
                raise RigError(f"stopped unasked: {', '.join(gone)}")
            return run

    def attach(self) -> Measurement:
        """Nothing is owed for the time before, or by a process that does not answer at all.

        A basin that is only starting is measured from its first epochs, as if it had been launched.
        """
        cluster = Cluster.read(self._options.attach)
        with self._listening(cluster):
            began_ms = now_ms()
            reaches = await_keys(cluster, began_ms + KEY_WAIT_MS)
            is_new = all(it.tick_ms(it.first_epoch) > began_ms for it in reaches.values())
            keys_ms = now_ms() - began_ms if is_new else None
            with ThreadPoolExecutor(MOST_THREADS) as pool:
                answered = pool.map(lambda it: bool(read_metrics(it)), cluster.processes.values())
            silent = [name for name, ok in zip(cluster.processes, answered, strict=True) if not ok]
            recovery_ms = Limits(max(reach.period_ms for reach in reaches.values())).recovery_ms
            everyone, before_ms = list(cluster.processes), began_ms - recovery_ms
            self._history.append(Fault("impair", everyone, 0, 0, note="not yet observed"))
            self._history.append(Fault("restore", everyone, before_ms, before_ms))
            self._history.append(Fault("impair", silent, began_ms, began_ms, note="no answer"))
            return self._measure(Measurement(cluster, reaches, began_ms, keys_ms, killed=silent))

    def _listening(self, cluster: Cluster) -> contextlib.AbstractContextManager:
        relays = [relay for relay in cluster.with_role(RELAY) if not relay.liar]
        if not relays:
            raise RigError("latency is measured at an honest relay, and there is none")
        return listening(relays[0], self._history.path)

    def _plan(self) -> tuple[Plan, list[str]]:
        options = self._options
        chosen = [f.name for f in fields(Plan) if f.name not in ("liars", "phase_ms")]
        sizes = {name: getattr(options, name) for name in chosen}
        plan, liars, dead = Plan(**sizes), {}, []
        for reach in plan.reach_names():
            names = plan.station_names(reach)
            if options.pick == "random":
                self._draw.shuffle(names)
            liars |= dict.fromkeys(names[: options.liars], options.strategy)
            dead += names[options.liars : options.liars + options.dead]
        if options.lying_witness:
            liars[plan.witness_names()[0]] = options.strategy
        return replace(plan, liars=liars), dead

    def _write_traces(self, plan: Plan) -> Path:
        options, traces = self._options, self._directory / "traces"
        traces.mkdir()
        period_s = plan.period_ms / 1000
        gauges = Gauges(
            duration_s=int((options.warm_up + options.epochs) * period_s + KEY_WAIT_MS / 1000),
            errors_mm=dict.fromkeys(plan.liars, options.liar_error_mm),
        )
        for reach in plan.reach_names():
            if options.flood:
                middle_s = (options.warm_up + options.epochs / 2) * period_s
                river = recorded_river(options.flood, options.flood_at, middle_s)
                gauges = replace(gauges, crossing_s=options.wave_seconds)
            elif options.flood_spread_mm:
                honest_share = (plan.stations - options.liars - 1) / plan.stations
                crossing_s = options.flood_spread_mm / FLOOD_MM_PER_S / honest_share
                # The wave passes the liars before it comes to the first honest gauge.
                lead_s = crossing_s * options.liars / plan.stations
                river = partial(_flood_mm, FOUNDING_S + options.warm_up * period_s - lead_s)
                gauges = replace(gauges, crossing_s=crossing_s)
            else:
                river = synthetic_river(self._draw)
            spares = [self._swap_in[reach]] if self._swap_in else []
            gauges.write(traces, plan.station_names(reach) + spares, river, self._draw)
        return traces

    def _measure(self, run: Measurement) -> Measurement:
        for reach in run.reaches.values():
            self._history.append(reach)
            first = max(reach.first_epoch, reach.epoch_at(now_ms()) + 1) + self._options.warm_up
            run.measured[reach.reach] = range(first, first + self._options.epochs)
        samples: dict[str, list[Usage]] = {}
        steps = [
            step for reach in run.reaches.values() for step in self._steps(run, reach, samples)
        ]
        self._follow([*steps, *self._restarts(run)])
        sleep_until(max(due_ms(r, run.measured[r.reach][-1]) for r in run.reaches.values()))
        for name in self._restarted:
            del samples[name]
        run.usage = {name: tuple(pair) for name, pair in samples.items() if len(pair) == 2}
        servers = [server for server in run.cluster.servers() if self._is_alive(server.name)]
        for answer in sweep(servers, run.reaches, run.began_ms, now_ms()):
            self._history.append(answer)
        return run

    def _steps(self, run: Measurement, reach: Reach, samples: dict[str, list[Usage]]):
        """When to do what for one reach. Each is sampled at the same point of its own epoch."""
        processes = run.cluster.stations(reach.reach)
        if reach.reach == min(run.reaches):
            processes += run.cluster.with_role(WITNESS) + run.cluster.with_role(RELAY)

        def sample() -> None:
            for process in processes:
                if not process.liar and self._is_alive(process.name):
                    usage = measure(process, self._pid(process.name))
                    samples.setdefault(process.name, []).append(usage)

        epochs = run.measured[reach.reach]
        for epoch in (epochs.start - 1, epochs[-1]):
            yield reach.tick_ms(epoch) + SAMPLE_AT * reach.period_ms, sample
        middle_ms = reach.tick_ms(epochs[len(epochs) // 2])
        if incoming := self._swap_in.get(reach.reach):
            outgoing = run.cluster.stations(reach.reach)[-1].name
            yield middle_ms, lambda: self._swap(run, outgoing, incoming)
        honest = [it.name for it in run.cluster.stations(reach.reach) if not it.liar]
        for turn, name in enumerate([*filter(self._is_alive, honest)][: self._options.rebooting]):
            for epoch in epochs[turn % 3 : -3 : 3]:
                at_ms = reach.tick_ms(epoch) - reach.period_ms / 5
                yield at_ms, partial(self._restart, name, 2 * reach.period_ms)
        if self._options.kill:
            yield middle_ms - reach.period_ms / 20, lambda: self._kill_one(run, reach)

    def _restarts(self, run: Measurement) -> Iterator[tuple[float, Callable[[], None]]]:
        """The honest witnesses are killed and started in turn, each at a random moment."""
        if not self._options.restart_epochs:
            return
        reach = run.reaches[min(run.reaches)]
        names = [each.name for each in run.cluster.with_role(WITNESS) if not each.liar]
        epochs = run.measured[reach.reach][: -2 : self._options.restart_epochs]
        for epoch, name in zip(epochs, itertools.cycle(names)):
            at_ms = reach.tick_ms(epoch) + self._draw.random() * reach.period_ms
            yield at_ms, partial(self._restart, name)

    def _restart(self, name: str, down_ms: float = 0) -> None:
        if self._is_alive(name):
            with self._faults.killed([name]):
                sleep_until(now_ms() + down_ms)
            self._restarted.add(name)

    @staticmethod
    def _follow(steps: list[tuple[float, Callable[[], None]]]) -> None:
        """Starts each step on time, even if an earlier one is still waiting for a far host."""
        with ThreadPoolExecutor(len(steps)) as pool:
            started = []
            for at_ms, step in sorted(steps, key=lambda pair: pair[0]):
                sleep_until(at_ms)
                started.append(pool.submit(step))
            for future in started:
                future.result()

    def _swap(self, run: Measurement, outgoing: str, incoming: str) -> None:
        """The judge must see the old roster too, or it takes the one who leaves for no member."""
        reach = run.cluster.processes[outgoing].reach
        self._history.append(get(run.cluster.with_role(RELAY)[0], f"/v1/reaches/{reach}/roster"))
        began_ms = now_ms()
        self._faults.swap(outgoing, incoming)
        run.swaps_ms.append(now_ms() - began_ms)

    def _kill_one(self, run: Measurement, reach: Reach) -> None:
        stations = [s for s in run.cluster.stations(reach.reach) if self._is_alive(s.name)]
        honest = [station for station in stations if not station.liar]
        if self._options.kill == "any":
            victim = self._draw.choice(honest).name
        elif reach.reach == min(run.reaches):
            seated = [each.name for each in run.cluster.with_role(WITNESS)]
            epoch = reach.epoch_at(now_ms() + reach.period_ms / 2)
            victim = first_coordinator(seated, self._faults.down, reach.reach, epoch)
        else:
            # The reaches share their witnesses, and can spare only one.
            return
        self._faults.kill([victim])
        run.killed.append(victim)

    def _is_alive(self, name: str) -> bool:
        return self._faults is None or name not in self._faults.down
