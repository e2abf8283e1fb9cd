"""Both kinds of upgrade, between real builds, in two reaches of full size."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from basincheck.rig import sandbox
from basincheck.rig.basin import Plan, RigError

from support.basin import SmallBasin, small_basin
from support.system import BASIN, get_json, status_of, wait_for


def wire_version(program):
    said = subprocess.check_output([program, "--version"], text=True)
    return int(re.search(r"(\d+) of the wire format", said)[1])


@pytest.fixture
def programs(tmp_path, monkeypatch):
    """This release and the next, where the packages would leave them. The next is not there yet."""
    (package,) = Path(os.environ["PACKAGES"]).glob("next/basin_*.deb")
    subprocess.run(["dpkg-deb", "--extract", package, tmp_path / "next"], check=True)
    monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path))
    old, new = (tmp_path / f"wire-{wire_version(BASIN) + step}/basin" for step in (0, 1))
    old.parent.mkdir()
    shutil.copy(BASIN, old)
    return old, new


def runs(basin, name, program):
    return Path(f"/proc/{basin.pid(name)}/exe").samefile(program)


def start(basin, name, program):
    basin.cluster.processes[name].argv[0] = str(program)
    basin.start(name)


def lost_since(basin, reach, first):
    last = basin.next_outcome(reach)
    assert last["status"] == "signed"
    url = basin.url(f"/v1/reaches/{reach}/epochs?from={first}&to={last['epoch']}")
    wait_for("every outcome", lambda: all(it["status"] != "unknown" for it in get_json(url)))
    lost = sum(it["status"] != "signed" for it in get_json(url))
    print(f"{reach} lost {lost} of {last['epoch'] - first + 1} epochs")
    return lost


def test_another_build_of_one_wire_format_rolls_in_with_no_epoch_missed(tmp_path, programs):
    """Name the last release's program in OTHER_BUILD, if that has the same wire format."""
    other = Path(os.environ.get("OTHER_BUILD", programs[0]))
    with small_basin(tmp_path, reaches=2, stations=30, witnesses=4, period_ms=5000) as basin:
        subprocess.run([other, "up", basin.directory, "--detach"], check=True)
        basin.reread_cluster()
        reaches = basin.plan.reach_names()
        first = {it: wait_for(it, lambda it=it: basin.latest(it))["epoch"] for it in reaches}
        stations = [name for reach in reaches for name in basin.plan.station_names(reach)]
        turns = [stations[at::5] for at in range(5)] + [[it] for it in basin.plan.witness_names()]
        for names in turns:
            ask = [BASIN, "may-restart", basin.directory, *names]
            wait_for("its turn", lambda ask=ask: subprocess.run(ask).returncode == 0)
            for name in names:
                assert runs(basin, name, other)
                basin.kill(name)
                start(basin, name, BASIN)
        assert [lost_since(basin, it, first[it]) for it in reaches] == [0, 0]


def test_a_change_of_wire_format_costs_three_epochs_at_most(tmp_path, programs):
    old, new = programs
    with small_basin(tmp_path, reaches=2, stations=30, witnesses=4, period_ms=5000) as basin:
        basin.up()
        first = {it: basin.latest(it)["epoch"] for it in basin.plan.reach_names()}
        (tmp_path / "next/usr/bin").rename(new.parent)
        version, sleepers = wire_version(new), ["r02-s05", "w4"]
        for name in "r01-s01", "w2", "relay1":
            basin.kill(name)
            start(basin, name, new)
            wait_for("the old program", lambda name=name: runs(basin, name, old))

        def order(reach, without=""):
            sheet, plan, orders = (tmp_path / f"{reach}.{it}" for it in ("csv", "plan", "orders"))
            row = f"set,{reach},wire_version,{version},{without}"
            sheet.write_text(f"action,reach,name,value,without\n{row}\n")
            basin.command("plan", str(sheet), "-o", str(plan))
            key = f"--authority={basin.directory}/authority.key"
            subprocess.run([old, "order", "sign", plan, "-o", orders, key, "--yes"], check=True)
            subprocess.run([old, "order", "send", orders, "--dir", basin.directory], check=True)

        # The witnesses wait for their other reach, and the stations for the witnesses.
        order("r01")
        assert lost_since(basin, "r01", first["r01"]) == 0
        assert not any(runs(basin, name, new) for name in basin.cluster.processes)

        for name in sleepers:
            basin.kill(name)
        order("r02", " ".join(sleepers))
        awake = basin.cluster.processes.keys() - sleepers
        wait_for("the new program", lambda: all(runs(basin, name, new) for name in awake))
        assert all(lost_since(basin, reach, epoch) <= 3 for reach, epoch in first.items())

        for name in sleepers:
            start(basin, name, new)
            url = basin.url("/healthz", name)
            wait_for(f"{name} to catch up", lambda url=url: status_of(url) == 200)
            assert runs(basin, name, new)


