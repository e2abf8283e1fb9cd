"""Witnesses lose their data directories together, between locking a level and signing it."""

import shutil
import time
from pathlib import Path

from basincheck.rig.basin import kill_and_wait

from support.basin import small_basin
from support.system import PATIENCE_S, get_json, wait_for

WITNESSES = ["w1", "w2", "w3", "w4"]


def copies(home: Path) -> list[bytes]:
    """Of a witness's marks and locks."""
    return [it.read_bytes() for it in sorted(home.glob("identity.marks-1.?"))]


def test_the_epoch_in_which_every_witness_is_emptied_gets_an_outcome(tmp_path):
    with small_basin(tmp_path, witnesses=4) as basin:
        basin.up()
        reach = basin.reach()
        homes = [basin.config_file(name).parent for name in WITNESSES]
        for _ in range(3):
            wait_for("readings", lambda: basin.next_outcome()["status"] == "signed")
            pids, before = basin.pids(WITNESSES), {it: copies(it) for it in homes}
            until = time.monotonic() + PATIENCE_S
            while sum(copies(it) != before[it] for it in homes) < 2:
                assert time.monotonic() < until
            kill_and_wait(pids)
            epoch = reach.epoch_at(time.time() * 1000)
            for name, home in zip(WITNESSES, homes, strict=True):
                shutil.rmtree(home / "data")
                basin.start(name)
            url = basin.url(f"/v1/reaches/r01/epochs/{epoch}", "r01-s01")
            assert wait_for("its outcome", lambda url=url: get_json(url))["status"] == "signed"
