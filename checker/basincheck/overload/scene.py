"""Which reaches lie and which are in flood, and laying that basin out."""

import argparse
import itertools
import json
import random
import subprocess
from dataclasses import replace
from pathlib import Path

from ..cluster import Quorum
from ..history import now_ms
from ..rig.basin import Plan
from ..rig.rivers import Gauges, River

LIAR_ERROR_MM = 1000
CALM_FALL_MM_PER_MIN = 1


class Scene:
    """It follows from the options alone, so every machine of a run has the same."""

    def __init__(self, options: argparse.Namespace) -> None:
        self._options, self._draw = options, random.Random(options.seed)
        plan = Plan(options.reaches, options.stations, options.witnesses, 1, options.period_ms)
        reaches, most = plan.reach_names(), Quorum(plan.stations).max_faulty
        self.flooded = set(self._draw.sample(reaches, options.flooded_reaches))
        strategies = [options.strategy] * options.lying_reaches
        strategies += [options.noisy_strategy] * options.noisy_reaches
        self.lying = dict(zip(self._draw.sample(reaches, len(strategies)), strategies, strict=True))
        liars = {
            name: strategy
            for reach, strategy in self.lying.items()
            for name in self._draw.sample(plan.station_names(reach), most)
        }
        self.plan = replace(plan, liars=liars)

    def kind(self, reach: str, dead: frozenset[str]) -> str:
        kind = ("in flood, " if reach in self.flooded else "") + self.lying.get(reach, "honest")
        return kind if self.is_owed(reach, dead) else f"{kind}, with too few honest stations"

    def is_owed(self, reach: str, dead: frozenset[str]) -> bool:
        """Whether its dead stations and its liars are together within the fault limit."""
        faulty = sum(it in dead or it in self.plan.liars for it in self.plan.station_names(reach))
        return faulty <= Quorum(self.plan.stations).max_faulty

    def lay_out(self, basin: Path) -> None:
        """A basin that is there already keeps its keys and history, and its rivers begin anew."""
        options, plan = self._options, self.plan
        if (basin / "basin.json").exists():
            start_ms = json.loads((basin / "basin.json").read_text())["trace_start_ms"]
            self._write_traces(basin / "traces", int(now_ms() - start_ms) // 1000)
        else:
            (basin / "traces").mkdir(parents=True)
            self._write_traces(basin / "traces", 0)
            sizes = [it for it in plan.init_options() if not it.startswith("--group-size")]
            init = [options.bin / "basin", "init", basin, f"--traces={basin / 'traces'}", *sizes]
            init.append(f"--group-size={options.group_size}")
            if options.station_hosts:
                # `basin init` deals out the stations, then the witnesses, then the relays.
                in_turn = itertools.cycle(options.station_hosts)
                hosts = itertools.islice(in_turn, plan.reaches * plan.stations)
                listed = basin.with_name("hosts")
                listed.write_text("\n".join([*hosts, *options.witness_hosts, *options.relay_hosts]))
                init.append(f"--hosts={listed}")
            subprocess.run(init, check=True, stdout=subprocess.DEVNULL)
        (basin / "strategies.json").write_text(json.dumps(plan.liars))

    def _write_traces(self, traces: Path, from_s: int) -> None:
        errors_mm = dict.fromkeys(self.plan.liars, LIAR_ERROR_MM)
        gauges = Gauges(self._options.minutes * 60, errors_mm=errors_mm, from_s=from_s)
        for reach in self.plan.reach_names():
            gauges.write(traces, self.plan.station_names(reach), self._river(reach), self._draw)

    def _river(self, reach: str) -> River:
        first_mm, rise = self._draw.uniform(2000, 6000), self._options.rise_mm_per_min
        mm_per_min = rise if reach in self.flooded else -CALM_FALL_MM_PER_MIN
        return lambda seconds: first_mm + mm_per_min * seconds / 60
