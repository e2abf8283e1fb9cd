"""Runs a scenario in a process of its own, in a sandbox where there is one."""

import os
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from ..rig import sandbox
from . import perform
from .catalogue import Scenario

PACKAGE_PARENT = Path(__file__).resolve().parents[2]


@dataclass(frozen=True)
class Result:
    status: int
    seconds: float
    output: str

    @property
    def passed(self) -> bool:
        return self.status == 0


def unmet_need(scenario: Scenario) -> str | None:
    """Why this machine cannot run the scenario, if it cannot."""
    if scenario.needs and not sandbox.is_available():
        return "needs namespaces of its own: run as root, with util-linux and iproute2"
    missing = [program for program in scenario.needs if not sandbox.has_program(program)]
    return f"needs {', '.join(missing)} (see scripts/system-packages)" if missing else None


def run(scenario: Scenario, directory: Path, seed: int, binaries: Path) -> Result:
    """Leaves the history, the basin's logs and `output.txt` in the directory."""
    arguments = scenario.name, directory.resolve(), seed, binaries.resolve()
    argv = [sys.executable, "-u", "-m", perform.__name__, *map(str, arguments)]
    began_s = time.monotonic()
    with open(directory / "output.txt", "w+") as output:
        done = subprocess.run(
            sandbox.wrap(argv) if sandbox.is_available() else argv,
            env=os.environ | {"PYTHONPATH": str(PACKAGE_PARENT)},
            stdout=output,
            stderr=output,
        )
        output.seek(0)
        return Result(done.returncode, time.monotonic() - began_s, output.read())
