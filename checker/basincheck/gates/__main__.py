"""Records what dams and relays say in a flood that destroys the gauges, and judges the record."""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from ..rig import sandbox
from ..rig.basin import RELEASE_BINARIES
from .judge import Judge
from .plant import overlooked
from .record import Recorder
from .scenes import SCENES


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="scripts/gates", description=__doc__)
    parser.add_argument("directory", type=Path, help="for each scene's basin, logs and record")
    parser.add_argument("scenes", nargs="*", help=f"of {', '.join(SCENES)}")
    parser.add_argument("--period-s", type=int, default=5, help="a scene takes 76 periods")
    parser.add_argument("--binaries", type=Path, default=RELEASE_BINARIES)
    parser.add_argument("--judge-only", action="store_true", help="judge the saved records again")
    options = parser.parse_intermixed_args()
    if unknown := set(options.scenes) - set(SCENES):
        parser.error(f"there is no scene {min(unknown)}")
    options.scenes = options.scenes or list(SCENES)
    return options


def record_side_by_side(options: argparse.Namespace) -> None:
    argv = [sys.executable, "-m", "basincheck.gates", f"--period-s={options.period_s}"]
    argv += [f"--binaries={options.binaries}", str(options.directory)]
    for child in [subprocess.Popen(sandbox.wrap([*argv, name])) for name in options.scenes]:
        child.wait()


def main() -> int:
    options = parse()
    if sandbox.is_inside():
        (name,) = options.scenes
        directory = options.directory.resolve() / name
        Recorder(name, SCENES[name], directory, options.period_s * 1000, options.binaries).run()
        return 0
    if not options.judge_only:
        if taken := [it for it in options.scenes if (options.directory / it).exists()]:
            sys.exit(f"{options.directory / taken[0]} exists: name a new directory")
        record_side_by_side(options)
    has_failed = False
    for name in options.scenes:
        text = (options.directory / name / "record.jsonl").read_text()
        lines = [json.loads(line) for line in text.splitlines()]
        judge = Judge(lines)
        missed = overlooked(lines)
        print(f"{name}\n{judge.report()}\n  planted breaches that were overlooked: {missed}")
        has_failed |= bool(judge.breaches or missed)
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
