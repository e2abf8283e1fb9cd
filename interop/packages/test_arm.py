"""Stations from the ARM packages, under emulation, in a reach with native ones."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from basincheck.reading import Outcome, verify

from support.basin import small_basin
from support.system import BASIN, get_json, program, running, wait_for

EMULATORS = {
    "arm64": ("qemu-aarch64", "/usr/aarch64-linux-gnu"),
    "armhf": ("qemu-arm", "/usr/arm-linux-gnueabihf"),
}


def unpacked(architecture, directory):
    (package,) = Path(os.environ["PACKAGES"]).glob(f"basin_*_{architecture}.deb")
    subprocess.run(["dpkg-deb", "--extract", package, directory / architecture], check=True)
    emulator, libraries = EMULATORS[architecture]
    return program(emulator), "-L", libraries, directory / architecture / "usr/bin/basin"


@pytest.fixture
def basin(tmp_path):
    """With its `cluster.json`, which only `up` writes, but with nodes that have never run."""
    with small_basin(tmp_path, period_ms=5000) as basin:
        new = shutil.copytree(basin.directory / "nodes", tmp_path / "new")
        basin.command("up", "--detach")
        basin.reread_cluster()
        basin.command("down")
        shutil.rmtree(basin.directory / "nodes")
        new.rename(basin.directory / "nodes")
        yield basin


def test_an_arm64_and_an_armhf_station_found_a_reach_and_sign_it_after_a_restart(basin, tmp_path):
    arm = {"r01-s01": unpacked("arm64", tmp_path), "r01-s02": unpacked("armhf", tmp_path)}

    @contextlib.contextmanager
    def arm_stations():
        with contextlib.ExitStack() as stack:
            for name, command in arm.items():
                stack.enter_context(running(*command, "station", basin.config_file(name)))
            yield

    def signs():
        outcome = basin.next_outcome()
        return outcome["status"] == "signed" and outcome

    with (
        running(BASIN, "witness", basin.config_file("w1")),
        running(BASIN, "relay", basin.config_file("relay1")),
    ):
        with arm_stations(), running(BASIN, "station", basin.config_file("r01-s03")):
            first = wait_for("the first reading", basin.latest)
        # Two of the three must sign, so every reading now has a share of each.
        with arm_stations():
            outcome = wait_for("a reading without the native station", signs)
            assert verify(Outcome.parse(outcome), basin.reach().public_key)
            for name in arm:
                for held in first, outcome:
                    url = basin.url(f"/v1/reaches/r01/epochs/{held['epoch']}", name)
                    served = wait_for("its copy", lambda url=url: get_json(url))
                    assert served["level_mm"] == held["level_mm"]
