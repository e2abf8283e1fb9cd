"""Which warnings `/alerts.html` calls standing."""

import re
import time

import pytest

from support.clock import Clock
from support.stages import Valley, valley_in
from support.system import get, wait_for

STAGES = {"Watch": 3000, "Flood": 4000, "Major": 6000}


class WrongStandingError(Exception):
    """The list and the messages disagree on which warning stands."""


def standing(valley: Valley) -> list[str]:
    page = get(valley.basin.url("/alerts.html")).decode()
    return re.findall(r"This warning stands.*\n.*>Mill Bridge: (.*?)<", page)


@pytest.fixture
def valley(tmp_path):
    """In a major flood."""
    with valley_in(tmp_path) as valley:
        valley.set_stages(STAGES)
        valley.up()
        valley.river_goes_to(6500)
        wait_for("the warning", lambda: standing(valley) == ["Major"])
        yield valley


def two_hours_later(valley: Valley) -> None:
    basin = valley.basin
    for name in basin.cluster.processes:
        basin.kill(name)
    with Clock(basin.directory.parent, 2 * 3600).for_new_processes():
        for name in basin.cluster.processes:
            basin.start(name)
    wait_for("the relay", basin.latest)
    # A gauge needs a sign of life.
    for level_mm in range(1001, 1009):
        valley.gauge.registers = [level_mm]
        time.sleep(1)
    valley.let_pass(4)


def end_the_flood(valley: Valley, stages: dict[str, int]) -> None:
    valley.set_stages(stages, on_nap=False)
    valley.reload()
    valley.river_goes_to(1000)
    two_hours_later(valley)
    if stale := standing(valley):
        raise WrongStandingError(stale)


def test_no_warning_stands_two_hours_after_a_flood(valley):
    end_the_flood(valley, STAGES)


def test_no_expired_warning_stands_in_a_reach_without_stages(valley):
    end_the_flood(valley, {})


def test_the_list_keeps_a_warning_whose_stage_is_mistyped(valley):
    valley.set_stages(STAGES | {"Major": 60_000})
    valley.reload()
    wait_for("the new warning", lambda: "Flood" in standing(valley))
    if "Major" not in (stages := standing(valley)):
        raise WrongStandingError(stages)
