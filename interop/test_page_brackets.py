"""What the residents' page says of floods that only brackets prove."""

import re

import pytest
from playwright.sync_api import expect, sync_playwright

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import PATIENCE_S, ROOT, get, get_json, program, wait_for

expect.set_options(timeout=PATIENCE_S * 1000)
DROWNED = ["r01-s01", "r01-s02", "r01-s03"]


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program("chromium"))


@pytest.fixture
def river(tmp_path):
    with tcp_gauge(1000) as gauge, small_basin(tmp_path, reaches=2, stations=6) as basin:
        example = (ROOT / "examples" / "residents.toml").read_text()
        (basin.directory / "residents.toml").write_text(example.replace("r07", "r01"))
        basin.use_sensor(gauge.sensor())
        basin.up()
        yield gauge, basin


def newest_alert(basin):
    entries = get_json(basin.url("/alerts/r01/entries"))["documents"]
    return entries[-1] if entries else {"title": ""}


def test_a_fall_and_a_second_flood_that_only_brackets_prove(browser, river):
    gauge, basin = river

    def river_goes_to(level_mm, title):
        gauge.registers = [level_mm]
        wait_for(title, lambda: newest_alert(basin)["title"].endswith(title))
        return newest_alert(basin)["heading"]["sent_ms"]

    with browser.new_page() as page, browser.new_page() as newcomer:
        page.goto(basin.url("/"))
        warning = page.locator("#warning-r01")
        river_goes_to(4500, "Flood")
        expect(warning).to_contain_text("4.50")
        for name in DROWNED:
            basin.kill(name)
        expect(page.locator("#r01 .stage")).to_have_text("OUT OF DATE")
        river_goes_to(1500, "all clear")
        expect(warning).to_contain_text("at 1.50\u00a0m, so the server has given the all clear")

        river_goes_to(6500, "Major flood")
        cleared_ms = river_goes_to(1000, "all clear")
        for name in DROWNED:
            basin.start(name)
        newcomer.goto(basin.url("/"))
        for it in page, newcomer:
            expect(it.locator("#clear-r01")).to_contain_text("All clear since")
            expect(it.locator("#warning-r01")).to_be_hidden()
        said = page.evaluate(
            """async () => {
                const { src } = document.querySelector("script[src$='overview.js']");
                const { Gauge } = await import(new URL("gauge.js", src));
                const gauge = new Gauge((await import(new URL("page.js", src))).settings[0]);
                await gauge.recall();
                return gauge.cleared_ms;
            }"""
        )
        assert said == cleared_ms


def test_a_rise_that_only_brackets_prove_is_drawn_and_outlasts_the_relay(browser, river):
    gauge, basin = river
    with browser.new_page() as page:
        page.goto(basin.url("/"))
        row, warning = page.locator("a[data-reach=r01]"), page.locator("#warning-r01")
        expect(page.locator("#r01 .level")).to_have_text("1.00 m")
        for name in DROWNED:
            basin.kill(name)
        expect(page.locator("#r01 .stage")).to_have_text("OUT OF DATE")
        gauge.registers = [6500]
        expect(warning).to_contain_text("Major flood")
        expect(row.locator(".way")).to_have_text("↗ Up")
        half_width = row.evaluate("it => parseFloat(it.style.getPropertyValue('--here'))")
        assert half_width > 45, "the highest stage is 90 per cent wide"
        plain = re.sub("<[^>]*>", "", get(basin.url("/")).decode())
        assert "Major flood rising" in plain

        basin.kill("relay1")
        expect(warning).to_contain_text(
            re.compile("⚠.* ago.* at 6.50\u00a0m, and it may have changed")
        )
