"""What the agency is told by settings that are no longer in force."""

import os
import shutil
import signal
import time

import pytest

from support.clock import Clock
from support.stages import valley_in
from support.system import wait_for
from test_changes_while_down import UntoldError
from test_notices import agency_of
from test_notices_across_datums import FalseNoticeError
from test_notices_after_edits import DUTY, PUBLIC


class UnendedError(Exception):
    """The river is low, and the last that the agency has heard is a warning."""


@pytest.fixture
def valley(tmp_path):
    with valley_in(tmp_path) as valley:
        yield valley


@pytest.fixture
def agency(valley):
    with agency_of(valley.basin) as agency:
        settings = (valley.basin.directory / "residents.toml").read_text()
        valley.notify = "[notify]" + settings.rpartition("[notify]")[2]
        yield agency


def stages(agency, kind: str = "alert") -> list[str | None]:
    """Those of the real notices, by their times."""
    real = [it for it in agency.taken if (it["kind"], it["status"]) == (kind, "Actual")]
    return [it["stage"] for it in sorted(real, key=lambda it: it["time"])]


def demand_the_end(valley, agency, kind: str = "alert") -> None:
    valley.river_goes_to(1000)
    valley.let_pass(5)
    told = stages(agency, kind)
    assert "Major" in told
    if told[-1] is not None:
        raise UnendedError(told)


def start_the_relay(valley) -> None:
    valley.basin.start("relay1")
    wait_for("the relay", valley.basin.latest)
    valley.let_pass(8)


def miss_a_flood(valley, *river_mm: int, more: str = "") -> None:
    valley.set_stages(PUBLIC, more)
    valley.up()
    valley.basin.kill("relay1")
    valley.river_goes_to(*river_mm)


def raise_the_stage_in_a_missed_flood(valley, agency, major_mm: int) -> None:
    miss_a_flood(valley, 6500)
    valley.set_stages({"Major": major_mm})
    start_the_relay(valley)
    demand_the_end(valley, agency)


def test_a_missed_warning_ends_though_its_stage_is_raised_a_little(valley, agency):
    raise_the_stage_in_a_missed_flood(valley, agency, 6200)


def test_a_missed_warning_ends_though_its_stage_is_raised(valley, agency):
    raise_the_stage_in_a_missed_flood(valley, agency, 7000)


def test_a_missed_warning_ends_though_the_wait_is_shortened(valley, agency):
    miss_a_flood(valley, 6500, 1000, more="all_clear_after_s = 20")
    valley.set_stages(PUBLIC)
    start_the_relay(valley)
    valley.let_pass(6)
    demand_the_end(valley, agency)


def mend_a_stage_that_was_too_low(valley, agency, *, notifies_meanwhile: bool) -> None:
    notify = valley.notify
    valley.set_stages({"Major": 2000})
    valley.up()
    valley.notify = notify if notifies_meanwhile else ""
    valley.set_stages(PUBLIC)
    valley.reload()
    valley.river_goes_to(2500)
    valley.notify = notify
    valley.set_stages(PUBLIC)
    valley.reload()
    valley.let_pass(4)
    if told := stages(agency):
        raise FalseNoticeError(told)


def test_a_mended_stage_warns_no_more(valley, agency):
    mend_a_stage_that_was_too_low(valley, agency, notifies_meanwhile=True)


def test_a_stage_that_is_mended_without_notify_warns_no_more(valley, agency):
    mend_a_stage_that_was_too_low(valley, agency, notifies_meanwhile=False)


def start_in_a_flood(valley, agency, new: dict[str, int], status: str) -> None:
    miss_a_flood(valley, 6500)
    valley.let_pass(2)
    valley.set_stages(new, status=status)
    start_the_relay(valley)
    waking = [(it["stage"], it["status"]) for it in agency.taken if not it.get("superseded")]
    if ("Major", "Actual") not in waking:
        raise UntoldError(waking)


def test_a_standing_flood_wakes_somebody_after_an_edit(valley, agency):
    start_in_a_flood(valley, agency, PUBLIC | {"Watch": 2900}, "Actual")


@pytest.mark.parametrize(("major_mm", "status"), [(6000, "Exercise"), (60_000, "Actual")])
def test_a_lesser_message_supersedes_no_flood(valley, agency, major_mm, status):
    start_in_a_flood(valley, agency, PUBLIC | {"Major": major_mm}, status)


def change_the_datum_under_a_stage(valley, agency, major_mm: int) -> None:
    valley.set_stages(DUTY)
    valley.up()
    valley.river_goes_to(6500)
    valley.set_stages(DUTY | {"Major*": major_mm})
    valley.reload()
    valley.change_the_datum()
    valley.let_pass(2)
    demand_the_end(valley, agency, "stage")


