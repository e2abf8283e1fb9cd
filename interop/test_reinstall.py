"""A witness that has lost its mark with its data directory, and its keeper's `basin vouch`."""

import shutil
import subprocess
import time

import pytest

from support.basin import small_basin
from support.system import BASIN, PATIENCE_S, status_of, wait_for


def run(*words) -> subprocess.CompletedProcess:
    argv = [BASIN, *words]
    return subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


def vouch(basin, name: str, reach="r01", roster=0) -> subprocess.CompletedProcess:
    return run("vouch", basin.config_file(name), f"--reach={reach}", f"--roster={roster}")


def reinstall(basin, name: str) -> int:
    """Returns the epoch in which it starts again."""
    basin.kill(name)
    directory = basin.config_file(name).parent
    shutil.rmtree(directory / "data")
    (directory / "identity.r01.mark").unlink()
    time.sleep(2 * basin.plan.period_ms / 1000)
    epoch = basin.reach().epoch_at(time.time() * 1000)
    basin.start(name)
    return epoch


@pytest.fixture
def basin(tmp_path):
    with small_basin(tmp_path, witnesses=4) as basin:
        basin.up()
        yield basin


def test_a_reinstalled_witness_beside_a_dead_one_votes_on_new_epochs_once_vouched_for(basin):
    basin.kill("w4")
    epoch = reinstall(basin, "w1")
    command = "basin vouch CONFIG --reach r01 --roster 0"
    wait_for("status to name the command", lambda: command in run("status", basin.directory).stdout)
    wait_for("fleet to name it", lambda: "`basin vouch`" in run("fleet", basin.directory).stdout)
    assert basin.latest()["epoch"] < epoch

    assert "has no mark for r01" in run("vouch", basin.config_file("w1")).stderr
    assert vouch(basin, "w1").returncode == 0
    wait_for("a new reading", lambda: basin.latest()["epoch"] > epoch + 8)
    old = basin.url(f"/v1/reaches/r01/epochs/{epoch}")
    assert status_of(old) == 503

    basin.start("w4")
    wait_for("the old epoch", lambda: status_of(old) == 200)
    wait_for("no warning", lambda: "forgotten" not in run("status", basin.directory).stdout)


def test_witnesses_that_are_copied_while_down_settle_old_epochs_beside_a_dead_one(basin, tmp_path):
    homes = {name: basin.config_file(name).parent for name in ("w1", "w2")}
    for name in *homes, "w4":
        basin.kill(name)
    epoch = basin.reach().epoch_at(time.time() * 1000) + 1
    time.sleep(2 * basin.plan.period_ms / 1000)
    for name, home in homes.items():
        shutil.copytree(home.rename(tmp_path / name), home)
        basin.start(name)
    old = basin.url(f"/v1/reaches/r01/epochs/{epoch}")
    wait_for("the old epoch", lambda: status_of(old) == 200)


def test_a_word_that_cannot_count_is_refused_with_the_reason(basin):
    basin.kill("w4")
    for ended, reason in [
        (vouch(basin, "w1", roster=3), "is 0, not 3"),
        (vouch(basin, "w1", reach="r02"), "does not serve r02"),
        (vouch(basin, "r01-s01"), "a witness's configuration is needed"),
        (vouch(basin, "w4"), "is it running?"),
    ]:
        assert ended.returncode != 0 and reason in ended.stderr


def test_a_witness_that_restarts_beside_a_dead_one_enacts_nothing_until_it_is_vouched_for(basin):
    basin.kill("w4")
    basin.kill("w1")
    basin.start("w1")
    wait_for("fleet to name it", lambda: "`basin vouch`" in run("fleet", basin.directory).stdout)
    assert "Add a fifth witness to r01" in run("fleet", basin.directory).stdout
    assert basin.next_outcome()["status"] == "signed"

    vouched = run("vouch", basin.config_file("w1"))
    assert (vouched.returncode, "takes your word in r01" in vouched.stdout) == (0, True)
    assert run("set", basin.directory, "--reach=r01", "--tolerance-mm=400").returncode == 0
    assert "basin vouch" not in run("status", basin.directory).stdout