@pytest.mark.skipif("FORMAT_12" not in os.environ, reason="name its program in FORMAT_12")
def test_a_basin_of_wire_format_12_upgrades_beside_a_closed_reach(tmp_path, monkeypatch):
    old, new = (tmp_path / f"wire-{version}/basin" for version in (12, 13))
    old.parent.mkdir()
    shutil.copy(os.environ["FORMAT_12"], old)
    monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path))
    small = {"reaches": 2, "stations": 3, "witnesses": 5, "relays": 1, "period_ms": 1000}
    with (
        sandbox.port_block() as port,
        SmallBasin(tmp_path / "basin", Plan(**small, base_port=port), old.parent) as basin,
    ):
        basin.command("init", *basin.plan.init_options())
        basin.up()
        (sheet := tmp_path / "close.csv").write_text("action,reach,value\nclose,r02,for-good\n")
        basin.command("swap", f"--list={sheet}")
        for leaver, newcomer in ("w1", "w6"), ("w2", "w7"):
            basin.command("swap", f"--out={leaver}", f"--in={newcomer}")
            basin.kill(leaver)
        basin.reread_cluster()

        def history(server):
            export = BASIN, "export", basin.url("", server), "--reach=r02"
            # Servers may hold different signatures of one reading. The export has checked each.
            lines = subprocess.run(export, capture_output=True).stdout
            return re.sub(rb'"signature":"[^"]*"', b"", lines)

        def says(name, words):
            return any(words in it for it in get_json(basin.url("/healthz", name))["warnings"])

        whole, seated = history("relay1"), ["w3", "w4", "w5"]
        assert b'"page"' in whole
        new.parent.mkdir()
        shutil.copy(BASIN, new)
        for name in seated:
            wait_for("its refusal", lambda name=name: says(name, "r02 is closed"))
        with pytest.raises(RigError, match="to speak that version"):
            basin.command("set", "--wire-version=13", "--timeout-s=8")

        configs = {name: basin.config_file(name).read_text() for name in seated}
        for name, text in configs.items():
            basin.config_file(name).write_text(text.replace(', "../../charters/r02.toml"', ""))
            ask = [old, "may-restart", basin.directory, name]
            wait_for("its turn", lambda ask=ask: subprocess.run(ask).returncode == 0)
            basin.kill(name)
            start(basin, name, old)
            wait_for("its health", lambda it=name: status_of(basin.url("/healthz", it)) == 200)
        first = basin.next_outcome()["epoch"]
        basin.command("set", "--wire-version=13")
        names = [*seated, "w6", "w7", "relay1", *basin.plan.station_names("r01")]
        wait_for("the new program", lambda: all(runs(basin, name, new) for name in names))
        wait_for("a reading", lambda: basin.next_outcome()["status"] == "signed")
        lost_since(basin, "r01", first)

        for name, text in configs.items():
            basin.config_file(name).write_text(text)
            os.kill(basin.pid(name), signal.SIGHUP)
        for name in *seated, "relay1":
            wait_for(f"the history at {name}", lambda name=name: history(name) == whole)
            wait_for("its health", lambda it=name: status_of(basin.url("/healthz", it)) == 200)
