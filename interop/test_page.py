"""The residents' page, served by a real relay to headless Chromium on a phone's screen."""

import base64
import csv
import io
import json
import re
import time
from dataclasses import dataclass
from pathlib import Path

import pytest
from basincheck.reading import Outcome, verify
from playwright.sync_api import expect, sync_playwright

from support.basin import SmallBasin, small_basin
from support.gauge import Gauge, tcp_gauge
from support.link import BAD_GATEWAY, CUT, STALLED, UP, Link
from support.system import PATIENCE_S, ROOT, get, lack, program, wait_for

WEB = ROOT / "web"
REACHES = 7
PAGE_BUDGET_BYTES = 150_000
HYDROGRAPH_POINTS = 120
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
# Loopback counts as secure, so only under another name does a page lack WebCrypto.
SECURE_HOST, PLAIN_HOST = "127.0.0.1", "river.test"
SMALL_PHONE = {"width": 320, "height": 640}
CALM_MM, FLOOD_MM, MAJOR_FLOOD_MM = 1000, 4500, 6500
BOTH_PAGES = pytest.mark.parametrize("path", ["/", "/reaches/r01"])

expect.set_options(timeout=PATIENCE_S * 1000)


@pytest.fixture(scope="module")
def node_modules() -> Path:
    if not (WEB / "node_modules").exists():
        lack("the page's packages: run `npm ci --prefix web`")
    return WEB / "node_modules"


@pytest.fixture(scope="module")
def browser():
    flags = [f"--host-resolver-rules=MAP {PLAIN_HOST} 127.0.0.1", "--no-proxy-server"]
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=program("chromium"), args=flags)


@pytest.fixture(scope="module")
def basin(browser, tmp_path_factory):
    """Its river stood at 3.9 m, went unmeasured for a while, and is now in flood at 4.2 m."""
    directory = tmp_path_factory.mktemp("page")
    with tcp_gauge(3900) as gauge, small_basin(directory, reaches=REACHES) as basin:
        example = (ROOT / "examples" / "residents.toml").read_text()
        (basin.directory / "residents.toml").write_text(example.replace("r07", "r01"))
        basin.use_sensor(gauge.sensor())
        basin.check_byte_orders(staff_mm=3900)
        basin.up()
        gauge.broken = True
        assert basin.next_outcome()["status"] == "missed"
        gauge.broken, gauge.registers = False, [4200]
        wait_for("the flood", lambda: basin.latest()["level_mm"] == 4200)
        yield basin


@pytest.fixture
def visit(browser, basin):
    """Opens a page. A script's error, or anything that the page's policy blocks, fails the test."""
    contexts, problems = [], []

    def visit(path: str, host=SECURE_HOST, prepare=lambda page: None, **options):
        contexts.append(browser.new_context(viewport=SMALL_PHONE, **options))
        page = contexts[-1].new_page()
        page.on("pageerror", problems.append)
        page.on("console", lambda line: line.type == "error" and problems.append(line.text))
        prepare(page)
        page.goto(basin.url(path).replace(SECURE_HOST, host))
        return page

    yield visit
    for context in contexts:
        context.close()
    assert problems == []


def tamper(basin, path: str, change):
    """Stands between the browser and the relay, and changes the JSON at one path."""

    def answer(route):
        document = json.loads(get(basin.url(path)))
        change(document)
        route.fulfill(json=document)

    return lambda page: page.route(f"**{path}", answer)


def axe_violations(page, node_modules: Path) -> list:
    page.evaluate((node_modules / "axe-core" / "axe.min.js").read_text())
    found = page.evaluate("axe.run()")["violations"]
    return [(each["id"], [node["html"] for node in each["nodes"]]) for each in found]


@pytest.mark.parametrize("host", [SECURE_HOST, PLAIN_HOST])
def test_a_reach_shows_its_checked_level_trend_stage_and_gap(visit, host):
    page = visit("/reaches/r01", host)
    assert page.evaluate("crypto.subtle !== undefined") == (host == SECURE_HOST)
    expect(page.locator(".check")).to_contain_text("Signature checked")
    expect(page.locator(".level")).to_have_text("4.20 m")
    expect(page.locator(".stage")).to_have_text("▲▲▲ Flood")
    expect(page.locator(".trend")).to_contain_text("Up 30 cm")
    expect(page.locator("[data-stage-mm='6000']")).to_have_text("1.80 m below")
    expect(page.locator("#caption")).to_contain_text("Between 3.90 and 4.20 m")
    expect(page.locator("#caption")).to_contain_text("with no reading")
    expect(page.locator("#plain")).to_be_hidden()


