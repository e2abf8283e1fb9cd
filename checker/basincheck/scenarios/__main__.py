"""Runs fault scenarios on real processes, and keeps the evidence of those that fail."""

import argparse
import fnmatch
import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..rig.basin import RELEASE_BINARIES
from . import runner
from .catalogue import FULL, SCENARIOS, TIERS, Scenario

CORES_PER_JOB = 4
PASSED, FAILED = "passed", "FAILED"


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/campaign", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", help=f"tiers ({', '.join(TIERS)}), names or patterns; default: all")
    # Gains the names without a run. Off, since it tests nothing. Turn it on to choose a scenario.
    # No gain was measured, and there is no journal entry.
    add("--list", action="store_true", help="only list them")
    add("--seed", type=int, default=1, help="the first seed")
    add("--seeds", type=int, default=1, help="how many seeds to run each with")
    add("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_JOB))
    add("--bin", type=Path, default=RELEASE_BINARIES, help="where basin and basin-liar are")
    add("--keep", type=Path, metavar="DIR", help="keep the evidence of every run, here")
    options = parser.parse_args()
    for pattern in options.names:
        if not choose([pattern]):
            parser.error(f"no scenario matches {pattern!r}; see --list")
    return options


def choose(patterns: list[str]) -> list[Scenario]:
    return [
        scenario
        for scenario in SCENARIOS.values()
        if any(p == scenario.tier or fnmatch.fnmatch(scenario.name, p) for p in patterns or ["*"])
    ]


def attempt(scenario: Scenario, seed: int, root: Path, options: argparse.Namespace) -> str:
    title = f"{scenario.name} --seed {seed}"
    if reason := runner.unmet_need(scenario):
        print(f"NOT RUN {title}: {reason}", flush=True)
        return FAILED
    directory = root / f"{scenario.name}-{seed}"
    directory.mkdir(parents=True)
    result = runner.run(scenario, directory, seed, options.bin)
    if not result.passed:
        print(f"FAILED  {title}, evidence in {directory}\n{result.output}", flush=True)
        return FAILED
    print(f"passed  {title} in {result.seconds:.0f} s", flush=True)
    if not options.keep:
        shutil.rmtree(directory)
    return PASSED


def main() -> int:
    options = parse_options()
    scenarios = choose(options.names)
    if options.list:
        print("\n".join(f"{scenario.tier:<6}{scenario.name}" for scenario in scenarios))
        return 0
    root = options.keep or Path(tempfile.mkdtemp(prefix="campaign-"))
    seeds = range(options.seed, options.seed + options.seeds)
    runs = [(scenario, seed) for seed in seeds for scenario in scenarios]
    with ThreadPoolExecutor(options.jobs) as pool:
        shared = [run for run in runs if run[0].tier != FULL]
        verdicts = list(pool.map(lambda run: attempt(*run, root, options), shared))
    # A full basin needs the whole machine.
    verdicts += [attempt(*run, root, options) for run in runs if run[0].tier == FULL]
    passed = verdicts.count(PASSED)
    print(f"{passed} of {len(verdicts)} passed")
    if passed == len(verdicts) and not options.keep:
        root.rmdir()
    return int(FAILED in verdicts)


if __name__ == "__main__":
    sys.exit(main())
