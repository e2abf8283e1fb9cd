#!/usr/bin/env python3
"""Runs one of the two halves of `cargo test --workspace`.

    rust_tests.py quick    the crates whose tests keep a simulated time, side by side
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
CARGO_TEST = ["cargo", "test", "--workspace"]


class Suite(NamedTuple):
    crate: Path
    name: str
    executable: str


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


def quick() -> list[bool]:
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        results = list(pool.map(passes, (it for it in build() if it.crate.name in SIMULATED)))
    return [*results, bool(results), subprocess.run([*CARGO_TEST, "--doc"]).returncode == 0]


def timed() -> list[bool]:
    results = [passes(it) for it in build() if it.crate.name not in SIMULATED]
    return [*results, bool(results)]


sys.exit(0 if all({"quick": quick, "timed": timed}[sys.argv[1]]()) else 1)
