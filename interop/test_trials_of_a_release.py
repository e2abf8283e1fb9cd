"""A station's own part in the trial of a release. test_update_scripts.py has the script's."""

import json
import os
import shutil
from pathlib import Path

import pytest
from basincheck.rig import sandbox
from basincheck.rig.basin import Plan

from support.basin import SmallBasin, small_basin
from support.system import BASIN, get_json, wait_for
from test_operators import run
from test_records_and_clocks import River
from test_records_and_clocks import river as river

STATION = "r01-s03"


def test_a_crest_outlasts_the_copy_on_which_a_cut_off_station_was_tried(river: River) -> None:
    data = river.basin.config_file(STATION).with_name("data")
    river.kill([STATION])
    own = shutil.copytree(data, data.with_name("own"))
    (data / "r01/state/on-trial").touch()
    river.start([STATION])
    river.await_a_new_reading(STATION)
    with river.without_witnesses():
        rose_in = river.epoch() + 8
        river.pass_a_crest()
        # As a power cut does, which also ends the trial.
        river.kill([STATION])
        shutil.rmtree(data)
        own.rename(data)
        river.start([STATION])
        river.let_pass(4)
    assert abs(wait_for("the crest", lambda: river.crests().get(STATION)) - rose_in) <= 4

    def states() -> set[str]:
        (view,) = json.loads(run("fleet", river.basin.directory, "--json"))
        return {it["state"] for it in view["stations"]}

    wait_for("no station to be out or convicted", lambda: states() == {"ok"})


def test_erasures_on_the_copy_leave_no_secret_in_the_stations_own_data(tmp_path: Path) -> None:
    leaver, stayer = "r01-s01", "r01-s02"
    with small_basin(tmp_path, reaches=1, witnesses=5, period_ms=500, delta_ms=35) as basin:
        basin.up()
        own = {}
        for name in leaver, stayer:
            basin.kill(name)
            data = basin.config_file(name).with_name("data")
            own[name] = shutil.copytree(data, data.with_name("own"))
            for secret in own[name].rglob("secret-*"):
                secret.unlink()
                secret.hardlink_to(data / secret.relative_to(own[name]))
            (data / "r01/state/on-trial").touch()
            basin.start(name)

        def shares(name: str) -> list[Path]:
            return [it for it in own[name].rglob("secret-*") if any(it.read_bytes())]

        assert shares(leaver)
        basin.command("swap", f"--out={leaver}", "--in=r01-s31")
        wait_for("the erasure", lambda: not shares(leaver))
        wait_for("the other's", lambda: not any("share" in it.name for it in shares(stayer)))

        # The trial fails, and the new share goes with the copy.
        basin.kill(stayer)
        shutil.rmtree(own[stayer].with_name("data"))
        own[stayer] = own[stayer].rename(own[stayer].with_name("data"))
        basin.start(stayer)
        wait_for("a share again", lambda: any("share" in it.name for it in shares(stayer)))


@pytest.mark.skipif("FORMAT_12" not in os.environ, reason="name its program in FORMAT_12")
def test_a_station_that_missed_a_change_of_wire_format_makes_it_on_trial(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    old, new = (tmp_path / f"wire-{version}/basin" for version in (12, 13))
    for source, program in (os.environ["FORMAT_12"], old), (BASIN, new):
        program.parent.mkdir()
        shutil.copy(source, program)
    kept = shutil.copytree(old.parent, tmp_path / "station/wire-12") / "basin"
    monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path))
    small = {"reaches": 1, "stations": 3, "witnesses": 5, "relays": 1, "period_ms": 600}
    with (
        sandbox.port_block() as port,
        SmallBasin(
            tmp_path / "basin", Plan(**small, delta_ms=25, base_port=port), old.parent
        ) as basin,
    ):

        def runs(name: str, program: Path) -> bool:
            return Path(f"/proc/{basin.pid(name)}/exe").samefile(program)

        def try_the_release(and_run: Path) -> None:
            monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path / "station"))
            basin.cluster.processes[STATION].argv[0] = str(BASIN)
            basin.start(STATION)
            epoch = basin.next_outcome()["epoch"]
            url = basin.url("/v1/reaches/r01/latest", STATION)
            wait_for("a new reading at the station", lambda: get_json(url)["epoch"] > epoch)
            assert runs(STATION, and_run)
            basin.kill(STATION)

        basin.command("init", *basin.plan.init_options())
        basin.up()
        basin.kill(STATION)
        try_the_release(and_run=kept)
        sheet = tmp_path / "order.csv"
        sheet.write_text(f"action,name,value,without\nset,wire_version,13,{STATION}\n")
        basin.command("swap", f"--list={sheet}")
        others = basin.cluster.processes.keys() - {STATION}
        wait_for("the change", lambda: all(runs(name, new) for name in others))
        wait_for("a reading", lambda: basin.next_outcome()["status"] == "signed")
        try_the_release(and_run=BASIN)
