"""What the agency is told when an edit of the stages meets a flood, an absence or a new datum."""

import pytest

from support.stages import valley_in
from support.system import wait_for
from test_changes_while_down import UntoldError
from test_edits_during_a_flood import PastAlertError
from test_notices import agency_of
from test_notices_across_datums import FalseNoticeError

PUBLIC = {"Watch": 3000, "Flood": 4000, "Major": 6000}
DUTY = {"Watch": 3000, "Flood": 4000, "Major*": 6000}


@pytest.fixture
def valley(tmp_path):
    with valley_in(tmp_path) as valley:
        yield valley


@pytest.fixture
def told(valley):
    """Gives the stages that have been told since the last call."""
    with agency_of(valley.basin) as agency:
        settings = (valley.basin.directory / "residents.toml").read_text()
        valley.notify = "[notify]" + settings.rpartition("[notify]")[2]

        def news() -> list[str | None]:
            taken, agency.taken = agency.taken, []
            return [it["stage"] for it in taken]

        yield news


def demand(stage: str, stages: list[str | None]) -> None:
    if stage not in stages:
        raise UntoldError(stages)


def after_a_start(valley, told, stages: dict[str, int], more: str = "") -> list[str | None]:
    valley.let_pass(7)
    told()
    valley.set_stages(stages, more)
    valley.basin.start("relay1")
    wait_for("the relay", valley.basin.latest)
    valley.let_pass(12)
    return told()


def miss_a_crest_under_a_warning(valley, told, major_mm: int) -> None:
    valley.set_stages(PUBLIC)
    valley.up()
    valley.river_goes_to(4500)
    wait_for("the warning", lambda: "Flood" in told())
    valley.let_pass(2)
    valley.basin.kill("relay1")
    valley.river_goes_to(5700, 7000, 5700, 4500)
    demand("Major", after_a_start(valley, told, PUBLIC | {"Major": major_mm}))


def test_a_missed_crest_is_told_though_its_stage_is_raised(valley, told):
    miss_a_crest_under_a_warning(valley, told, 6100)


def test_a_missed_crest_is_told_though_its_stage_is_lowered(valley, told):
    miss_a_crest_under_a_warning(valley, told, 5500)


def rename_a_stage_and_add_one(valley, told, top: str) -> None:
    valley.set_stages(DUTY)
    valley.up()
    valley.river_goes_to(6500)
    wait_for("the notice", lambda: "Major" in told())
    valley.set_stages({"Watch": 3000, "Flood": 4000, "Severe*": 6000, f"{top}*": 8000})
    valley.reload()
    told()
    valley.river_goes_to(8500)
    valley.let_pass(6)
    demand(top, told())


def test_a_new_top_stage_is_told(valley, told):
    rename_a_stage_and_add_one(valley, told, "Disaster")


def test_a_new_top_stage_is_told_under_the_old_tops_name(valley, told):
    rename_a_stage_and_add_one(valley, told, "Major")


def lower_a_stage_after_a_flood(valley, told, *, changes_the_datum: bool, status: str) -> None:
    valley.set_stages(PUBLIC, status=status)
    valley.up()
    valley.river_goes_to(4500, 5500, 1000)
    wait_for("the all clear", lambda: None in told())
    if changes_the_datum:
        valley.change_the_datum()
    valley.let_pass(4)
    valley.set_stages(PUBLIC | {"Major": 5000})
    valley.reload()
    valley.let_pass(6)
    if "Major" in (stages := told()):
        raise PastAlertError(stages)


@pytest.mark.parametrize("status", ["Actual", "Exercise"])
def test_a_lowered_stage_raises_no_alert_for_a_past_flood(valley, told, status):
    lower_a_stage_after_a_flood(valley, told, changes_the_datum=False, status=status)


@pytest.mark.parametrize("status", ["Actual", "Exercise"])
def test_a_lowered_stage_raises_no_alert_on_the_datum_before(valley, told, status):
    lower_a_stage_after_a_flood(valley, told, changes_the_datum=True, status=status)


