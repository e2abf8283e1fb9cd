"""Runs basins under load and faults, and prints a verdict for each promise in PROMISES.md.

Exits with 0 if nothing is broken, 1 if something is broken only by its plain words, 2 if something
is broken within the documents' conditions too, and 3 if the check itself failed.
"""

import argparse
import asyncio
import collections
import fnmatch
import os
import queue
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

import agreement  # noqa: F401 (each adds its scenarios)
import floods  # noqa: F401
import hazards  # noqa: F401
import leftovers  # noqa: F401
import orders  # noqa: F401
import overloads  # noqa: F401
import refusals  # noqa: F401
import resizes  # noqa: F401
import savings  # noqa: F401
import scenarios  # noqa: F401
import waits  # noqa: F401
from judge import PROMISES, Judge
from plant import Planter, breaches_of, plant
from plant_changes import Closing, Crowding, Parking, Resizing
from record import load
from rig import NeverSigned, Rig
from scenes import SCENARIOS

LONGEST_S = 1200
LONGEST = ("real", "resize", "closing", "parked", "starved", "crowded")
PLANTERS = (Planter, Resizing, Closing, Parking, Crowding)
PLANTED_AT_ONCE = 5
RELEASE = Path(__file__).resolve().parents[1] / "target" / "release"


async def play(name, options):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/dev/shm")) as scratch:
        rig = Rig(options.binaries, options.out, Path(scratch), f"{name} {options.seed}", options.slot)
        try:
            await asyncio.wait_for(SCENARIOS[name](rig), LONGEST_S)
        except NeverSigned:
            pass  # The record has the breach.
        finally:
            await rig.down()
        if rig.failure:
            raise rig.failure


def launch(name, options, slots):
    """Runs one scenario in namespaces of its own. Returns whether it ran to its end."""
    out, slot = options.out / f"{name}-{options.seed}", slots.get()
    out.mkdir(parents=True)
    unshare = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child"]
    unshare += ["--map-root-user"] if os.geteuid() else []
    inner = [sys.executable, __file__, name, "--binaries", options.binaries, "--out", out, "--seed", options.seed,
             "--slot", slot]
    status = subprocess.run([str(it) for it in unshare + inner]).returncode
    slots.put(slot)
    print(f"{out.name}: {'recorded' if status == 0 else 'DID NOT RUN TO ITS END'}", file=sys.stderr, flush=True)
    return status == 0


def judge(path):
    """Returns None for a record that cannot be judged, such as one that was cut short."""
    try:
        return Judge(load(path)).run()
    except Exception:
        print(f"{path} cannot be judged:\n{traceback.format_exc()}", file=sys.stderr)


def verdict(held, broken):
    return f"BROKEN {broken:,} (held {held:,})" if broken else f"held {held:,}" if held else "not exercised"