def test_a_stage_ends_on_a_new_datum(valley, agency):
    change_the_datum_under_a_stage(valley, agency, 6000)


def test_a_raised_stage_ends_on_a_new_datum(valley, agency):
    change_the_datum_under_a_stage(valley, agency, 7000)


def start_without_the_witness(valley, away_s: int, clock: Clock | None = None) -> None:
    (witness,) = valley.basin.pids(["w1"])
    os.kill(witness, signal.SIGSTOP)
    try:
        if clock:
            with clock.for_new_processes():
                valley.basin.start("relay1")
        else:
            valley.basin.start("relay1")
        time.sleep(away_s)
        if clock:
            clock.set(0)
    finally:
        os.kill(witness, signal.SIGCONT)
    valley.let_pass(12)


def start_with_a_clock(valley, agency, clock: Clock) -> None:
    miss_a_flood(valley, 6500, 1000)
    valley.set_stages({"Major": 7000})
    start_without_the_witness(valley, 8, clock)
    if "Major" not in (told := stages(agency)):
        raise UntoldError(told)


def test_a_missed_flood_is_told_after_a_start_without_witnesses(valley, agency, tmp_path):
    start_with_a_clock(valley, agency, Clock(tmp_path))


def test_a_missed_flood_is_told_after_a_slow_clock(valley, agency, tmp_path):
    start_with_a_clock(valley, agency, Clock(tmp_path, -3600))


def lower_a_stage_after_a_missed_fall(valley, agency, away_s: int) -> None:
    valley.set_stages(DUTY)
    valley.up()
    valley.river_goes_to(5500)
    valley.let_pass(2)
    valley.basin.kill("relay1")
    valley.river_goes_to(1000)
    valley.let_pass(8)
    valley.set_stages(DUTY | {"Major*": 5000})
    start_without_the_witness(valley, away_s)
    if told := stages(agency, "stage"):
        raise FalseNoticeError(told)


def test_new_stages_do_not_open_with_a_level_from_before_an_absence(valley, agency):
    lower_a_stage_after_a_missed_fall(valley, agency, 0)


def test_nor_do_they_while_the_witnesses_are_away(valley, agency):
    lower_a_stage_after_a_missed_fall(valley, agency, 14)


def miss_a_flood_and_its_wait(valley, agency, *, changes_the_datum: bool) -> None:
    miss_a_flood(valley, 6500, 1000, more="all_clear_after_s = 20")
    if changes_the_datum:
        valley.change_the_datum("--without-relay=relay1")
    start_the_relay(valley)
    valley.let_pass(10)
    demand_the_end(valley, agency)


def test_a_missed_warning_ends_after_its_wait(valley, agency):
    miss_a_flood_and_its_wait(valley, agency, changes_the_datum=False)


def test_a_missed_warning_ends_though_the_datum_changes_in_its_wait(valley, agency):
    miss_a_flood_and_its_wait(valley, agency, changes_the_datum=True)


def restore_the_relay(valley, agency, backed_up_mm: int) -> None:
    valley.set_stages({"Major": backed_up_mm})
    valley.up()
    home = valley.basin.config_file("relay1").parent
    valley.basin.kill("relay1")
    backup = shutil.copytree(home, valley.basin.directory.with_name("backup"))
    valley.set_stages({"Major": 6000})
    start_the_relay(valley)
    valley.river_goes_to(2500)
    valley.basin.kill("relay1")
    shutil.rmtree(home)
    shutil.copytree(backup, home)
    start_the_relay(valley)
    if told := stages(agency):
        raise FalseNoticeError(told)


def test_an_old_disk_causes_no_warning(valley, agency):
    restore_the_relay(valley, agency, 6000)


@pytest.mark.xfail(strict=True, raises=FalseNoticeError, reason="the disk lacks the later edition")
def test_known_issue_an_old_disk_warns_by_no_stage_that_was_mended_since(valley, agency):
    restore_the_relay(valley, agency, 2000)


def lower_a_stage_under_a_warning(valley, agency, crest_mm: int) -> None:
    valley.set_stages(PUBLIC)
    valley.up()
    valley.river_goes_to(crest_mm, 4950)
    valley.set_stages(PUBLIC | {"Major": 5000})
    valley.reload()
    valley.let_pass(2)
    if "Major" in (told := stages(agency)):
        raise FalseNoticeError(told)


def test_a_stage_just_above_the_river_is_not_reached(valley, agency):
    lower_a_stage_under_a_warning(valley, agency, 4900)


def test_nor_is_it_reached_by_a_crest_from_before_the_edit(valley, agency):
    lower_a_stage_under_a_warning(valley, agency, 5500)
