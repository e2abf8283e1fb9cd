"""Nodes that were all emptied come back long after the last page, which only a relay still has."""

import contextlib
import shutil
from pathlib import Path

import pytest

from support.basin import small_basin
from support.clock import Clock
from support.system import get_json, wait_for

PERIOD_MS = 500
# A witness looks for what it lacks every 12 epochs, and asks the relays at its second look.
PATIENCE_EPOCHS = 6 * 12


@pytest.mark.parametrize("outage_epochs", [0, 300])
def test_history_comes_back_from_a_relay_after_a_long_outage(
    tmp_path: Path, outage_epochs: int
) -> None:
    with contextlib.ExitStack() as stack:
        past = stack.enter_context(contextlib.ExitStack())
        past.enter_context(Clock(tmp_path, -outage_epochs * PERIOD_MS // 1000).for_new_processes())
        basin = stack.enter_context(
            small_basin(tmp_path, witnesses=5, period_ms=PERIOD_MS, delta_ms=35)
        )
        basin.up()

        def ask(server: str, leaf: str):
            return get_json(basin.url(f"/v1/reaches/r01/{leaf}", server))

        page = wait_for("a page", lambda: ask("relay1", "pages/latest"))["page"]
        span = f"epochs?from={page['first_epoch']}&to={page['last_epoch']}"

        def levels(server: str) -> list:
            return [(it["status"], it.get("level_mm")) for it in ask(server, span)]

        before = levels("relay1")
        for name in basin.cluster.processes:
            basin.kill(name)
            if name != "relay1":
                shutil.rmtree(basin.config_file(name).with_name("data"))
        last = page["last_epoch"] + outage_epochs
        past.close()
        for name in basin.cluster.processes:
            basin.start(name)
        wait_for("new readings", lambda: basin.latest()["epoch"] > last + 3)
        end = basin.latest()["epoch"] + PATIENCE_EPOCHS
        wait_for("the history", lambda: levels("w1") == before or basin.latest()["epoch"] > end)
        assert levels("relay1") == before
        assert levels("w1") == before
