"""What a process makes of a data directory that is not its own, or that has been emptied."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest

from support.basin import small_basin
from support.disk import Disk
from support.system import BASIN, PATIENCE_S, get_json, lack, status_of, wait_for


def node_dir(basin, name: str) -> Path:
    return basin.config_file(name).parent


def assert_refuses_to_start(basin, name: str, reason="another charter or another member") -> None:
    role = {"r01": "station", "rel": "relay"}.get(name[:3], "witness")
    argv = BASIN, role, basin.config_file(name)
    ended = subprocess.run(argv, capture_output=True, text=True, timeout=PATIENCE_S, check=False)
    assert ended.returncode != 0 and reason in ended.stderr


@pytest.fixture(scope="module")
def old_basin(tmp_path_factory):
    """It has signed, and is down."""
    with small_basin(tmp_path_factory.mktemp("old")) as basin:
        basin.up()
        basin.command("down")
        yield basin


@pytest.mark.parametrize(
    ("name", "part"),
    [
        ("r01-s01", "data"),
        ("w1", "data"),
        ("w1", "data/r01/archive"),
        ("relay1", "data"),
        ("relay1", "pins"),
    ],
)
def test_the_data_of_another_charter_is_refused(old_basin, tmp_path, name, part):
    with small_basin(tmp_path) as basin:
        copy = node_dir(basin, name) / part
        shutil.copytree(node_dir(old_basin, name) / part, copy, dirs_exist_ok=True)
        for mark in (node_dir(old_basin, name) / "data").glob("format-*"):
            (node_dir(basin, name) / "data").mkdir(exist_ok=True)
            shutil.copy(mark, node_dir(basin, name) / "data")
        assert_refuses_to_start(basin, name)


def test_the_data_of_another_station_is_refused_though_laid_over_its_own(old_basin):
    own, other = (node_dir(old_basin, name) / "data" for name in ("r01-s03", "r01-s02"))
    shutil.copytree(other, own, dirs_exist_ok=True)
    assert_refuses_to_start(old_basin, "r01-s03")


def test_an_emptied_station_finds_a_witness_that_its_charter_does_not_name(tmp_path):
    with small_basin(tmp_path) as basin:
        basin.up()
        basin.command("swap", "--out=w1", "--in=w2")
        basin.reread_cluster()
        for name in "w1", "r01-s01":
            basin.kill(name)
        # At a real site nobody has put the rosters beside the charter.
        (rosters,) = basin.directory.rglob("r01.toml.rosters")
        rosters.unlink()
        shutil.rmtree(node_dir(basin, "r01-s01") / "data")
        basin.start("r01-s01")
        wait_for("its health", lambda: status_of(basin.url("/healthz", "r01-s01")) == 200)
        assert basin.roster("r01-s01")["generation"] == 2


def test_a_station_that_was_off_while_every_witness_was_replaced_comes_back(tmp_path):
    with small_basin(tmp_path) as basin:
        basin.up()
        basin.kill("r01-s01")
        basin.command("swap", "--out=w1", "--in=w2", "--without=r01-s01")
        basin.reread_cluster()
        basin.kill("w1")
        (rosters,) = basin.directory.rglob("r01.toml.rosters")
        rosters.unlink()
        basin.start("r01-s01")
        wait_for("its health", lambda: status_of(basin.url("/healthz", "r01-s01")) == 200)
        assert basin.roster("r01-s01")["generation"] == 2


@pytest.mark.parametrize(("name", "part"), [("w1", "data/r01/archive"), ("relay1", "data/r01")])
def test_an_archive_of_an_unknown_version_is_refused_and_left_alone(tmp_path, name, part):
    with small_basin(tmp_path) as basin:
        archive = node_dir(basin, name) / part
        archive.mkdir(parents=True)
        (node_dir(basin, name) / "data" / "format-4").touch()
        (archive / "v3-0000100000.pages").write_bytes(b"old")
        assert_refuses_to_start(basin, name, "v3-0000100000.pages")
        assert [it.read_bytes() for it in archive.iterdir()] == [b"old"]


def test_data_of_an_unknown_format_is_refused_with_a_warning_and_left_alone(tmp_path):
    with small_basin(tmp_path) as basin:
        data = node_dir(basin, "r01-s01") / "data"
        (data / "format-2").touch()
        assert_refuses_to_start(basin, "r01-s01", "Do not empty it")
        assert [it.name for it in data.iterdir()] == ["format-2"]


@pytest.mark.parametrize("name", ["r01-s01", "w1"])
def test_a_node_whose_disk_stalls_is_not_healthy(tmp_path, name):
    with small_basin(tmp_path, witnesses=4) as basin:
        basin.up()
        disk, health = Disk(tmp_path, node_dir(basin, name) / "data"), basin.url("/healthz", name)
        basin.kill(name)
        with disk.for_new_processes():
            basin.start(name)
        wait_for("its health", lambda: status_of(health) == 200)
        with disk.stalled():
            wait_for("it to say so", lambda: status_of(health) == 503)
        wait_for("its health again", lambda: status_of(health) == 200)


def test_root_leaves_another_users_directory_alone(tmp_path: Path) -> None:
    if os.geteuid():
        lack("root")
    with small_basin(tmp_path) as basin:
        for name in "r01-s01", "w1", "relay1":
            data = node_dir(basin, name) / "data"
            data.mkdir(exist_ok=True)
            os.chown(data, 65534, 65534)
            before = sorted(node_dir(basin, name).rglob("*"))
            assert_refuses_to_start(basin, name, "belongs to user 65534")
            assert sorted(node_dir(basin, name).rglob("*")) == before
