"""A dam whose only source is the shipped cache."""

import os
import signal
from pathlib import Path

from support.basin import small_basin
from support.cache import nginx
from support.dam import run_dam
from support.system import wait_for


def test_a_hung_relay_costs_the_dam_no_epoch(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, relays=2, period_ms=5000) as basin:
        basin.up()
        relays = (basin.cluster.processes[it].http for it in ("relay1", "relay2"))
        with (
            nginx(tmp_path / "nginx", *relays) as cache,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [cache]) as dam,
        ):
            first = dam.wait_until(quality=1)
            before = dam.wait_until(quality=1, epoch=first.epoch + 1)
            os.kill(basin.pid("relay1"), signal.SIGSTOP)
            try:
                wait_for("three epochs", lambda: dam.block().epoch >= before.epoch + 3)
            finally:
                os.kill(basin.pid("relay1"), signal.SIGCONT)
            assert dam.block().skipped_epochs == before.skipped_epochs