def test_missed_epochs_are_a_gap_in_the_drawn_hydrograph(visit):
    page = visit("/reaches/r01")
    expect(page.locator("#caption")).to_contain_text("Between 3.90 and 4.20 m")
    columns = page.locator("canvas").evaluate("""canvas => {
        const { data } = canvas.getContext("2d").getImageData(0, 0, canvas.width, canvas.height);
        const columns = Array(canvas.width).fill(" ");
        for (let i = 0; i < data.length; i += 4) {
            const isWater = data[i + 3] > 200 && data[i + 2] - data[i] > 120;
            if (isWater) columns[(i / 4) % canvas.width] = "#";
        }
        return columns.join("");
    }""")
    assert len(columns.split()) >= 2, columns


@pytest.mark.parametrize("host", [SECURE_HOST, PLAIN_HOST])
def test_the_browsers_check_agrees_with_every_vector(visit, host):
    vectors = json.loads((ROOT / "examples" / "vectors.json").read_text())
    # RFC 8032 refuses a genuine signature that has the group's order added to its second half.
    genuine = next(case["outcome"] for case in vectors["cases"] if case["genuine"])
    signature = base64.b64decode(genuine["signature"])
    unreduced = (int.from_bytes(signature[32:], "little") + GROUP_ORDER).to_bytes(32, "little")
    changed = genuine | {"signature": base64.b64encode(signature[:32] + unreduced).decode()}
    vectors["cases"].append({"outcome": changed, "genuine": False})
    verdicts = visit("/", host).evaluate(
        """async (vectors) => {
            const script = document.querySelector("script[type=module]").src;
            const verify = await (await import(new URL("verify.js", script))).verifierFor(vectors);
            return Promise.all(vectors.cases.map(({ outcome }) => verify(outcome)));
        }""",
        vectors,
    )
    assert verdicts == [case["genuine"] for case in vectors["cases"]]


@pytest.mark.parametrize("scheme", ["light", "dark"])
def test_forged_and_stale_readings_are_named_in_words(visit, basin, node_modules, scheme):
    old = basin.first_reading("r03")

    def lie(reaches):
        reaches[1]["latest"]["level_mm"] = 1000
        reaches[2]["latest"] = old
        reaches[3]["latest"] = reaches[4]["latest"]

    page = visit("/", PLAIN_HOST, tamper(basin, "/overview.json", lie), color_scheme=scheme)
    expect(page.locator("#r01 .check")).to_contain_text("Signature checked")
    expect(page.locator("#r02 .level")).to_have_text("Forged")
    expect(page.locator("#r03 .stage")).to_have_text("OUT OF DATE")
    expect(page.locator("#r04 .level")).to_have_text("Forged")
    expect(page.locator("#summary")).to_have_text(
        "1 reach at a flood stage, 2 reaches with a forged reading, 1 reach out of date."
    )
    expect(page.locator(".river .mark")).to_have_text(["▲▲▲", "✕", "old", "✕", "✓", "✓", "✓"])
    assert axe_violations(page, node_modules) == []


def test_the_river_is_drawn_over_its_banks_at_the_flood_and_the_warning_leads_there(visit):
    page = visit("/")
    rows = page.locator(".river a")
    expect(rows.first).to_have_text("Mill Bridge▲▲▲ ↗ Up")
    expect(page.locator(".river h2")).to_have_text(["Upper Valley River"])
    halves = rows.evaluate_all(
        "rows => rows.map(r => parseFloat(r.style.getPropertyValue('--here')))"
    )
    assert [half > 22 for half in halves] == [True] + [False] * (REACHES - 1)
    expect(page.locator("#warning-r01")).to_contain_text("Up 30 cm")
    page.locator("#warning-r01").click()
    expect(page.locator("#usual")).to_have_text(re.compile(r"0.60 to 1.80\sm.*is above it"))
    expect(page.locator("#datum")).to_contain_text("own zero")
    with page.expect_response("**/history/5d") as answer:
        page.get_by_label("5 days").check()
    assert answer.value.json()["span_ms"] == 5 * 86_400_000
    page.get_by_role("link", name="Recent flood alerts").click()
    expect(page.locator("article").first).to_contain_text("Keep off low crossings.")


