"""A station is cut off from a reach that has only turns, is swapped out, and comes back."""

import subprocess
import sys
import time
from pathlib import Path

import pytest
from basincheck.rig import firewall, sandbox

from support.basin import SmallBasin, small_basin

LEAVER = "r01-s04"
CYCLE_EPOCHS = 22
SERVED, PARKED = 1, 8
"""Epochs after the first of a turn."""
SILENT = 3
"""The scene's exit code."""


class SilentLeaverError(Exception):
    pass


def has_left_after_a_cut(basin: SmallBasin, into_the_cycle: int) -> bool:
    for name in basin.plan.witness_names():
        config = basin.config_file(name)
        places = 'max_served_reaches = 2\nreaches_feeding_dams = ["r02"]\n'
        config.write_text(places + config.read_text())
    basin.up()
    # An epoch is a second, and the turns of r01 begin one epoch before a cycle.
    time.sleep(5)
    time.sleep((into_the_cycle - 0.7 - time.time()) % CYCLE_EPOCHS)
    processes = basin.cluster.processes
    witnesses = [processes[name] for name in basin.plan.witness_names()]
    firewall.cut([processes[LEAVER]], witnesses, one_way=False)
    basin.command("swap", f"--out={LEAVER}", "--in=r01-s05")
    time.sleep(CYCLE_EPOCHS + 8)
    firewall.heal()
    log, end = basin.config_file(LEAVER).with_name("log"), time.time() + 3 * CYCLE_EPOCHS
    while not (has_left := "destroyed its identity" in log.read_text()) and time.time() < end:
        time.sleep(1)
    return has_left


def demand_that_it_leaves(tmp_path: Path, into_the_cycle: int) -> None:
    if not (sandbox.is_available() and sandbox.has_program("nft")):
        pytest.skip("needs a network namespace and nft")
    scene = subprocess.run(sandbox.wrap([sys.executable, __file__, tmp_path, str(into_the_cycle)]))
    if scene.returncode == SILENT:
        raise SilentLeaverError
    assert scene.returncode == 0


def test_a_leaver_that_was_cut_off_in_a_turn_gives_its_record_and_leaves(tmp_path):
    demand_that_it_leaves(tmp_path, SERVED)


@pytest.mark.xfail(strict=True, raises=SilentLeaverError, reason="nobody ends its notices")
def test_known_issue_a_leaver_that_was_cut_off_while_parked_leaves(tmp_path):
    demand_that_it_leaves(tmp_path, PARKED)


if __name__ == "__main__":
    plan = {"reaches": 3, "stations": 4, "witnesses": 5, "period_ms": 1000, "delta_ms": 30}
    with small_basin(Path(sys.argv[1]), **plan) as parked:
        sys.exit(0 if has_left_after_a_cut(parked, int(sys.argv[2])) else SILENT)