def report(tallies):
    """Prints the verdicts, and returns the exit status."""
    counts, worst = collections.Counter(), 0
    for name, tally in tallies.items():
        counts.update(tally.counts)
        broken = [f"P{it}{'!' * bool(tally.broken(it, True))}" for it in PROMISES if tally.broken(it)]
        print(f"{name:32} {tally.counts['signed']:4} of {tally.counts['epochs']:4} epochs signed  {' '.join(broken)}")
    print("(! marks a promise that is broken within the documents' conditions.)\n")
    print(", ".join(f"{count:,} {name}" for name, count in counts.items()))
    print(f"\n{'':5}{'By its plain words':36}By the documents")
    for promise in PROMISES:
        plain = [sum(it.held[promise] for it in tallies.values()), sum(it.broken(promise) for it in tallies.values())]
        narrow = [sum(it.held_as_documented[promise] for it in tallies.values()),
                  sum(it.broken(promise, True) for it in tallies.values())]
        worst = max(worst, 2 if narrow[1] else 1 if plain[1] else 0)
        print(f"P{promise:<4}{verdict(*plain):36}{verdict(*narrow)}")
    groups = collections.defaultdict(list)
    for name, tally in tallies.items():
        for (promise, what, excuse), breach in tally.breaches.items():
            groups[promise, what, excuse or ""].append((name, breach))
    for (promise, what, excuse), found in sorted(groups.items()):
        cover = f"the documents' excuse: {excuse}" if excuse else "NO EXCUSE"
        print(f"\nP{promise}: {what}, {sum(it.count for _, it in found):,} times ({cover})")
        for name, breach in found[:4]:
            for example in breach.examples[:max(1, 3 // len(found))]:
                print(f"    {name} ({breach.count:,}): {example}")
    return worst


def summarise(tallies, problems):
    def listed(promises):
        return " ".join(f"P{it}" for it in promises) or "none"

    def total(count):
        return [it for it in PROMISES if any(count(tally, it) for tally in tallies.values())]

    strictly, plainly = total(lambda tally, it: tally.broken(it, True)), total(lambda tally, it: tally.broken(it))
    unused = set(PROMISES) - set(plainly) - set(total(lambda tally, it: tally.held[it]))
    rows = (Path(__file__).parent / "PROMISES.md").read_text().splitlines()
    tested = {it for it in unused if any(row.startswith(f"- **P{it}**") and "*Test:*" in row for row in rows)}
    print(f"\nSummary of {len(tallies)} scenarios")
    print(f"  Broken within the documents' conditions: {listed(strictly)}")
    print(f"  Broken by their plain words only: {listed(it for it in plainly if it not in strictly)}")
    print(f"  Left to the tests that PROMISES.md names: {listed(sorted(tested))}")
    print(f"  Not exercised: {listed(sorted(unused - tested))}")
    print(f"  The check itself failed in: {', '.join(problems) or 'nothing'}")


def main():
    parser = argparse.ArgumentParser("scripts/promises", description=__doc__, epilog="Scenarios: " + ", ".join(SCENARIOS))
    parser.add_argument("patterns", nargs="*", default=["*"], help="scenarios to run, such as 'liars-*' [all]")
    parser.add_argument("--binaries", type=lambda it: Path(it).resolve(), default=RELEASE,
                        help="the directory of basin and basin-liar [target/release]")
    parser.add_argument("--out", type=lambda it: Path(it).resolve(), help="where to keep records and logs [a new directory]")
    parser.add_argument("--jobs", type=int, default=2 * len(os.sched_getaffinity(0)), help="scenarios at once [two a core]")
    parser.add_argument("--seed", type=int, default=1, help="fixes the traces and the faults, but not the timing")
    # Saves running the basins again. Off, since it tests no new build. Turn it on after a change to
    # the judge. No gain was measured (journal/testing/promise-checks.md).
    parser.add_argument("--judge-only", action="store_true", help="judge the records in --out again")
    # Saves judging the planted breaches. Off, since those show that the judge can fail. Turn it on
    # only while you work on a scenario. No gain was measured (journal/testing/promise-checks.md).
    parser.add_argument("--no-planting", action="store_true", help="do not test the judge with planted breaches")
    parser.add_argument("--slot", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.slot is not None:
        return asyncio.run(play(options.patterns[0], options))
    options.out = options.out or Path(tempfile.mkdtemp(prefix="basin-promises-"))
    names = [name for name in SCENARIOS if any(fnmatch.fnmatch(name, it) for it in options.patterns)]
    if not names:
        parser.error("no scenario has such a name")
    problems, began = [], time.monotonic()
    if not options.judge_only:
        slots = queue.Queue()
        for slot in range(options.jobs):
            slots.put(slot)
        with ThreadPoolExecutor(options.jobs) as pool:
            longest_first = sorted(names, key=lambda name: not name.startswith(LONGEST))
            ended = pool.map(lambda name: launch(name, options, slots), longest_first)
            problems += [f"{name} (did not end)" for name, has_ended in zip(longest_first, ended) if not has_ended]
    paths = {it.parent.name: it for it in sorted(options.out.glob("*/record.jsonl.gz"))
             if it.parent.name.rsplit("-", 1)[0] in names}
    cores = len(os.sched_getaffinity(0))
    with ProcessPoolExecutor(cores) as pool:
        tallies = {name: it for name, it in zip(paths, pool.map(judge, paths.values())) if it}
        problems += [f"{name} (not judged)" for name in paths if name not in tallies]
        worst = report(tallies)
        records = {name.rsplit("-", 1)[0]: paths[name] for name in tallies}
        parts = [(records[kind.scenario], kind, breaches_of(kind)[first:first + PLANTED_AT_ONCE])
                 for kind in PLANTERS if kind.scenario in records for first in range(0, len(breaches_of(kind)), PLANTED_AT_ONCE)]
        if parts and not options.no_planting:
            count, unseen = sum(len(names) for *_, names in parts), sum(pool.map(plant, *zip(*parts)), [])
            print(f"\nThe judge saw {count - len(unseen)} of {count} planted breaches.", *unseen)
            problems += [f"{name} (planted, and not seen)" for name in unseen]
    summarise(tallies, problems)
    print(f"  It took {(time.monotonic() - began) / 60:.0f} minutes. Records and logs are in {options.out}")
    return 3 if problems else worst


if __name__ == "__main__":
    sys.exit(main())