def miss_a_duty_crest(valley, told, *, edit: str, changes_the_datum: bool) -> None:
    valley.set_stages(DUTY)
    valley.up()
    valley.basin.kill("relay1")
    valley.river_goes_to(6500, 1000)
    if changes_the_datum:
        valley.change_the_datum("--without-relay=relay1")
    demand("Major", after_a_start(valley, told, DUTY, edit))


@pytest.mark.parametrize(("edit", "changes_the_datum"), [("", True), ("hysteresis_mm = 90", False)])
def test_a_missed_duty_crest_is_told_after_one_change(valley, told, edit, changes_the_datum):
    miss_a_duty_crest(valley, told, edit=edit, changes_the_datum=changes_the_datum)


def test_a_missed_duty_crest_is_told_after_an_edit_and_a_new_datum(valley, told):
    miss_a_duty_crest(valley, told, edit="hysteresis_mm = 90", changes_the_datum=True)


def miss_a_crest(valley, told, before: dict[str, int], after: dict[str, int]) -> None:
    valley.set_stages(before)
    valley.up()
    valley.basin.kill("relay1")
    valley.river_goes_to(4500, 6500, 1000)
    demand("Major", after_a_start(valley, told, after))


def test_a_missed_crest_is_told_though_its_stage_has_become_public(valley, told):
    miss_a_crest(valley, told, DUTY, PUBLIC)


def test_a_missed_crest_is_told_though_its_stage_has_become_notify_only(valley, told):
    miss_a_crest(valley, told, PUBLIC, DUTY)


def raise_the_stage_under_a_warning(valley, told, flood_mm: int) -> None:
    valley.set_stages({"Flood": 4000})
    valley.up()
    valley.river_goes_to(4500, 5500, 4500, 5500)
    assert told() == ["Flood"]
    valley.set_stages({"Flood": flood_mm})
    valley.reload()
    valley.let_pass(4)
    if (stages := told()) != ["Flood"]:
        raise PastAlertError(stages)


def test_a_stage_that_is_raised_a_little_only_repeats_the_warning(valley, told):
    raise_the_stage_under_a_warning(valley, told, 4200)


def test_a_raised_stage_gives_no_all_clear_for_the_past(valley, told):
    raise_the_stage_under_a_warning(valley, told, 5000)


def mend_a_typo_before_a_flood(valley, told, typed_mm: int) -> None:
    """The river's ordinary level is 1,000 mm."""
    valley.set_stages(DUTY)
    valley.up()
    valley.set_stages({"Major*": typed_mm})
    valley.reload()
    valley.set_stages(DUTY)
    valley.reload()
    valley.basin.kill("relay1")
    after_a_start(valley, told, DUTY)
    valley.river_goes_to(6500)
    valley.let_pass(6)
    demand("Major", told())


def test_a_flood_is_told_after_a_stage_was_once_too_high(valley, told):
    mend_a_typo_before_a_flood(valley, told, 60_000)


def test_a_flood_is_told_after_a_stage_was_once_too_low(valley, told):
    mend_a_typo_before_a_flood(valley, told, 600)


def go_live_after_an_exercise(valley, told, exercised: str) -> None:
    """The river stays at 1,000 mm."""
    valley.set_stages({f"{exercised}*": 600}, status="Exercise")
    valley.up()
    wait_for("the exercise", lambda: exercised in told())
    valley.set_stages(DUTY)
    valley.reload()
    valley.let_pass(4)
    if "Major" in (stages := told()):
        raise FalseNoticeError(stages)


def test_an_exercise_with_a_stage_of_its_own_causes_no_real_notice(valley, told):
    go_live_after_an_exercise(valley, told, "Trial")


def test_an_exercise_with_a_lowered_stage_causes_no_real_notice(valley, told):
    go_live_after_an_exercise(valley, told, "Major")
