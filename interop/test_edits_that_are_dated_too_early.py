"""New settings that judge readings from before the operator put them in force."""

import os
from unittest import mock

from support.clock import Clock
from test_changes_while_down import UntoldError
from test_notices_across_datums import FalseNoticeError
from test_notices_after_edits import PUBLIC
from test_notices_by_former_settings import (  # noqa: F401
    agency,
    miss_a_flood,
    stages,
    start_the_relay,
    valley,
)

RAISED, LOWERED = {"Major": 7000}, {"Major": 2000}


def demand_the_flood(agency) -> None:  # noqa: F811
    if "Major" not in stages(agency):
        raise UntoldError([(it["stage"], it["status"]) for it in agency.taken])


def demand_no_flood(agency) -> None:  # noqa: F811
    if told := stages(agency):
        raise FalseNoticeError(told)


def prepare_an_exercise(valley, *, crashes: bool) -> None:  # noqa: F811
    valley.set_stages(PUBLIC)
    valley.up()
    valley.set_stages(PUBLIC, status="Exercise")
    valley.let_pass(2)
    if crashes:
        valley.basin.kill("relay1")
    valley.river_goes_to(6500)
    if crashes:
        start_the_relay(valley)
    valley.let_pass(3)


def test_a_file_that_is_not_loaded_hides_no_flood(valley, agency):  # noqa: F811
    prepare_an_exercise(valley, crashes=False)
    demand_the_flood(agency)


def test_nor_does_it_after_a_crash(valley, agency):  # noqa: F811
    prepare_an_exercise(valley, crashes=True)
    demand_the_flood(agency)


def switch_the_settings(valley, other: dict[str, int], crest_mm: int, *, copies: bool) -> None:  # noqa: F811
    """`residents.toml` lies in `current`, which is a link to one of two directories."""
    home = valley.basin.directory
    settings, current = home / "residents.toml", home / "current"
    for name, levels in ("other", other), ("first", PUBLIC):
        valley.set_stages(levels)
        (home / name).mkdir()
        settings.rename(home / name / settings.name)
    current.symlink_to("first")
    settings.symlink_to(current / settings.name)
    valley.up()
    valley.basin.kill("relay1")
    valley.river_goes_to(crest_mm, 1000)
    valley.let_pass(2)
    if copies:
        settings.write_text((home / "other" / settings.name).read_text())
    else:
        current.unlink()
        current.symlink_to("other")
    start_the_relay(valley)


def test_a_copied_file_hides_no_flood(valley, agency):  # noqa: F811
    switch_the_settings(valley, RAISED, 6500, copies=True)
    demand_the_flood(agency)


def test_a_switched_directory_hides_no_flood(valley, agency):  # noqa: F811
    switch_the_settings(valley, RAISED, 6500, copies=False)
    demand_the_flood(agency)


def test_a_switched_directory_makes_no_flood(valley, agency):  # noqa: F811
    switch_the_settings(valley, LOWERED, 2500, copies=False)
    demand_no_flood(agency)


def edit_and_start(valley, new: dict[str, int], crest_mm: int, clock: Clock) -> None:  # noqa: F811
    miss_a_flood(valley, crest_mm, 1000)
    valley.let_pass(2)
    valley.set_stages(new)
    # The file's times stay as they were written.
    with clock.for_new_processes(), mock.patch.dict(os.environ, NO_FAKE_STAT="1"):
        start_the_relay(valley)


def test_a_right_clock_hides_no_flood(valley, agency, tmp_path):  # noqa: F811
    edit_and_start(valley, RAISED, 6500, Clock(tmp_path))
    demand_the_flood(agency)


def test_a_fast_clock_hides_no_flood(valley, agency, tmp_path):  # noqa: F811
    edit_and_start(valley, RAISED, 6500, Clock(tmp_path, 3600))
    demand_the_flood(agency)


def test_a_fast_clock_makes_no_flood(valley, agency, tmp_path):  # noqa: F811
    edit_and_start(valley, LOWERED, 2500, Clock(tmp_path, 3600))
    demand_no_flood(agency)
