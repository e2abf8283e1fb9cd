#!/usr/bin/env python3
"""Runs one of the three parts of `cargo test --workspace`.

    rust_tests.py quick    the suites that keep a simulated time, side by side
    rust_tests.py long     likewise, those of them that take the most processor time
    rust_tests.py timed    those that watch a real clock, each with the machine to itself
"""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

SIMULATED = {"adversary", "links", "protocol", "reading", "reputation", "threshold", "transport"}
# Of the adversary's.
LONG = {
    "clocks_and_outages",
    "forgetting",
    "long_outages",
    "lost_locks",
    "measure",
    "overload",
    "reputation",
    "scorecard_lies",
    "swap_faults",
    "swap_times",
    "unsigned_permits",
    "waiting",
}
CARGO_TEST = ["cargo", "test", "--workspace"]


class Suite(NamedTuple):
    crate: Path
    name: str
    executable: str

    def part(self) -> str:
        if self.crate.name not in SIMULATED:
            return "timed"
        return "long" if self.name in LONG else "quick"


def passes(suite: Suite) -> bool:
    ran = subprocess.run(
        suite.executable, cwd=suite.crate, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    print(f"-- {suite.crate.name}: {suite.name}\n{ran.stdout.decode()}", flush=True)
    return ran.returncode == 0


def build() -> list[Suite]:
    command = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
    return [
        Suite(Path(it["manifest_path"]).parent, it["target"]["name"], it["executable"])
        for it in map(json.loads, subprocess.check_output(command).splitlines())
        if it.get("executable") and it["profile"]["test"]
    ]


def run(part: str) -> bool:
    suites = [it for it in build() if it.part() == part]
    with ThreadPoolExecutor(1 if part == "timed" else len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(passes, suites))
    if part == "quick":
        results.append(subprocess.run([*CARGO_TEST, "--doc"]).returncode == 0)
    return bool(suites) and all(results)


sys.exit(0 if run(sys.argv[1]) else 1)
