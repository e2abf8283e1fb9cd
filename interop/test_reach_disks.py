"""A fault of one reach's disk stays in that reach, also at a start."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest

from support.basin import small_basin
from support.disk import Disk
from support.system import BASIN, get_json, status_of, wait_for


@contextlib.contextmanager
def unusable(directory: Path):
    aside = directory.rename(directory.with_suffix(".aside"))
    directory.touch()
    yield
    directory.unlink()
    with contextlib.suppress(OSError):  # The server may just have made a new one.
        aside.rename(directory)


def export_error(server: str) -> bytes:
    return subprocess.run([BASIN, "export", server, "--reach=r02"], capture_output=True).stderr


@pytest.mark.parametrize(("hung", "broken"), [("w1", "relay1"), ("relay1", "w1")])
def test_a_server_starts_without_a_faulty_reach_and_opens_it_later(tmp_path, hung, broken):
    with small_basin(tmp_path, reaches=2) as basin:
        basin.up()
        dirs = {it: basin.config_file(it).parent / "data/r02" for it in (hung, broken)}
        old = f"/v1/reaches/r02/epochs/{basin.latest('r02')['epoch']}"
        reading, disk = get_json(basin.url(old)), Disk(tmp_path, dirs[hung])
        for name in dirs:
            basin.kill(name)
        with disk.stalled(), unusable(dirs[broken]):
            with disk.for_new_processes():
                basin.start(hung)
            basin.start(broken)
            for name in dirs:
                url = basin.url("/v1/reaches/r01/latest", name)
                wait_for("news of r01", lambda url=url: get_json(url)["epoch"] > reading["epoch"])
                assert [status_of(basin.url(it, name)) for it in (old, "/healthz")] == [503, 503]
                listed = get_json(basin.url("/v1/reaches", name))
                assert [it.get("unavailable") for it in listed] == [None, True]
                assert listed[0].keys() < listed[1].keys()
                server = basin.cluster.processes[name].http
                wait_for("the reason", lambda it=server: b"cannot open r02" in export_error(it))
        health = [basin.url("/healthz", name) for name in dirs]
        wait_for("their health", lambda: all(status_of(it) == 200 for it in health))
        for name in dirs:
            served = wait_for("the old reading", lambda name=name: get_json(basin.url(old, name)))
            assert served["level_mm"] == reading["level_mm"]


def test_a_witness_stops_though_a_disk_hangs(tmp_path):
    with small_basin(tmp_path, reaches=2) as basin:
        basin.up()
        disk = Disk(tmp_path, basin.config_file("w1").parent / "data")
        basin.kill("w1")
        with disk.for_new_processes():
            witness = subprocess.Popen(basin.cluster.processes["w1"].argv)
        try:
            health = basin.url("/healthz", "w1")
            wait_for("its health", lambda: status_of(health) == 200)
            with disk.stalled():
                wait_for("it to be stuck", lambda: status_of(health) == 503)
                witness.terminate()
                assert witness.wait(timeout=60) in (0, 1)
        finally:
            witness.kill()
            witness.wait()


def test_a_witness_stops_though_a_read_hangs_as_it_starts(tmp_path):
    with small_basin(tmp_path) as basin:
        basin.up()
        basin.kill("w1")
        file = basin.config_file("w1").parent / "data/addresses.json"
        file.unlink(missing_ok=True)
        os.mkfifo(file)
        witness = subprocess.Popen(basin.cluster.processes["w1"].argv)
        try:
            # This returns once the witness is reading the file.
            with file.open("w"):
                witness.terminate()
                assert witness.wait(timeout=60) == 1
        finally:
            witness.kill()
            witness.wait()


def test_a_relay_follows_a_reach_while_the_reads_of_another_hang(tmp_path: Path) -> None:
    with small_basin(tmp_path, reaches=2, witnesses=4) as basin:
        disk = Disk(tmp_path, basin.config_file("relay1").parent / "data/r02", stalls_reads=True)
        with disk.for_new_processes():
            basin.up()

        def newest(reach: str) -> int:
            return get_json(basin.url(f"/v1/reaches/{reach}/latest"))["epoch"]

        last = wait_for("both reaches", lambda: max(newest("r01"), newest("r02"))) + 4
        with disk.stalled():
            wait_for("news of r01", lambda: newest("r01") >= last)
        wait_for("news of r02", lambda: newest("r02") >= last)
