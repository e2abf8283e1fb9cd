"""A reach of wire format 12 is closed while the package of format 13 is already installed."""

import os
import shutil
import time

import pytest
from basincheck.rig import sandbox
from basincheck.rig.basin import Plan, RigError

from support.basin import SmallBasin
from support.system import BASIN, wait_for


class SplitWitnessesError(Exception):
    pass


ASKS_TOO_SELDOM = pytest.mark.xfail(
    strict=True, raises=SplitWitnessesError, reason="a ready witness asks every five minutes"
)


@pytest.mark.skipif(
    "FORMAT_12" not in os.environ, reason="name that release's program in FORMAT_12"
)
@pytest.mark.parametrize("is_touched", [True, pytest.param(False, marks=ASKS_TOO_SELDOM)])
def test_known_issue_the_order_waits_for_witnesses_of_a_reach_closed_since(
    tmp_path, monkeypatch, is_touched
):
    old, new = (tmp_path / f"wire-{version}/basin" for version in (12, 13))
    for source, program in (os.environ["FORMAT_12"], old), (BASIN, new):
        program.parent.mkdir()
        shutil.copy(source, program)
    monkeypatch.setenv("BASIN_PROGRAMS", str(tmp_path))
    small = {"reaches": 2, "stations": 3, "witnesses": 5, "relays": 1, "period_ms": 600}
    with (
        sandbox.port_block() as port,
        SmallBasin(
            tmp_path / "basin", Plan(**small, delta_ms=25, base_port=port), old.parent
        ) as basin,
    ):
        basin.command("init", *basin.plan.init_options())
        basin.up()
        for name in basin.plan.witness_names():
            log = basin.config_file(name).with_name("log")
            wait_for("its word", lambda log=log: "ready for wire format 13" in log.read_text())
        (sheet := tmp_path / "close.csv").write_text("action,reach,value\nclose,r02,for-good\n")
        basin.command("swap", f"--list={sheet}")
        for leaver, newcomer in ("w1", "w6"), ("w2", "w7"):
            basin.command("swap", f"--out={leaver}", f"--in={newcomer}")
            basin.kill(leaver)
        basin.reread_cluster()
        for name in ["w3", "w4", "w5"] if is_touched else []:
            basin.config_file(name).touch()
            log = basin.config_file(name).with_name("log")
            wait_for("its refusal", lambda log=log: "r02 is closed" in log.read_text())
        try:
            basin.command("set", "--wire-version=13", "--timeout-s=10")
        except RigError as error:
            if "to speak that version" in str(error):
                return

        def has_changed(name: str) -> bool:
            return os.readlink(f"/proc/{basin.pid(name)}/exe") == str(new)

        wait_for("the newcomers' change", lambda: has_changed("w6") and has_changed("w7"))
        until = time.monotonic() + 15
        while not all(map(has_changed, ["w3", "w4", "w5"])):
            if time.monotonic() > until:
                raise SplitWitnessesError
            time.sleep(0.2)
