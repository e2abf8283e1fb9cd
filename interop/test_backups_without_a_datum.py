"""A backup is cut short, or is made while the datum changes. Its witness then starts alone."""

import os
import signal
import subprocess
from http import HTTPStatus
from pathlib import Path

import pytest

from support.system import BASIN, get_json, program, running, status_of, wait_for
from test_lists_with_datums import order, steady, to_datum
from test_lost_rosters import FIXTURES, READING, alone, nodes, restore  # noqa: F401


class WrongDatumError(Exception):
    pass


def demand_the_datum_or_a_refusal(home: Path, path: str, datum: str) -> None:
    with alone("witness", home) as server:
        if status_of(server + path) != HTTPStatus.SERVICE_UNAVAILABLE:
            served = get_json(server + path)
            if served.get("datum") != datum:
                raise WrongDatumError(served)


def test_an_old_backup_that_is_cut_short_is_doubted(nodes):  # noqa: F811
    home, backup = nodes / "w2", nodes / "cut.backup"
    backup.write_bytes((FIXTURES / "format-10.backup").read_bytes()[:-1])
    with pytest.raises(subprocess.CalledProcessError):
        restore(backup, home)
    demand_the_datum_or_a_refusal(home, READING, "NAVD88")


def test_a_backup_of_a_doubted_history_is_doubted(nodes):  # noqa: F811
    home, cut, copy = nodes / "w2", nodes / "cut.backup", nodes / "copy.backup"
    cut.write_bytes((FIXTURES / "format-10.backup").read_bytes()[:-1])
    with pytest.raises(subprocess.CalledProcessError):
        restore(cut, home)
    command = BASIN, "backup", "witness", home / "config.toml", "-o", copy
    subprocess.run(command, capture_output=True, check=False)
    restore(copy, home)
    demand_the_datum_or_a_refusal(home, READING, "NAVD88")


def demand_the_new_datum(tmp_path: Path, changes_meanwhile: bool) -> None:
    with steady(tmp_path) as basin:

        def change_the_datum() -> int:
            order(basin, to_datum("NEW", 1, 2, 3))
            reading = wait_for("NEW", lambda: (it := basin.latest())["datum"] == "NEW" and it)
            basin.next_outcome()
            return reading["epoch"]

        order(basin, to_datum("OLD", 1, 2, 3))
        basin.next_outcome()
        epoch = None if changes_meanwhile else change_the_datum()
        home, backup, log = basin.config_file("w1").parent, tmp_path / "backup", tmp_path / "log"
        # The pause stands for the time that it takes to copy years of older readings.
        readings = min(home.glob("data/r01/archive/*.outcomes"))
        pausing = program("strace"), "-o", log, "-P", readings, "-einject=openat:signal=STOP:when=1"
        command = BASIN, "backup", "witness", home / "config.toml", "-o", backup
        with running(*pausing, *command, start_new_session=True) as process:
            wait_for("its pause", lambda: log.exists() and "stopped by" in log.read_text())
            epoch = epoch or change_the_datum()
            os.killpg(process.pid, signal.SIGCONT)
            assert process.wait(timeout=60) == 0
        for name in basin.cluster.processes:
            basin.kill(name)
        # A real site has no later roster beside its charter.
        (basin.directory / "charters/r01.toml.rosters").unlink()
        restore(backup, home)
        demand_the_datum_or_a_refusal(home, f"/v1/reaches/r01/epochs/{epoch}", "NEW")


def test_a_backup_has_a_datum_that_changed_before_it(tmp_path):
    demand_the_new_datum(tmp_path, changes_meanwhile=False)


def test_a_backup_has_a_datum_that_changes_meanwhile(tmp_path):
    demand_the_new_datum(tmp_path, changes_meanwhile=True)
