"""Warnings and all clears after an edit of the stages that the river does not bear out."""

from support.clock import Clock
from support.stages import ZERO_MM
from test_notices_across_datums import FalseNoticeError
from test_notices_after_edits import PUBLIC
from test_notices_by_former_settings import (  # noqa: F401
    agency,
    demand_the_end,
    miss_a_flood,
    stages,
    start_the_relay,
    start_without_the_witness,
    valley,
)


def lower_the_upper_of_two_extreme_stages(valley, agency, crest_mm: int) -> None:  # noqa: F811
    valley.set_stages(PUBLIC | {"Disaster": 8000})
    valley.up()
    valley.river_goes_to(crest_mm, 6950)
    valley.set_stages(PUBLIC | {"Disaster": 7000})
    valley.reload()
    valley.let_pass(2)
    assert "Major" in (told := stages(agency))
    if "Disaster" in told:
        raise FalseNoticeError(told)


def test_an_equally_severe_stage_above_the_river_is_not_reached(valley, agency):  # noqa: F811
    lower_the_upper_of_two_extreme_stages(valley, agency, 6900)


def test_a_past_crest_raises_no_equally_severe_stage(valley, agency):  # noqa: F811
    lower_the_upper_of_two_extreme_stages(valley, agency, 7500)


def lower_a_stage_after_a_missed_crest(valley, agency, clock: Clock) -> None:  # noqa: F811
    miss_a_flood(valley, 5500, 4950)
    valley.set_stages(PUBLIC | {"Major": 5000})
    start_without_the_witness(valley, 8, clock)
    assert "Flood" in (told := stages(agency))
    if "Major" in told:
        raise FalseNoticeError(told)


def test_a_lowered_stage_is_not_reached_by_a_missed_crest(valley, agency, tmp_path):  # noqa: F811
    lower_a_stage_after_a_missed_crest(valley, agency, Clock(tmp_path))


def test_a_slow_clock_lowers_no_stage_in_the_past(valley, agency, tmp_path):  # noqa: F811
    lower_a_stage_after_a_missed_crest(valley, agency, Clock(tmp_path, -3600))


def raise_the_stage_in_a_missed_flood(valley, agency, *, changes_the_datum: bool) -> None:  # noqa: F811
    miss_a_flood(valley, 6500)
    valley.set_stages({"Major": 7000})
    start_the_relay(valley)
    assert stages(agency) == ["Major"]
    if changes_the_datum:
        valley.change_the_datum()
    valley.let_pass(4)
    if None in (told := stages(agency)):
        raise FalseNoticeError(told)


def test_a_missed_warning_stands_while_the_river_stays(valley, agency):  # noqa: F811
    raise_the_stage_in_a_missed_flood(valley, agency, changes_the_datum=False)


def test_a_new_datum_ends_no_missed_warning(valley, agency):  # noqa: F811
    raise_the_stage_in_a_missed_flood(valley, agency, changes_the_datum=True)


def raise_the_stage_under_a_warning(valley, agency, major_mm: int) -> None:  # noqa: F811
    valley.set_stages({"Major": 6000})
    valley.up()
    valley.river_goes_to(6500)
    valley.set_stages({"Major": major_mm})
    valley.reload()
    assert set(stages(agency)) == {"Major"}
    valley.change_the_datum()
    valley.let_pass(4)
    if None in (told := stages(agency)):
        raise FalseNoticeError(told)


def test_the_feeds_warning_outlasts_a_new_datum(valley, agency):  # noqa: F811
    raise_the_stage_under_a_warning(valley, agency, 6200)


def test_a_new_datum_ends_no_warning_of_a_raised_stage(valley, agency):  # noqa: F811
    raise_the_stage_under_a_warning(valley, agency, 7000)


def test_nor_does_it_if_the_file_has_dropped_the_old_datum(valley, agency):  # noqa: F811
    valley.set_stages({"Major": 6000})
    valley.up()
    valley.river_goes_to(6500)
    valley.set_stages({"Major": 7000})
    valley.reload()
    valley.set_stages({"Major": ZERO_MM + 7000}, 'datum = "NAP"', on_nap=False)
    valley.reload()
    valley.change_the_datum()
    valley.reload()
    assert set(stages(agency)) == {"Major"}
    demand_the_end(valley, agency)
