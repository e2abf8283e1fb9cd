"""The residents' page when its stages no longer fit the river."""

from playwright.sync_api import expect

from support.stages import valley_in
from support.system import get, wait_for
from test_page_faults import PATIENCE_MS, browser  # noqa: F401

STAGES = {"Watch": 3000, "Flood": 4000, "Major": 6000}
NOTE_THE_CHARTS_WORDS = """
    const { fillText } = CanvasRenderingContext2D.prototype;
    self.drawn = [];
    CanvasRenderingContext2D.prototype.fillText = function (text, ...place) {
      drawn.push(text);
      fillText.call(this, text, ...place);
    };
"""


class LiftedError(Exception):
    """The page has no warning, though the feed's stands."""


class OtherDatumError(Exception):
    """The chart holds the level against another datum's stages."""


def edit_during_a_flood(browser, tmp_path, times: int) -> None:  # noqa: F811
    with valley_in(tmp_path) as valley, browser.new_page() as page:
        valley.set_stages(STAGES)
        valley.up()
        valley.river_goes_to(6500)
        alerts = valley.basin.url("/alerts.html")
        wait_for("the warning", lambda: b"This warning stands" in get(alerts))
        valley.set_stages({name: mm * times + 10 for name, mm in STAGES.items()})
        valley.reload()
        page.goto(valley.basin.url("/reaches/r01"))
        stage = page.locator("#r01 .stage")
        expect(stage).not_to_be_empty(timeout=PATIENCE_MS)
        valley.let_pass(3)
        assert b"This warning stands" in get(alerts)
        if not page.locator("#warning-r01").is_visible():
            raise LiftedError(stage.inner_text())


def test_the_page_keeps_its_warning_through_a_small_edit(browser, tmp_path):  # noqa: F811
    edit_during_a_flood(browser, tmp_path, times=1)


def test_a_mistyped_stage_lifts_no_warning_on_the_page(browser, tmp_path):  # noqa: F811
    edit_during_a_flood(browser, tmp_path, times=10)


def charts_words(browser, tmp_path, *, changes_the_datum: bool) -> set[str]:  # noqa: F811
    with valley_in(tmp_path) as valley, browser.new_page() as page:
        valley.set_stages(STAGES, "usual_mm = [600, 1800]", on_nap=False)
        valley.up()
        if changes_the_datum:
            valley.change_the_datum("--without-relay=relay1", zero_mm=5500)
        page.add_init_script(NOTE_THE_CHARTS_WORDS)
        page.goto(valley.basin.url("/reaches/r01"))
        expect(page.locator("#caption")).to_contain_text("Between", timeout=PATIENCE_MS)
        valley.let_pass(2)
        return set(page.evaluate("drawn"))


def test_the_chart_draws_the_stages_of_its_datum(browser, tmp_path):  # noqa: F811
    assert "Watch" in charts_words(browser, tmp_path, changes_the_datum=False)


def test_the_chart_draws_no_stages_of_another_datum(browser, tmp_path):  # noqa: F811
    if drawn := charts_words(browser, tmp_path, changes_the_datum=True) & STAGES.keys():
        raise OtherDatumError(drawn)


def change_the_datum_in_a_flood(browser, tmp_path, level_mm: int) -> None:  # noqa: F811
    with valley_in(tmp_path) as valley, browser.new_page() as page:
        valley.set_stages(STAGES)
        valley.up()
        valley.river_goes_to(3500, level_mm)
        valley.change_the_datum()
        valley.let_pass(4)
        page.goto(valley.basin.url("/reaches/r01"))
        stage = page.locator("#r01 .stage")
        expect(stage).not_to_be_empty(timeout=PATIENCE_MS)
        valley.let_pass(3)
        assert b"This warning stands" in get(valley.basin.url("/alerts.html"))
        if not page.locator("#warning-r01").is_visible():
            raise LiftedError(stage.inner_text())


def test_a_new_datum_lifts_no_warning_above_its_stage(browser, tmp_path):  # noqa: F811
    change_the_datum_in_a_flood(browser, tmp_path, 3050)


def test_a_new_datum_lifts_no_warning_in_the_hysteresis(browser, tmp_path):  # noqa: F811
    change_the_datum_in_a_flood(browser, tmp_path, 2950)
