#!/usr/bin/env python3
"""Runs what `cargo test --workspace` does. Tests that keep a simulated time go side by side,
and those that watch a real clock then have the machine to themselves."""

import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SIMULATED = {"adversary", "protocol"}
CARGO_TEST = ["cargo", "test", "--workspace"]


def passes(test: dict) -> bool:
    crate = Path(test["manifest_path"]).parent
    ran = subprocess.run(
        test["executable"], cwd=crate, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    )
    print(f"-- {crate.name}: {test['target']['name']}\n{ran.stdout}", flush=True)
    return ran.returncode == 0


def is_simulated(test: dict) -> bool:
    return Path(test["manifest_path"]).parent.name in SIMULATED


build = [*CARGO_TEST, "--no-run", "--message-format=json-render-diagnostics"]
built = map(json.loads, subprocess.check_output(build, text=True).splitlines())
tests = [it for it in built if it.get("executable") and it["profile"]["test"]]
with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    results = list(pool.map(passes, filter(is_simulated, tests)))
results += [passes(test) for test in tests if not is_simulated(test)]
results.append(subprocess.run([*CARGO_TEST, "--doc"]).returncode == 0)
sys.exit(0 if tests and all(results) else 1)
