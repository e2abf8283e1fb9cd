"""A datum that counts on two swaps, and an old backup that is restored after a start."""

import shutil
import subprocess
from pathlib import Path

import pytest

from support.basin import SmallBasin
from support.system import BASIN, get_json, running, status_of, wait_for
from test_lists_with_datums import NO_STAGES, order, sheet, steady, tables, to_datum
from test_lost_rosters import FIXTURES, READING, alone, nodes  # noqa: F401


def sign(basin: SmallBasin, rows: list[str], newcomers: list[str]) -> Path:
    """The newcomers then run, with the gauge that the others have."""
    sensor = basin.config_file("r01-s01").read_text().partition("[sensor]")[2]
    plan, orders = (basin.directory.with_name(name) for name in ("plan", "orders"))
    basin.command("plan", str(sheet(basin, rows)), "-o", str(plan), NO_STAGES)
    key = f"--authority={basin.directory / 'authority.key'}"
    subprocess.run([BASIN, "order", "sign", plan, "-o", orders, key, "--yes"], check=True)
    basin.reread_cluster()
    basin.use_sensor(f"[sensor]{sensor}")
    for name in newcomers:
        basin.kill(name)
        basin.start(name)
    return orders


@pytest.mark.parametrize("sets_a_datum", [False, True])
def test_a_datum_counts_no_swap_that_must_wait_for_an_erasure(tmp_path, sets_a_datum):
    with steady(tmp_path, stations=6) as basin:
        order(basin, to_datum("OLD", 1, 2, 3, 4, 5, 6))
        rows = ["swap,r01-s01,r01-s07,,", "swap,r01-s02,r01-s08,,"]
        rows += to_datum("NEW", 1, 2, 3, 4, 7, 8) if sets_a_datum else tables("OLD", 7, 8)
        orders = sign(basin, rows, ["r01-s07", "r01-s08"])
        basin.kill("r01-s02")
        # Its last word, that it has levels, is then too old to count.
        for _ in range(3):
            basin.next_outcome()
        roster = basin.url("/v1/reaches/r01/roster")
        with running(BASIN, "order", "send", orders, f"--dir={basin.directory}"):
            # A datum that waits holds up the first swap too. That is right, if the reach signs.
            for _ in range(20):
                basin.next_outcome()
                if "r01-s07" in str(wait_for("its roster", lambda: get_json(roster))):
                    break
            outcomes = [basin.next_outcome()["status"] for _ in range(4)]
    assert "signed" in outcomes


@pytest.mark.parametrize("has_started", [False, True])
def test_an_old_backup_is_doubted_after_a_start_on_an_empty_disk(nodes, has_started):  # noqa: F811
    home = nodes / "w2"
    for path in home.iterdir():
        if path.name not in ("config.toml", "identity.key"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    if has_started:
        with alone("witness", home):
            wait_for("its file of rosters", (home / "data/r01/archive/rosters").exists)
    backup = FIXTURES / "format-10.backup"
    subprocess.run([BASIN, "backup", "restore", backup, home / "config.toml"], check=True)
    with alone("witness", home) as server:
        if status_of(server + READING) != 503:
            assert get_json(server + READING).get("datum") == "NAVD88"
