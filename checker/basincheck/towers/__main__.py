"""Cuts every station's first link at once, silently and then by taking its interface down, and
counts the epochs that are lost. With --away-s the stations have no second link, and it times their
return. Every signature is checked."""

import argparse
import contextlib
import random
import sys
import tempfile
import time
from pathlib import Path

from ..bench.listener import listening
from ..client.survey import await_keys
from ..cluster import RELAY
from ..history import HistoryWriter, now_ms
from ..overload.quota import limited
from ..rig import sandbox
from ..rig.basin import RELEASE_BINARIES, Plan, RigError, exit_on_signals
from ..rig.links import Link, Links
from ..rig.rivers import Gauges, synthetic_river
from .modems import Modems
from .stations import TwoLinkBasin
from .trial import Trial

KEY_WAIT_MS = 600_000
FAR = Link(60, 140, loss=0.02)
WAYS = {"silently": Modems.set_first_tower, "interface": Modems.set_first_interface}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser("scripts/bench-towers", description=__doc__)
    add = parser.add_argument
    add("--bin", type=Path, default=RELEASE_BINARIES, help="the directory of the programs")
    add("--reaches", type=int, default=1)
    add("--stations", type=int, default=30)
    add("--strategy", help="each reach has as many such liars as may be")
    add("--far", action="store_true", help="witnesses' packets take 30-70 ms, and 2%% are lost")
    add("--cut-ms", type=int, nargs="+", default=[100], help="cut so long after a tick, in turn")
    add("--ways", nargs="+", choices=WAYS, default=WAYS, help="of cutting, in turn")
    add("--away-s", type=float, help="cut the only link for so long")
    add("--cores", type=float, help="what each witness has from that cut on (takes root)")
    add("--keep", type=Path, help="keep the basin and its logs in this new directory")
    return parser.parse_args()


def cut_first_links(
    basin: TwoLinkBasin, modems: Modems, trial: Trial, cut_ms: int, ways: list[str]
) -> None:
    for way in ways:
        time.sleep((cut_ms - now_ms()) % basin.plan.period_ms / 1000)
        with trial.counting(f"cut at {cut_ms} ms, {way}"):
            WAYS[way](modems, False)
            # Polling every station would take the processor from the epochs that are measured.
            trial.wait(4)
            basin.await_all_on_second(True)
            print(
                f"{way}: `basin fleet` shows it: {'on its second link' in basin.command('fleet')}"
            )
        trial.wait(1)
        with trial.counting("  the return"):
            began_s = time.monotonic()
            WAYS[way](modems, True)
            basin.await_all_on_second(False)
            print(f"  returned in {time.monotonic() - began_s:.1f} s")
            trial.wait(2)
        trial.wait(1)


def cut_only_links(
    basin: TwoLinkBasin, modems: Modems, trial: Trial, options: argparse.Namespace
) -> float:
    """Returns when they came back."""
    pids = basin.pids(basin.plan.witness_names())
    with limited(pids, len(pids) * options.cores) if options.cores else contextlib.nullcontext():
        modems.set_first_tower(False)
        trial.watch("away", round(options.away_s * 1000 / basin.plan.period_ms))
        modems.set_first_tower(True)
        returned_ms = now_ms()
        for number in range(1, 9):
            trial.watch(f"  epoch {number} after", 1)
    return returned_ms


def run(options: argparse.Namespace, directory: Path) -> None:
    plan, draw = Plan(options.reaches, options.stations, relays=1), random.Random(1)
    (traces := directory / "traces").mkdir(parents=True)
    for names in map(plan.station_names, plan.reach_names()):
        Gauges(duration_s=1800).write(traces, names, synthetic_river(draw), draw)
        if options.strategy:
            plan.liars.update(dict.fromkeys(names[: (len(names) - 1) // 2], options.strategy))
    with (
        Modems() as modems,
        Links(FAR) if options.far else contextlib.nullcontext(),
        HistoryWriter(directory / "history.jsonl") as history,
        TwoLinkBasin(directory / "basin", plan, options.bin, modems) as basin,
    ):
        assert isinstance(basin, TwoLinkBasin)
        # A delayed packet enters this namespace anew, on its way to the carrier.
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        modems.plug_in_second()
        if options.away_s:
            basin.second_links = []
        basin.launch(traces, history)
        with listening(basin.cluster.with_role(RELAY)[0], history.path):
            trial = Trial(basin, history.path, await_keys(basin.cluster, now_ms() + KEY_WAIT_MS))
            trial.wait(4)
            before = modems.packets_sent_by_second()
            trial.watch("calm", 4)
            if options.away_s:
                trial.report({"the return": cut_only_links(basin, modems, trial, options)})
                return
            print(f"idle second links sent {modems.packets_sent_by_second() - before} packets")
            trial.wait(1)
            for cut_ms in options.cut_ms:
                cut_first_links(basin, modems, trial, cut_ms, options.ways)
            trial.report({})


def main() -> int:
    options = parse_options()
    sandbox.enter("basincheck.towers")
    exit_on_signals()
    try:
        with tempfile.TemporaryDirectory(prefix="towers-") as directory:
            run(options, options.keep or Path(directory))
    except (OSError, ValueError, RigError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    return 0


if __name__ == "__main__":
    sys.exit(main())
