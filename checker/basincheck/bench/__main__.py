import argparse
import contextlib
import json
import subprocess
import sys
import tempfile
from pathlib import Path

from ..history import HistoryWriter, read_history
from ..judge import judge
from ..rig import sandbox
from ..rig.basin import RELEASE_BINARIES, RigError, exit_on_signals
from .options import parse_options
from .results import render, summarise
from .run import Bench

USED_WHEN_ATTACHED = {"attach", "epochs", "warm_up", "tolerance_mm", "faults", "strict"}


def benchmark(options: argparse.Namespace, directory: Path) -> int:
    settings = {name: value for name, value in vars(options).items() if value is not None}
    if options.attach:
        settings = {name: value for name, value in settings.items() if name in USED_WHEN_ATTACHED}
    print(" ".join(f"{name}={value}" for name, value in settings.items()), flush=True)
    with HistoryWriter(directory / "history.jsonl") as history:
        bench = Bench(options, directory, history)
        run = bench.attach() if options.attach else bench.launch()
    records = read_history(history.path, *([options.faults] if options.faults else []))
    verdict = judge(records, run.cluster, options.tolerance_mm)
    results = {"settings": settings, **summarise(run, verdict)}
    if options.json:
        options.json.write_text(json.dumps(results, default=str) + "\n")
    print(verdict.report(), render(results), sep="\n\n")
    return int(bool(results["wrong_answers"] or (options.strict and verdict.breaches)))


def main() -> int:
    options = parse_options()
    exit_on_signals()
    try:
        if options.bin == RELEASE_BINARIES and not (
            options.attach or any(options.bin.glob("basin"))
        ):
            build = ["cargo", "build", "--release", "--workspace"]
            subprocess.run(build, cwd=RELEASE_BINARIES.parents[1], check=True)
        if options.links:
            sandbox.enter(__package__)
        with contextlib.ExitStack() as stack:
            if options.keep:
                options.keep.mkdir(parents=True)
            kept = options.keep or stack.enter_context(tempfile.TemporaryDirectory(prefix="bench-"))
            return benchmark(options, Path(kept))
    except (OSError, ValueError, RigError, subprocess.SubprocessError) as error:
        print(f"error: {error}", file=sys.stderr)
        return 2
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
