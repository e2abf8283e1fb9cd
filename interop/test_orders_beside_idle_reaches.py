"""The operator's commands beside a dark or a closed reach."""

import contextlib
import shutil
import subprocess
import time

import pytest

from support.joined import PERIOD_MS, WITNESSES, Joined, commissioned
from support.system import BASIN, running, status_of, wait_for

CLOSE = "action,reach,value\nclose,r02,for-good\n"
REFUSAL = "r02 has closed, so no new witness takes over"


class RestartRefused(Exception):
    pass


class OrderNotAdopted(Exception):
    pass


def add_a_reach_that_signs(basin: Joined) -> None:
    basin.charter("r02", [*WITNESSES, "relay1"])
    wait_for("a reading", lambda: basin.latest("r02"))
    basin.run("enrol", "desk")


def plan_a_swap(basin: Joined) -> subprocess.CompletedProcess:
    (basin.directory / "swap.plan").unlink(missing_ok=True)
    (basin.directory / "swap.csv").write_text("action,out,in\nswap,w1,w6\n")
    return basin.attempt("plan", "desk", "swap.csv", "-o", "swap.plan")


def test_a_witness_stays_for_a_closed_reach_that_it_has_set_aside(tmp_path):
    with commissioned(tmp_path) as basin:
        add_a_reach_that_signs(basin)
        basin.admit("w6")
        basin.kill("relay1")
        assert basin.order(CLOSE).returncode == 0
        assert REFUSAL in plan_a_swap(basin).stderr

        # As for the change to wire format 13. `join` would put the files back.
        with contextlib.ExitStack() as witnesses:
            for name in WITNESSES:
                basin.kill(name)
                for path in list(basin.home(name).glob("r02.toml*")):
                    path.rename(tmp_path / f"{name}-{path.name}")
                witnesses.enter_context(running(BASIN, "witness", basin.config(name)))
                basin.wait_until_healthy(name)
                if name == "w1":
                    assert plan_a_swap(basin).returncode == 0, "the others still serve it"
            assert REFUSAL in plan_a_swap(basin).stderr

            # This relay has nobody to copy the last readings from.
            basin.join("relay1")
            wait_for("the relay", lambda: basin.latest("r01"))
            assert REFUSAL in plan_a_swap(basin).stderr


def test_a_dead_witness_leaves_a_closed_reach_without_readings(tmp_path):
    with commissioned(tmp_path) as basin:
        gauge = 'kind = "command"\ncommand = ["false"]\nscale_mm = 1.0\noffset_mm = 0\n'
        (tmp_path / "sensor.toml").write_text(gauge + "valid = [0.0, 9000.0]\n")
        basin.charter("r02", [*WITNESSES, "relay1"])
        wait_for("its key", lambda: status_of(basin.url("/v1/reaches/r02/key.pem")) == 200)
        basin.run("enrol", "desk")
        basin.admit("w6")
        assert basin.order(CLOSE).returncode == 0
        assert plan_a_swap(basin).returncode == 0

        basin.kill("w1")
        planned = plan_a_swap(basin)
        assert planned.returncode == 0, planned.stderr


@pytest.mark.xfail(strict=True, raises=OrderNotAdopted, reason="both wait for the stations (C5)")
def test_known_issue_a_dark_reach_takes_orders_after_two_restarts(tmp_path):
    with commissioned(tmp_path) as basin:
        basin.kill("r01-s01", "r01-s02", "r01-s03")
        for name, tolerance_mm in ("w1", 400), ("w2", 300):
            basin.kill(name)
            basin.join(name)
            # It is sure after two epochs.
            time.sleep(10 * PERIOD_MS / 1000)
            rows = f"action,name,value\nset,tolerance_mm,{tolerance_mm}\n"
            sent = basin.order(rows, "--timeout-s=10")
            if name == "w2" and "to adopt its orders, with 5 witnesses answering" in sent.stderr:
                raise OrderNotAdopted
            assert sent.returncode == 0, sent.stderr


@pytest.mark.xfail(strict=True, raises=RestartRefused, reason="every reach must be signing")
def test_known_issue_a_witness_may_restart_beside_a_dark_reach(tmp_path):
    with commissioned(tmp_path) as basin:
        add_a_reach_that_signs(basin)
        wait_for("a yes", lambda: basin.attempt("may-restart", "desk", "w1").returncode == 0)
        basin.kill("r02-s01", "r02-s02", "r02-s03")
        time.sleep(15 * PERIOD_MS / 1000)
        asked = basin.attempt("may-restart", "desk", "w1")
        if "r02: it is not signing" in asked.stdout:
            raise RestartRefused


def test_a_dark_reach_is_closed_after_restarts_by_way_of_a_rebuild(tmp_path):
    """The steps of "A reach that stays dark" in docs/keys.md."""
    with commissioned(tmp_path) as basin:
        add_a_reach_that_signs(basin)
        basin.kill("r02-s01", "r02-s02", "r02-s03")
        wait_for(
            "the advice", lambda: "stays dark" in basin.attempt("may-restart", "desk", "w1").stdout
        )
        (tmp_path / "lit").mkdir()
        for path in basin.desk.rglob("r01.toml*"):
            shutil.copy(path, tmp_path / "lit")
        for name in "w1", "w2":
            wait_for(
                "a yes", lambda it=name: not basin.attempt("may-restart", "lit", it).returncode
            )
            basin.kill(name)
            basin.join(name)

        basin.admit("r02-s04", "r02-s05", "r02-s06")
        rows = (f"rebuild,r02-s0{it},r02-s0{it + 3},despite-lost-disk\n" for it in (1, 2, 3))
        rebuilt = basin.order("action,out,in,value\n" + "".join(rows), "--timeout-s=90")
        assert rebuilt.returncode == 0, rebuilt.stderr
        closed = basin.order(CLOSE, "--timeout-s=120")
        assert closed.returncode == 0, closed.stderr
