"""A relay tells the agency's own system, here a small HTTP server, of floods and silences."""

import contextlib
import json
import ssl
import subprocess
import threading
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import capvalidator
import feedparser
from playwright.sync_api import expect, sync_playwright

from support.basin import SmallBasin, small_basin
from support.gauge import tcp_gauge
from support.system import PATIENCE_S, ROOT, free_port, get, get_json, program, wait_for

expect.set_options(timeout=PATIENCE_S * 1000)


class Agency(ThreadingHTTPServer):
    """It answers every post with `status`, and keeps those that it has taken."""

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", free_port()), Desk)
        self.status = 204
        self.refused_stage = ""
        self.taken: list[dict] = []

    def told(self) -> list[tuple[str, str | None]]:
        """Each notice once."""
        return list({it["id"]: (it["kind"], it["stage"]) for it in self.taken}.values())


class Desk(BaseHTTPRequestHandler):
    server: Agency

    def do_POST(self) -> None:
        notice = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        request = self.path, self.headers["Authorization"], self.headers["Content-Type"]
        is_known = request == ("/in/?from=basin", "Bearer secret", "application/json")
        status = self.server.status if is_known else 401
        if notice["stage"] == self.server.refused_stage:
            status = 400
        if not self.headers["User-Agent"]:
            status = 403
        if status in (200, 204):
            self.server.taken.append(notice)
        self.send_response(status)
        # As a gateway may.
        for number in range(150):
            self.send_header("Set-Cookie", f"part{number}={'a' * 200}")
        if status == 200:
            # A body that never comes.
            self.send_header("Content-Length", "1")
        self.end_headers()


@contextlib.contextmanager
def agency_of(basin: SmallBasin, more: str = "") -> Iterator[Agency]:
    """The top stage is the duty officer's, and the all clear waits 6 s."""
    with Agency() as agency:
        threading.Thread(target=agency.serve_forever, daemon=True).start()
        example = (ROOT / "examples" / "residents.toml").read_text().replace("r07", "r01")
        example = example.replace('response = "Evacuate"', "notify_only = true")
        (basin.directory / "token").write_text("secret\n")
        (basin.directory / "residents.toml").write_text(f"""
            {example.replace("hysteresis_mm = 100", "all_clear_after_s = 6")}
            [notify]
            url = "http://127.0.0.1:{agency.server_port}/in/?from=basin"
            token_file = "token"
            silent_after_s = 10
            {more}
        """)
        try:
            yield agency
        finally:
            agency.shutdown()


def warnings(basin: SmallBasin) -> str:
    return " ".join(get_json(basin.url("/v1/reaches/r01/status"))["warnings"])


def test_notices_outlast_a_dead_receiver_and_a_killed_relay(tmp_path: Path) -> None:
    german = (ROOT / "examples" / "wording-de.toml").read_text()
    with (
        tcp_gauge(1000) as gauge,
        small_basin(tmp_path) as basin,
        agency_of(basin, german) as agency,
    ):

        def river_goes_to(level_mm: int, title: str) -> None:
            gauge.registers = [level_mm]
            feed = basin.url("/alerts.atom")
            wait_for(title, lambda: title.encode() in get(feed))

        agency.status = 503
        basin.use_sensor(gauge.sensor())
        basin.up()
        river_goes_to(6500, "Mill Bridge: Flood<")
        river_goes_to(1000, "Entwarnung")
        wait_for("the complaint", lambda: "HTTP 503" in warnings(basin))
        saved = next(basin.config_file("relay1").parent.rglob("notices-r01.json"))
        wait_for("the saved queue", lambda: "Entwarnung" in saved.read_text())
        basin.kill("relay1")
        agency.status = 204
        basin.start("relay1")
        flood = [("alert", "Flood"), ("stage", "Major flood"), ("stage", None), ("alert", None)]
        wait_for("the notices", lambda: agency.told() == flood)
        assert [it["superseded"] for it in agency.taken] == [True, True, False, False]
        assert "Go to high ground now." in agency.taken[1]["text"]
        assert capvalidator.check_schema(agency.taken[3]["cap"].encode()).passed
        feed = get(basin.url("/alerts.atom"))
        assert [it.title_detail.language for it in feedparser.parse(feed).entries] == ["de", "de"]
        assert b"Major" not in feed + get(basin.url("/reaches/r01"))

        for name in "r01-s01", "r01-s02":
            basin.kill(name)
        wait_for("the silence", lambda: agency.told()[4:] == [("silent", None)])
        basin.start("r01-s01")
        wait_for("its end", lambda: agency.told()[5:] == [("resumed", None)])
        assert "notices" not in warnings(basin)


def test_the_page_waits_for_the_all_clear_and_a_refused_notice_holds_back_no_other(
    tmp_path: Path,
) -> None:
    with (
        sync_playwright() as playwright,
        tcp_gauge(3500) as gauge,
        small_basin(tmp_path) as basin,
        agency_of(basin) as agency,
    ):
        agency.refused_stage = "Flood watch"
        basin.use_sensor(gauge.sensor())
        basin.up()
        wait_for("the complaint", lambda: "HTTP 400" in warnings(basin))
        agency.status = 200
        page = playwright.chromium.launch(executable_path=program("chromium")).new_page()
        page.goto(basin.url("/reaches/r01"))
        expect(page.locator("#warning-r01")).to_contain_text("Flood watch")
        gauge.registers = [1000]
        expect(page.locator("#warning-r01")).to_contain_text("stayed low for 6 s")
        expect(page.locator("#clear-r01")).to_contain_text("All clear since")
        expect(page.locator("#warning-r01")).to_be_hidden()
        wait_for("the all clear", lambda: agency.told() == [("alert", None)])
        agency.refused_stage = ""
        wait_for("the refused notice", lambda: agency.told()[1:] == [("alert", "Flood watch")])
        assert [it["superseded"] for it in agency.taken] == [False, True]
        wait_for("its delivery", lambda: "notices" not in warnings(basin))


def test_a_certificate_that_is_an_authoritys_gets_advice(tmp_path: Path, monkeypatch) -> None:
    cert, key = tmp_path / "cert.pem", tmp_path / "key.pem"
    make = "req -x509 -newkey rsa:2048 -nodes -subj /CN=agency -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([program("openssl"), *make.split(), "-keyout", key, "-out", cert], check=True)
    monkeypatch.setenv("SSL_CERT_FILE", str(cert))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(cert, key)
    with tcp_gauge(3500) as gauge, small_basin(tmp_path) as basin, agency_of(basin) as agency:
        agency.socket = tls.wrap_socket(agency.socket, server_side=True)
        settings = basin.directory / "residents.toml"
        settings.write_text(settings.read_text().replace("http://127", "https://127"))
        basin.use_sensor(gauge.sensor())
        basin.up()
        wait_for("the advice", lambda: "CA:FALSE" in warnings(basin))
