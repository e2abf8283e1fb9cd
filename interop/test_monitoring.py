"""A basin and a dam, watched by a real Prometheus and through the operator's page in Chromium."""

import json
import re
import subprocess
from types import SimpleNamespace
from urllib.parse import urlencode

import pytest
from playwright.sync_api import expect, sync_playwright

from support.basin import small_basin
from support.system import (
    BASIN,
    PATIENCE_S,
    ROOT,
    free_port,
    get,
    get_json,
    program,
    running,
    status_of,
    wait_for,
    wait_for_port,
)

ALERTS = ROOT / "deploy" / "prometheus" / "alerts.yml"
DASHBOARD = ROOT / "deploy" / "grafana" / "basin.json"
SERVERS = ["w1", "w2", "w3", "w4", "relay1"]

expect.set_options(timeout=PATIENCE_S * 1000)


def prometheus_config(basin, dam: str) -> str:
    """The shipped example, with this basin's addresses and a quicker pace."""
    config = ALERTS.with_name("prometheus.yml").read_text()
    for name in SERVERS:
        config = config.replace(f"{name}.example.org:7000", basin.cluster.processes[name].http)
    config = config.replace("north-dam.example.org:5021", dam).replace('"localhost:9093"', "")
    # This basin has four witnesses.
    config = config.replace(', "w5.example.org:7000"', "")
    assert "example.org" not in config
    return config.replace("/usr/share/basin/alerts.yml", str(ALERTS)).replace("15s", "1s")


@pytest.fixture(scope="module")
def watched(tmp_path_factory):
    """Seven stations, and so a margin of 3. The last test stops the reach."""
    home, prometheus = tmp_path_factory.mktemp("monitoring"), program("prometheus")
    dam, server = (f"127.0.0.1:{free_port()}" for _ in range(2))
    broker = free_port()
    with small_basin(home, stations=7, witnesses=4) as basin, (home / "dam.log").open("w") as log:
        basin.up()
        (home / "r01.pem").write_bytes(basin.key_pem())
        (home / "dam.toml").write_text(f"""
            http = "{dam}"
            evidence_dir = "evidence"
            reaches = [{{ reach = "r01", key_file = "r01.pem", sources = ["{basin.url("")}"] }}]
            mqtt = {{ host = "127.0.0.1", port = {broker}, client_id = "dam", topic = "dam" }}
        """)
        (home / "prometheus.yml").write_text(prometheus_config(basin, dam))
        options = [f"--config.file={home}/prometheus.yml", f"--storage.tsdb.path={home}/tsdb"]

        def query(expression: str) -> list:
            url = f"http://{server}/api/v1/query?{urlencode({'query': expression})}"
            return get_json(url)["data"]["result"]

        with (
            running(program("mosquitto"), "-p", str(broker)),
            running(BASIN, "dam", home / "dam.toml", stderr=log),
            running(prometheus, *options, f"--web.listen-address={server}"),
        ):
            wait_for("every witness's margin", lambda: query("count(basin_margin == 3) == 4"))
            wait_for("a good level", lambda: query("basin_dam_quality * basin_dam_sources_up == 1"))
            yield SimpleNamespace(basin=basin, home=home, dam=dam, server=server, query=query)


def test_every_metric_is_well_formed_and_documented_and_every_one_in_use_exists(watched):
    wait_for("a rate of rise", lambda: watched.query("basin_dam_rise_mm_per_hour"))
    urls = [watched.basin.url("/metrics", name) for name in ("r01-s01", "w1", "relay1")]
    scrapes = [get(url) for url in (*urls, f"http://{watched.dam}/metrics")]
    for scrape in scrapes:
        subprocess.run([program("promtool"), "check", "metrics"], input=scrape, check=True)
    exported = set(re.findall(r"^# TYPE (\S+)", b"".join(scrapes).decode(), re.MULTILINE))
    reference = (ROOT / "docs" / "metrics.md").read_text()
    # Nobody has been blamed, no reach is parked or closed, and no site supplies its own figures.
    absent = {"basin_blames_total", "basin_parked", "basin_closed"}
    absent |= {"basin_station_claimed_battery_volts", "basin_station_claimed_signal_dbm"}
    assert exported | absent == set(re.findall(r"\n\| `(\w+)`", reference))
    assert set(re.findall(r"basin_\w+", ALERTS.read_text() + DASHBOARD.read_text())) <= exported


def test_a_lost_station_shows_on_the_page_and_the_dashboard_and_pages_before_the_stop(watched):
    basin, port = watched.basin, free_port()
    with (
        running(BASIN, "fleet", basin.directory, "--serve", f"127.0.0.1:{port}") as server,
        sync_playwright() as playwright,
    ):
        wait_for_port(port)
        flags = ["--no-proxy-server"]
        page = playwright.chromium.launch(
            executable_path=program("chromium"), args=flags
        ).new_page()
        page.clock.install()
        page.goto(f"http://127.0.0.1:{port}/?q=nobody")
        expect(page.get_by_text("No reach matches")).to_be_visible()
        page.get_by_role("searchbox").fill("R01-S07")
        page.get_by_role("button", name="Find").click()
        page.get_by_role("link", name="r01").click()
        basin.kill("r01-s07")
        expect(page.locator("tbody tr").first).to_contain_text(re.compile(r"r01-s07\s+offline"))
        server.kill()
        server.wait()
        page.clock.run_for(30_000)
        expect(page.get_by_role("alert")).to_be_visible()

    for alert in ('"BasinMarginThin",severity="page"', '"BasinStationOut",station="r01-s07"'):
        wait_for(alert, lambda alert=alert: watched.query(f"ALERTS{{alertname={alert}}}"))
    assert not watched.query('ALERTS{alertname="BasinReachNotSigning"}')
    for panel in json.loads(DASHBOARD.read_text())["panels"]:
        expression = panel["targets"][0]["expr"].replace("$reach", ".+")
        wait_for(panel["title"], lambda expression=expression: watched.query(expression))
    groups = get_json(f"http://{watched.server}/api/v1/rules")["data"]["groups"]
    assert {rule["health"] for group in groups for rule in group["rules"]} == {"ok"}


def test_a_dam_tells_when_its_reach_stops(watched):
    health, log = f"http://{watched.dam}/healthz", watched.home / "dam.log"
    wait_for("a healthy dam", lambda: status_of(health) == 200)
    for number in range(1, 5):
        watched.basin.kill(f"r01-s0{number}")
    wait_for("503", lambda: status_of(health) == 503)
    # If a tick falls among the deaths, that epoch has a bracket and no reading.
    line = re.compile('WARN.*quality="missed" was="(good|bracketed)"')
    wait_for("the line", lambda: line.search(log.read_text()))
    wait_for("the alert", lambda: watched.query('ALERTS{alertname="BasinDamLevelNotGood"}'))
    watched.basin.kill("relay1")
    wait_for("no source", lambda: watched.query("basin_dam_sources_up == 0"))
