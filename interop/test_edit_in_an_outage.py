"""A duty officer's stage that is lowered below the last level while the reach is silent."""

import os
import signal
import time

import pytest

from support.system import wait_for
from test_changes_while_down import UntoldError
from test_notices_after_edits import DUTY
from test_notices_by_former_settings import agency, stages, valley  # noqa: F401

PATIENCE_S = 15


def lower_a_stage_without(valley, agency, nodes: list[str]) -> None:  # noqa: F811
    valley.set_stages(DUTY)
    valley.up()
    valley.river_goes_to(5500)
    valley.let_pass(2)
    for node in nodes:
        valley.basin.kill(node)
    wait_for("the silence", lambda: ("silent", None) in agency.told())
    time.sleep(3)
    valley.set_stages(DUTY | {"Major*": 5000})
    os.kill(valley.basin.pids(["relay1"])[0], signal.SIGHUP)
    deadline = time.monotonic() + PATIENCE_S
    while "Major" not in stages(agency, "stage"):
        if time.monotonic() > deadline:
            raise UntoldError(agency.told())
        time.sleep(0.2)


def test_a_lowered_stage_is_told_while_the_stations_are_down(valley, agency):  # noqa: F811
    lower_a_stage_without(valley, agency, valley.basin.plan.station_names("r01"))


@pytest.mark.xfail(strict=True, raises=UntoldError, reason="the outage passes for an absence")
def test_known_issue_a_lowered_stage_is_told_while_the_witness_is_down(valley, agency):  # noqa: F811
    lower_a_stage_without(valley, agency, ["w1"])