def test_a_reading_on_another_datum_than_the_stages_is_at_no_stage(browser, basin):
    def with_no_epoch_on_the_datum(route):
        answer = route.fetch()
        route.fulfill(response=answer, body=answer.text().replace(str(2**64 - 1), "0"))

    with browser.new_page() as page:
        page.route("**/reaches/r01", with_no_epoch_on_the_datum)
        page.goto(basin.url("/reaches/r01"))
        expect(page.locator(".card .stage")).to_have_text("Flood stage unknown")
        expect(page.locator("#warning-r01")).to_be_hidden()


def test_a_mistyped_address_gives_the_reach_or_leads_back(browser, basin):
    with browser.new_page() as page:
        page.goto(basin.url("/reaches/R01/"))
        expect(page.locator(".check")).to_contain_text("Signature checked")
        assert page.goto(basin.url("/reaches/r99")).status == 404
        page.get_by_role("link", name="See every reach").click()
        expect(page.locator("#r01 .level")).to_have_text("4.20 m")


def test_a_fast_clock_gets_a_hint_but_the_reading_stays_out_of_date(visit):
    page = visit("/reaches/r01")
    page.clock.set_system_time(time.time() + 60)
    expect(page.locator(".check")).to_contain_text("clock is fast")
    expect(page.locator(".stage")).to_have_text("OUT OF DATE")


def test_a_forged_point_is_left_out_of_the_hydrograph(visit, basin):
    def lie(history):
        history["readings"][-1]["level_mm"] = 9000

    page = visit("/reaches/r01", prepare=tamper(basin, "/reaches/r01/history/10m", lie))
    expect(page.locator("#caption")).to_contain_text("1 forged reading left out")
    expect(page.locator("#caption")).to_contain_text("Between 3.90 and 4.20 m")


def test_a_page_that_hears_nothing_more_goes_out_of_date(visit):
    page = visit("/reaches/r01")
    expect(page.locator(".check")).to_contain_text("Signature checked")
    page.route("**/latest", lambda route: route.fulfill(body="no JSON"))
    page.clock.set_system_time(time.time() + 120)
    expect(page.locator(".stage")).to_have_text("OUT OF DATE")
    expect(page.locator("[data-stage-mm='6000']")).to_have_text("not known")


@pytest.mark.parametrize("scheme", ["light", "dark"])
@BOTH_PAGES
def test_a_page_fits_a_phone_and_passes_axe(visit, node_modules, path, scheme):
    page = visit(path, color_scheme=scheme)
    expect(page.locator("#r01 .check")).to_contain_text("Signature checked")
    assert page.evaluate("document.documentElement.scrollWidth") <= SMALL_PHONE["width"]
    assert axe_violations(page, node_modules) == []


