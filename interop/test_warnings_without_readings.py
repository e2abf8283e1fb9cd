"""The feed and the residents' page, when a flood leaves too few gauges to sign a level."""

from pathlib import Path

import capvalidator
import feedparser
from playwright.sync_api import expect, sync_playwright

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import PATIENCE_S, ROOT, get, program, wait_for

expect.set_options(timeout=PATIENCE_S * 1000)


def test_half_of_the_gauges_raise_and_end_a_warning_and_fewer_are_unconfirmed(
    tmp_path: Path,
) -> None:
    with (
        sync_playwright() as playwright,
        tcp_gauge(1000) as gauge,
        small_basin(tmp_path, stations=6) as basin,
    ):
        example = (ROOT / "examples" / "residents.toml").read_text()
        (basin.directory / "residents.toml").write_text(example.replace("r07", "r01"))
        basin.use_sensor(gauge.sensor())
        basin.up()
        browser = playwright.chromium.launch(executable_path=program("chromium"))
        pages = [browser.new_page(), browser.new_page()]
        for page, path in zip(pages, ["/", "/reaches/r01"], strict=True):
            page.goto(basin.url(path))
            expect(page.locator("#r01 .stage")).to_have_text("Below flood stages")
            expect(page.locator("#r01 .reports")).to_be_hidden()

        def river_goes_to(level_mm: int, news: str) -> None:
            gauge.registers = [level_mm]

            def newest_is_that() -> feedparser.FeedParserDict | bool:
                entries = feedparser.parse(get(basin.url("/reaches/r01/alerts.atom"))).entries
                return bool(entries) and entries[0].title.endswith(news) and entries[0]

            path = wait_for(news, newest_is_that).id.removeprefix("https://river.example.org")
            message = get(basin.url(path))
            assert capvalidator.check_schema(message).passed
            assert f"basin:low_mm</valueName><value>{level_mm}<".encode() in message

        for seat in (1, 2, 3):
            basin.kill(f"r01-s0{seat}")
        for level_mm, news in [(4500, "Flood"), (1000, "all clear"), (6500, "Major flood")]:
            river_goes_to(level_mm, news)
            for page in pages:
                expect(page.locator("#warning-r01")).to_be_visible(visible=news != "all clear")
                expect(page.locator("#r01 .reports")).to_contain_text(f"at {level_mm / 1000:.2f}")

        basin.kill("r01-s04")
        gauge.registers = [1000]
        for page in pages:
            expect(page.locator("#r01 .reports")).to_contain_text("UNCONFIRMED: only 2")
            expect(page.locator("#r01 .reports")).to_contain_text("the highest 1.00")
            expect(page.locator("#warning-r01")).to_contain_text("Major flood")
        assert basin.latest()["level_mm"] == 1000
