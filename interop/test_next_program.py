"""Changing to the next wire format, with a script for its program. `packages/` has a real one."""

import re
import subprocess
import sys

import pytest
from basincheck.rig.basin import RigError, kill_and_wait

from support.basin import small_basin
from support.system import BASIN, get, running, wait_for

# It notes that it has started. As a witness, it answers each knock with its version.
NEXT = """#!{python}
import pathlib, signal, socket, sys, tomllib
if sys.argv[1] == "--version":
    print("basin 9.9.9 (versions {version} to {version} of the wire format)")
elif sys.argv[1] == "check":
    sys.exit("no such gauge" if "{refused}" in sys.argv[2] else 0)
else:
    config = pathlib.Path(sys.argv[2])
    config.with_name("started").touch()
    if sys.argv[1] == "witness":
        signal.alarm(120)
        host, port = tomllib.loads(config.read_text())["peer"].split(":")
        link = socket.socket(type=socket.SOCK_DGRAM)
        link.bind((host, int(port)))
        while True:
            packet, caller = link.recvfrom(2000)
            link.sendto(packet[:7] + bytes([2, {version}, {version}]) + bytes(8), caller)
"""


def next_program(tmp_path, monkeypatch):
    """Its version, and its file, which is still empty."""
    said = subprocess.check_output([BASIN, "--version"], text=True)
    version = int(re.search(r"(\d+) of the wire format", said)[1]) + 1
    program = tmp_path / f"wire-{version}/basin"
    program.parent.mkdir()
    program.touch(0o755)
    monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path))
    return version, program


def test_nodes_change_only_to_a_working_program_and_only_on_the_order(tmp_path, monkeypatch):
    version, program = next_program(tmp_path, monkeypatch)

    def install(refused):
        program.write_text(NEXT.format(python=sys.executable, version=version, refused=refused))

    with small_basin(tmp_path, reaches=2) as basin:

        def warns(name, words):
            return words in get(basin.url("/v1/reaches/r01/status", name)).decode()

        def started():
            return {path.parent.name for path in basin.directory.glob("nodes/*/started")}

        basin.up()
        wait_for("a warning of the empty file", lambda: warns("w1", "not ready for wire format"))
        install(refused="r01-s02")
        wait_for("its refusal", lambda: warns("r01-s02", "no such gauge"))
        order = "set", f"--wire-version={version}"
        with pytest.raises(RigError, match="r01-s02"):
            basin.command(*order, "--reach=r01", "--timeout-s=8")

        install(refused="nobody")
        basin.command(*order, "--reach=r01")
        wait_for("a reading", lambda: basin.next_outcome()["status"] == "signed")
        assert not started()

        witness = basin.pids(["w1"])
        try:
            with running(BASIN, order[0], basin.directory, order[1], "--reach=r02"):
                wait_for("every node", lambda: started() == basin.cluster.processes.keys())
        finally:
            kill_and_wait(witness)

        basin.config_file("r01-s01").with_name("started").unlink()
        basin.start("r01-s01")
        wait_for("the new program again", lambda: "r01-s01" in started())


def test_a_founder_without_a_key_follows_witnesses_that_have_changed(tmp_path, monkeypatch):
    version, program = next_program(tmp_path, monkeypatch)
    program.write_text(NEXT.format(python=sys.executable, version=version, refused="nobody"))
    with small_basin(tmp_path) as basin:
        station = basin.config_file("r01-s01")
        with (
            running(program, "witness", basin.config_file("w1")),
            running(BASIN, "station", station),
        ):
            wait_for("the next program", station.with_name("started").exists)


def test_a_closed_reach_holds_up_no_change(tmp_path, monkeypatch):
    version, program = next_program(tmp_path, monkeypatch)
    program.write_text(NEXT.format(python=sys.executable, version=version, refused="nobody"))
    with small_basin(tmp_path, reaches=2, witnesses=5, period_ms=600) as basin:
        basin.up()
        (orders := tmp_path / "close.csv").write_text("action,reach,value\nclose,r02,for-good\n")
        basin.command("swap", f"--list={orders}")
        names = [*basin.plan.witness_names(), *basin.plan.station_names("r01"), "relay1"]
        marks = [basin.config_file(it).with_name("started") for it in names]
        witnesses = basin.pids(basin.plan.witness_names())
        try:
            with running(BASIN, "set", basin.directory, f"--wire-version={version}"):
                wait_for("every node of r01", lambda: all(it.exists() for it in marks))
        finally:
            kill_and_wait(witnesses)


class Split(Exception):
    """A reach's witnesses speak two wire formats."""


@pytest.mark.xfail(strict=True, raises=Split, reason="each changes at the last of its own dates")
def test_known_issue_witnesses_that_serve_different_reaches_change_together(tmp_path, monkeypatch):
    version, program = next_program(tmp_path, monkeypatch)
    program.write_text(NEXT.format(python=sys.executable, version=version, refused="nobody"))
    with small_basin(tmp_path, reaches=2, witnesses=4, period_ms=2500) as basin:
        config = basin.config_file("w4")
        config.write_text(config.read_text().replace(', "../../charters/r02.toml"', ""))
        first, last = (basin.config_file(it).with_name("started") for it in ("w1", "w4"))
        basin.up()
        witnesses = basin.pids(["w1", "w2", "w3", "w4"])
        status = basin.url("/v1/reaches/r01/status", "w1")
        try:
            with running(BASIN, "set", basin.directory, f"--wire-version={version}", "--reach=r01"):
                wait_for("the date", lambda: first.exists() or b"the order in r02" in get(status))
                wait_for("the next program", last.exists)
        finally:
            kill_and_wait(witnesses)
    if first.exists() != last.exists():
        raise Split