@BOTH_PAGES
def test_without_scripts_there_is_a_plain_table(visit, node_modules, path):
    page = visit(path, java_script_enabled=False)
    expect(page.get_by_role("row", name="Mill Bridge")).to_contain_text("4.20 mFlood rising")
    expect(page.locator("#live")).to_be_hidden()

    # axe is itself a script, so here the page's own are emptied instead.
    empty = {"body": "", "content_type": "text/javascript"}
    page = visit(path, prepare=lambda page: page.route("**/*.js", lambda r: r.fulfill(**empty)))
    expect(page.locator("#plain")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= SMALL_PHONE["width"]
    assert axe_violations(page, node_modules) == []


def test_the_heaviest_page_is_within_its_budget_with_a_full_hydrograph(visit, basin):
    page = visit("/reaches/r01", PLAIN_HOST)
    expect(page.locator("#caption")).to_contain_text("checked on this device")
    entries = page.evaluate(
        "performance.getEntries().filter(e => e.transferSize).map(e => e.toJSON())"
    )
    assert any("nacl" in entry["name"] for entry in entries)
    loaded_bytes = sum(entry["transferSize"] for entry in entries)
    assert loaded_bytes + HYDROGRAPH_POINTS * len(json.dumps(basin.latest())) < PAGE_BUDGET_BYTES


def test_the_download_has_every_epoch_with_its_signature(visit, basin):
    page = visit("/reaches/r01")
    page.get_by_label("1 hour").check()
    with page.expect_download() as download:
        page.get_by_role("link", name="CSV").click()
    assert download.value.suggested_filename == "r01-1h.csv"
    rows = list(csv.DictReader(io.StringIO(download.value.path().read_text())))

    reach = basin.reach()
    assert [int(row["epoch"]) - reach.first_epoch for row in rows] == list(range(len(rows)))
    assert {"signed", "missed"} <= {row["status"] for row in rows}
    for row in rows:
        if row["status"] == "signed":
            numbers = {name: int(row[name]) for name in ("epoch", "time_ms", "level_mm")}
            assert verify(Outcome.parse(row | numbers), reach.public_key)


@dataclass
class River:
    """One reach whose level a test may change."""

    basin: SmallBasin
    gauge: Gauge

    def move_to(self, level_mm: int) -> dict:
        self.gauge.broken, self.gauge.registers = False, [level_mm]
        after = self.basin.reach().epoch_at(time.time() * 1000)

        def probe():
            latest = self.basin.latest()
            return latest["epoch"] > after and latest["level_mm"] == level_mm and latest

        return wait_for(f"a level of {level_mm} mm", probe)


@pytest.fixture(scope="module")
def river(browser, tmp_path_factory):
    with tcp_gauge(CALM_MM) as gauge, small_basin(tmp_path_factory.mktemp("river")) as basin:
        example = (ROOT / "examples" / "residents.toml").read_text()
        (basin.directory / "residents.toml").write_text(example.replace("r07", "r01"))
        basin.use_sensor(gauge.sensor())
        basin.up()
        yield River(basin, gauge)


@pytest.fixture
def link(river):
    with Link(river.basin.cluster.processes["relay1"].http) as link:
        yield link


@pytest.fixture
def phone(browser, link):
    """Opens a page through the link. Requests may fail, but a script may not."""
    context, problems = browser.new_context(viewport=SMALL_PHONE), []

    def phone(path: str, host=SECURE_HOST, script=""):
        page = context.new_page()
        page.on("pageerror", problems.append)
        page.add_init_script(script)
        page.goto(f"http://{host}:{link.server_port}{path}")
        return page

    yield phone
    context.close()
    assert problems == []


def expect_major_flood(page, age: str) -> None:
    """The whole warning is on the first screen, above all else that the page says of the river."""
    warning = page.locator("#warning-r01")
    expect(warning.locator(".age")).to_have_text(re.compile(age))
    expect(warning.locator(".title")).to_have_text("▲▲▲▲ Major flood")
    expect(warning.locator(".advice")).to_have_text("Go to high ground now.")
    expect(warning).to_be_in_viewport(ratio=1)
    assert warning.bounding_box()["y"] < page.locator("#r01").bounding_box()["y"]


FRESH = r"^6.50\sm, measured \d+ s ago"
STANDING = r"Last checked reading: 6.50\sm, \d+ s ago"


def wait_until_told(link: Link, lie: dict) -> None:
    """A page asks again only when it has dealt with the last answer."""
    link.latest, link.lies_told = lie, 0
    wait_for("the page to be lied to", lambda: link.lies_told >= 3)


@BOTH_PAGES
def test_a_warning_outlasts_a_lost_signal_until_a_newer_reading_lifts_it(
    river, link, phone, node_modules, path
):
    river.move_to(MAJOR_FLOOD_MM)
    page = phone(path)
    expect_major_flood(page, FRESH)
    link.state = CUT
    expect(page.locator(".stage")).to_have_text("OUT OF DATE")
    expect_major_flood(page, STANDING)
    for scheme in ("light", "dark"):
        page.emulate_media(color_scheme=scheme)
        assert axe_violations(page, node_modules) == []

    river.move_to(FLOOD_MM)
    link.state = UP
    expect(page.locator(".advice")).to_have_text("Keep off low crossings.")
    river.move_to(CALM_MM)
    expect(page.locator("#warning-r01")).to_be_hidden()
    page.reload()
    expect(page.locator(".stage")).to_have_text("Below flood stages")
    expect(page.locator("#warning-r01")).to_be_hidden()


@pytest.mark.parametrize(
    "path, failure",
    [("/", CUT), ("/reaches/r01", CUT), ("/reaches/r01", STALLED), ("/", BAD_GATEWAY)],
)
def test_a_warning_outlasts_a_reload_without_a_signal(river, link, phone, path, failure):
    river.move_to(MAJOR_FLOOD_MM)
    page = phone(path)
    expect_major_flood(page, FRESH)
    wait_for(
        "the page to save itself",
        lambda: page.evaluate("navigator.serviceWorker.getRegistration().then(r => !!r?.active)"),
    )
    link.state = failure
    page.clock.set_system_time(time.time() + 3 * 3600)
    page.reload()
    expect_major_flood(page, r"Last checked reading: 6.50\sm, 3 h ago")
    expect(page.locator("#plain")).to_be_hidden()


def test_a_relay_that_has_lost_the_key_lifts_no_warning(river, link, phone):
    river.move_to(MAJOR_FLOOD_MM)
    page = phone("/", PLAIN_HOST)
    expect_major_flood(page, FRESH)
    link.is_keyless = True
    page.reload()
    expect(page.locator("#settings")).to_have_js_property("textContent", "[]")
    expect_major_flood(page, r"6.50\sm")

    link.is_keyless = False
    river.move_to(CALM_MM)
    expect(page.locator(".level")).to_have_text("1.00 m")
    expect(page.locator("#warning-r01")).to_be_hidden()


@pytest.mark.parametrize("path, host", [("/", SECURE_HOST), ("/reaches/r01", PLAIN_HOST)])
def test_neither_a_forgery_nor_a_replay_lifts_a_warning(river, link, phone, path, host):
    calm, flood = river.move_to(CALM_MM), river.move_to(MAJOR_FLOOD_MM)
    page = phone(path, host)
    expect_major_flood(page, FRESH)
    forged = calm | {"epoch": flood["epoch"] + 1000, "time_ms": int(time.time() * 1000)}
    for lie, level in [(forged, "Forged"), (calm, "6.50 m")]:
        for _ in ("before a reload", "after it"):
            wait_until_told(link, lie)
            expect(page.locator(".level")).to_have_text(level)
            expect_major_flood(page, STANDING if lie is forged else r"6.50\sm")
            page.reload()

    link.latest = None
    river.move_to(CALM_MM)
    expect(page.locator(".level")).to_have_text("1.00 m")
    expect(page.locator("#warning-r01")).to_be_hidden()


@BOTH_PAGES
def test_the_page_keeps_a_warning_as_long_as_the_feed_and_then_says_all_clear(
    river, browser, phone, node_modules, path
):
    river.move_to(3012)
    page = phone(path)
    expect(page.locator(".title")).to_have_text("▲ Flood watch")
    river.move_to(2996)
    with browser.new_page() as newcomer, browser.new_page(java_script_enabled=False) as plain:
        newcomer.goto(river.basin.url(path))
        for each in (page, newcomer):
            expect(each.locator(".level")).to_have_text("2.99 m")
            expect(each.locator("#warning-r01")).to_be_visible()
        plain.goto(river.basin.url(path))
        expect(plain.get_by_role("row", name="Mill Bridge")).to_contain_text("Flood watch")

    river.move_to(2899)
    river.move_to(2950)
    with browser.new_page() as newcomer:
        newcomer.goto(river.basin.url(path))
        for each in (page, newcomer):
            expect(each.locator("#clear-r01")).to_have_text(
                re.compile(r"All clear since \d\d:\d\d")
            )
            expect(each.locator("#clear-r01")).to_be_visible()
            expect(each.locator("#warning-r01")).to_be_hidden()
    assert axe_violations(page, node_modules) == []


def test_a_relay_that_does_not_know_of_the_crest_lifts_no_warning(river, link, phone):
    river.move_to(3012)
    page = phone("/")
    expect(page.locator("#warning-r01")).to_be_visible()
    wait_until_told(link, river.move_to(2950))
    page.reload()
    expect(page.locator(".level")).to_have_text("2.95 m")
    expect(page.locator("#warning-r01")).to_be_visible()


def test_a_few_seconds_of_readings_are_not_called_steady(visit, basin):
    before = basin.latest("r02")

    def as_after_an_outage(reaches):
        reaches[1]["earlier"] = before

    basin.next_outcome("r02")
    page = visit("/", prepare=tamper(basin, "/overview.json", as_after_an_outage))
    expect(page.locator("#r07 .check")).to_contain_text("Signature checked")
    expect(page.locator("#r02 .trend")).to_have_text("Trend not known yet")


def test_the_trend_does_not_come_from_the_thinned_hydrograph(visit, basin):
    thinned = tamper(basin, "/reaches/r01/history/10m", lambda it: it.update(readings=[], gaps=[]))
    first = basin.first_reading("r01")
    earlier = tamper(basin, "/reaches/r01/readings.json", lambda it: it.update(earlier=first))
    page = visit("/reaches/r01", prepare=lambda page: (thinned(page), earlier(page)))
    expect(page.locator(".trend")).to_contain_text("Up 30 cm")


def test_silence_since_the_last_reading_is_a_gap_in_the_hydrograph(visit, basin):
    page = visit(
        "/reaches/r01",
        prepare=tamper(basin, "/reaches/r01/history/10m", lambda it: it.update(gaps=[])),
    )
    last = basin.latest()
    page.route("**/latest", lambda route: route.fulfill(json=last))
    expect(page.locator("#caption")).to_contain_text("checked on this device")
    page.clock.set_system_time(time.time() + 120)
    expect(page.locator("#caption")).to_contain_text("gap with no reading")


def test_a_saved_reading_is_checked_like_any_other(river, phone):
    river.move_to(MAJOR_FLOOD_MM)
    forged = river.basin.latest() | {"epoch": 2**50, "level_mm": CALM_MM}
    damaged = f"Storage.prototype.getItem = () => {json.dumps(json.dumps(forged))}"
    expect_major_flood(phone("/reaches/r01", script=damaged), FRESH)


def test_a_browser_that_refuses_storage_still_shows_the_warning(river, phone):
    river.move_to(MAJOR_FLOOD_MM)
    refusing = "Object.defineProperty(window, 'localStorage', { get() { throw new Error() } })"
    expect_major_flood(phone("/reaches/r01", script=refusing), FRESH)


def test_a_first_visitor_is_warned_though_the_reach_has_fallen_silent(river, browser, phone):
    river.move_to(MAJOR_FLOOD_MM)
    river.gauge.broken = True
    wait_for("the reading to age", lambda: b"OUT OF DATE" in get(river.basin.url("/")))
    page = phone("/")
    expect_major_flood(page, STANDING)
    expect(page.locator("#summary")).to_have_text("1 reach at a flood stage, 1 reach out of date.")

    with browser.new_page(java_script_enabled=False) as plain:
        plain.goto(river.basin.url("/"))
        row = plain.get_by_role("row", name="Mill Bridge")
        expect(row).to_contain_text("Major flood OUT OF DATE Go to high ground now.")


def test_vendored_files_are_their_releases_unchanged(node_modules):
    vendored = list((WEB / "vendor").glob("*/*"))
    assert sum(file.name == "LICENSE" for file in vendored) == 2
    for file in vendored:
        (released,) = (node_modules / file.parent.name).rglob(file.name)
        assert file.read_bytes() == released.read_bytes(), file


def test_a_large_basin_is_shown_in_areas_and_no_poll_covers_it_all(browser, node_modules, tmp_path):
    large = small_basin(tmp_path, reaches=42, period_ms=3000)
    with tcp_gauge(FLOOD_MM) as gauge, large as basin:
        example = (ROOT / "examples" / "residents.toml").read_text()
        (basin.directory / "residents.toml").write_text(example)
        basin.use_sensor(gauge.sensor(), "r07")
        basin.up()
        page, problems = browser.new_page(viewport=SMALL_PHONE), []
        page.on("pageerror", problems.append)
        page.clock.install()
        page.goto(basin.url("/"))
        expect(page.locator(".warning")).to_have_text("Mill Bridge: Flood")
        expect(page.locator(".area h2")).to_have_text(
            ["Upper Valley River: Mill Bridge", "Reach r01 to Reach r22", "Reach r23 to Reach r42"]
        )
        is_saved = "navigator.serviceWorker.getRegistration()"
        is_saved += ".then(it => it?.active && caches.match('/')).then(Boolean)"
        wait_for("the page to save itself", lambda: page.evaluate(is_saved))
        assert axe_violations(page, node_modules) == []
        assert [it["reach"] for it in json.loads(get(basin.url("/overview.json")))] == ["r07"]
        gauge.registers = [MAJOR_FLOOD_MM]
        expect(page.locator(".warning")).to_have_text("Mill Bridge: Major flood")

        page.route("**/summary.html", lambda route: route.abort())
        wait_for("silence", lambda: page.clock.fast_forward(30_000) or page.is_visible("#silent"))
        expect(page.locator(".warning")).to_be_visible()
        page.clock.set_system_time(time.time())

        for typed, found in [("MÍLL", 1), ("valley", 1), ("nowhere", 0), ("r3", 10)]:
            page.get_by_role("searchbox").fill(typed)
            expect(page.locator(".area li:visible")).to_have_count(found)
        page.get_by_text("r30").click()
        with page.expect_response("**/areas/r30/overview.json") as poll:
            page.locator("header a").click()
        assert [it["reach"] for it in poll.value.json()] == [f"r{n}" for n in range(23, 43)]
        expect(page.locator("#r42 .check")).to_contain_text("Signature checked")
        basin.kill("relay1")
        page.goto(basin.url("/"))
        expect(page.locator(".area h2")).to_have_count(3)
        page.close()
        assert problems == []
