"""The Python package as pip installs it, TLS, and pages of another origin, on one real basin."""

import contextlib
import csv
import importlib
import os
import re
import shutil
import socket
import subprocess
import sys
import threading
from datetime import timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import islice

import pytest
from playwright.sync_api import sync_playwright

from support.basin import small_basin
from support.cache import nginx
from support.certificate import write_certificate
from support.clock import Clock
from support.dam import GOOD, run_dam
from support.system import BASIN, ROOT, free_port, get, get_json, program, running, wait_for


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    site = tmp_path_factory.mktemp("site")
    install = "-m", "pip", "install", "-q", "--no-deps", "--no-build-isolation", f"--target={site}"
    subprocess.run([sys.executable, *install, ROOT / "clients" / "python"], check=True)
    sys.path.append(str(site))
    return importlib.import_module("basin_client")


@pytest.fixture(scope="module")
def basin(tmp_path_factory):
    with small_basin(tmp_path_factory.mktemp("clients"), relays=2) as basin:
        basin.up()
        basin.key = basin.directory / "r01.pem"
        basin.key.write_bytes(basin.key_pem())
        basin.first = basin.first_reading("r01")["epoch"]
        wait_for("some history", lambda: len(signed(basin, basin.latest()["epoch"])) >= 5)
        yield basin


def signed(basin, last):
    outcomes = get_json(basin.url(f"/v1/reaches/r01/epochs?from={basin.first}&to={last}"))
    return [(it["epoch"], it["level_mm"]) for it in outcomes if it["status"] == "signed"]


@contextlib.contextmanager
def liar(basin, edit):
    """Passes on the relay's answers, edited. Its stream is empty."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            body = b"" if self.path.endswith("stream") else get(basin.url(self.path))
            self.send_response(200)
            self.end_headers()
            with contextlib.suppress(ConnectionError):
                self.wfile.write(edit(body))

        def log_message(self, *_):
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


LIES = {
    "forges": lambda body: re.sub(rb"[\w+/]{86}==", b"A" * 86 + b"==", body),
    "denies": lambda body: body.replace(b"signed", b"missed"),
    "babbles": lambda _: b"[" * 2_000_000,
    "says null": lambda _: b"null",
}


@pytest.mark.parametrize("lie", LIES)
def test_one_honest_source_gives_every_reading_beside_a_liar(client, basin, lie):
    with liar(basin, LIES[lie]) as address:
        reach = client.Reach("r01", basin.key, [address, basin.url("")])
        readings = list(islice(reach.stream(after=basin.first - 1), 5))
        frame = reach.history(readings[0].time, readings[-1].time)
        assert reach.latest().epoch >= readings[-1].epoch
    truth = signed(basin, readings[-1].epoch)
    assert [(it.epoch, it.level_mm) for it in readings] == truth
    assert list(zip(frame.epoch, frame.level_mm, strict=True)) == truth
    assert list(frame.index) == [it.time for it in readings]


def test_a_stream_loses_no_epoch_to_a_frozen_source_and_a_relay_that_restarts(client, basin):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        sources = [f"127.0.0.1:{frozen.getsockname()[1]}", basin.url("", "relay2")]
        stream = client.Reach("r01", basin.key, sources, timeout_s=1).stream()
        first = next(stream)
        basin.kill("relay2")
        basin.next_outcome()
        basin.start("relay2")
        readings = [first, *islice(stream, 4)]
    wait_for("the other relay", lambda: basin.latest()["epoch"] >= readings[-1].epoch)
    assert [(it.epoch, it.level_mm) for it in readings] == signed(basin, readings[-1].epoch)[-5:]


def test_the_witnesses_votes_take_a_stream_past_missed_epochs_while_a_source_is_down(
    client, tmp_path
):
    with small_basin(tmp_path, witnesses=4) as basin:
        basin.up()
        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        wait_for("a voucher", lambda: get_json(basin.url("/v1/reaches/r01/voucher", "w1")))
        stations = ["r01-s01", "r01-s02"]
        list(map(basin.kill, stations))
        missed = basin.next_outcome()
        assert missed["status"] == "missed"
        epoch, url = missed["epoch"], basin.url("/v1/reaches/r01/", "w1")
        voucher = client.proofs.check_voucher(
            "r01", client.reading.load_key(key), get_json(url + "voucher")
        )
        proof = wait_for(
            "a proof", lambda: get_json(f"{url}proofs/missed?from={epoch}&to={epoch}")
        )[0]
        assert epoch in client.proofs.check_missed(voucher, proof)
        for false in [
            {"roster": bytes(32)},
            {"witnesses": voucher.witnesses * 2},
            {"from_epoch": epoch + 1},
        ]:
            assert not client.proofs.check_missed(voucher._replace(**false), proof)
        list(map(basin.start, stations))
        reach = client.Reach("r01", key, [f"127.0.0.1:{free_port()}", basin.url("")])
        assert next(reach.stream(after=epoch - 1)).epoch > epoch
        first = get_json(basin.url("/v1/reaches"))[0]["first_epoch"]
        start = client.reading.load_key(key), get_json(url + "proofs/key")["proof"]
        assert client.proofs.check_start(voucher, *start) == first
        assert client.proofs.check_start(voucher._replace(roster=bytes(32)), *start) == 0
        assert next(reach.stream(after=0)) == next(reach.stream(after=first - 1))
        assert get_json(f"{url}pages?from={epoch}&to={epoch}") == []


def test_no_order_holds_a_stream_until_the_next_page_while_a_source_is_down(client, tmp_path):
    with small_basin(tmp_path, witnesses=5) as basin:
        basin.up()
        (key := tmp_path / "r01.pem").write_bytes(basin.key_pem())
        url, stations = basin.url("/v1/reaches/r01/"), ["r01-s01", "r01-s02"]
        wait_for("a voucher", lambda: get_json(url + "voucher"))
        list(map(basin.kill, stations))
        missed = basin.next_outcome()
        assert missed["status"] == "missed"
        list(map(basin.start, stations))
        first = get_json(basin.url("/v1/reaches"))[0]["first_epoch"]
        (listed := tmp_path / "list.csv").write_text(
            "action,reach,name,value\nset,r01,tolerance_mm,400\n"
        )
        basin.command("swap", f"--list={listed}")
        wait_for("the next voucher", lambda: get_json(url + "voucher")["generation"])
        reach = client.Reach("r01", key, [f"127.0.0.1:{free_port()}", basin.url("")])
        assert next(reach.stream(after=missed["epoch"] - 1)).epoch > missed["epoch"]
        assert next(reach.stream(after=0)) == next(reach.stream(after=first - 1))
        assert get_json(f"{url}pages?from={first}&to={first}") == []


def test_a_step_thins_the_history_and_an_empty_span_gives_an_empty_frame(client, basin):
    reach = client.Reach("r01", basin.key, basin.url(""))
    end = reach.latest().time
    whole, thin = (reach.history(end - timedelta(days=1), end, step) for step in (None, 3))
    assert list(thin.epoch) == list(whole.groupby(whole.time_ms // 3000).epoch.min())
    assert 1 < len(thin) < len(whole)
    assert reach.history("2001-01-01", "2001-01-02").empty


def test_mistakes_and_faults_are_named(client, basin):
    down = f"127.0.0.1:{free_port()}"
    with liar(basin, LIES["forges"]) as forger:
        reach = client.Reach("r01", basin.key, [down, forger])
        with pytest.raises(client.Unavailable, match=f"{down}: .*Conn.*{forger}: not a reading"):
            reach.latest()
    genuine = basin.latest()
    for clue, mistake in {
        "like 'r07'": lambda: client.Reach("../r01", basin.key, down),
        "not an Ed25519": lambda: client.Reach("r01", __file__, down),
        "host:port": lambda: client.Reach("r01", basin.key, "ftp://relay"),
        "is after": lambda: reach.history("2027-02-01", "2027-01-01"),
        "not a date": lambda: reach.history(1799396123, 1799396124),
        "`step`": lambda: reach.history("2027-01-01", "2027-02-01", "15min"),
        "not a reading": lambda: reach.verify(genuine | {"level_mm": genuine["level_mm"] + 0.5}),
    }.items():
        with pytest.raises(ValueError, match=clue):
            mistake()


def test_the_readmes_example_runs(client, basin):
    readme = (ROOT / "clients" / "python" / "README.md").read_text()
    code = re.search(r"```python\n(.*?)```", readme, re.S)[1].replace("r07", "r01")
    code = re.sub(r"sources=\[.*\]", f"sources={[basin.url('')]}", code)
    env = os.environ | {"PYTHONPATH": os.path.dirname(client.__path__[0])}
    options = {"cwd": basin.directory, "env": env, "stdout": subprocess.PIPE, "text": True}
    with running(sys.executable, "-uc", code, **options) as example:
        assert any(re.fullmatch(r"\S+ \S+\+00:00 -?\d+\n", line) for line in example.stdout)


@pytest.fixture
def tls(basin, tmp_path, request):
    """The relay behind TLS, and an environment that trusts its certificate.

    That is valid for two days around now, or around so many days from now.
    """
    cert, key, port = tmp_path / "cert.pem", tmp_path / "key.pem", free_port()
    write_certificate(cert, key, getattr(request, "param", 0))
    front = f"OPENSSL-LISTEN:{port},bind=127.0.0.1,fork,verify=0,cert={cert},key={key}"
    with running(program("socat"), front, f"TCP:{basin.cluster.processes['relay1'].http}"):
        wait_for("TLS", lambda: socket.create_connection(("127.0.0.1", port))).close()
        yield f"https://127.0.0.1:{port}", os.environ | {"SSL_CERT_FILE": str(cert)}


def test_a_dam_and_watch_follow_a_relay_over_tls(basin, tls, tmp_path):
    url, env = tls
    with run_dam(tmp_path / "dam", basin.key_pem(), None, [url], env=env) as dam:
        dam.wait_until(quality=GOOD)
    with running(BASIN, "watch", url, env=env, stdout=subprocess.PIPE, text=True) as watch:
        assert any("r01" in line for line in watch.stdout)


@pytest.mark.parametrize("tls", [-400, 400], indirect=True)
def test_a_certificate_outside_its_dates_is_refused(tls):
    url, env = tls
    watch = subprocess.run([BASIN, "watch", url], env=env, capture_output=True, timeout=60)
    assert b"certificate" in watch.stderr


class SourceLost(Exception):
    pass


@pytest.mark.xfail(strict=True, raises=SourceLost, reason="TLS goes by the dam's own clock")
def test_known_issue_a_dam_with_a_wrong_clock_keeps_its_https_source(basin, tls, tmp_path):
    url, env = tls
    key = basin.key_pem()
    with Clock(tmp_path, -400 * 86_400).for_new_processes():
        env = env | os.environ | {"SSL_CERT_FILE": env["SSL_CERT_FILE"]}
    with run_dam(tmp_path / "secure", key, None, [url], env=env) as secure:
        with run_dam(tmp_path / "plain", key, None, [basin.url("")], env=env) as plain:
            heartbeat = plain.wait_until(quality=GOOD).heartbeat
            wait_for("two more levels", lambda: plain.block().heartbeat >= heartbeat + 2)
        if secure.block().quality != GOOD:
            raise SourceLost


def test_an_untrusted_certificate_is_refused_by_name(tls):
    result = subprocess.run([BASIN, "watch", tls[0]], capture_output=True, text=True, timeout=60)
    assert result.returncode != 0 and "certificate" in result.stderr


RESUME = """async ([url, after]) => {
    const source = new EventSource(`${url}?after=${after}`);
    const event = await new Promise((ok, fail) => { source.onmessage = ok; source.onerror = fail });
    source.close();
    const answer = await fetch(url, {headers: {"Last-Event-ID": after}});
    const text = new TextDecoder().decode((await answer.body.getReader().read()).value);
    return [event.lastEventId, text.match(/^id: ?(\\d+)/m)[1]].map(Number);
}"""


def test_a_page_of_another_origin_resumes_a_stream(basin, tmp_path):
    relay = basin.cluster.processes["relay1"].http
    with nginx(tmp_path / "nginx", relay, relay) as cache, sync_playwright() as playwright:
        options = {"executable_path": program("chromium"), "args": ["--no-proxy-server"]}
        page = playwright.chromium.launch(**options).new_page()
        page.goto(basin.url("/v1/reaches", "w1"))
        for server in basin.url(""), cache:
            url = f"{server}/v1/reaches/r01/stream"
            assert page.evaluate(RESUME, [url, basin.first]) == [basin.first + 1] * 2


def test_history_and_reports_come_whole_through_the_shipped_cache(client, basin, tmp_path):
    relay = basin.cluster.processes["relay1"].http
    direct = client.Reach("r01", basin.key, relay)
    last = direct.latest()
    span = last.time - timedelta(hours=1), last.time
    with nginx(tmp_path / "nginx", relay, relay) as cache:
        assert client.Reach("r01", basin.key, cache).history(*span).equals(direct.history(*span))
        evidence = get_json(f"{cache}/v1/reaches/r01/epochs/{last.epoch}/reports")
    assert evidence["level_mm"] == last.level_mm and len(evidence["reports"]) >= 2


def test_the_list_of_reports_has_a_reading_that_the_first_relay_denies(basin, tmp_path):
    desk = shutil.copytree(basin.directory / "charters", tmp_path / "desk")
    with (
        liar(basin, lambda it: LIES["denies"](it) if one < other else it) as one,
        liar(basin, lambda it: LIES["denies"](it) if other < one else it) as other,
    ):
        subprocess.run([BASIN, "enrol", desk, "--relays", f"{one},{other}"], check=True)
        listed = subprocess.check_output([BASIN, "reports", desk, "--keys", basin.directory])
    rows = list(csv.DictReader(listed.decode().splitlines()))
    assert any(it["reading_status"] == "signed" for it in rows)
    denied = {int(it["epoch"]) for it in rows if it["reading_status"] == "missed"}
    assert not denied & dict(signed(basin, basin.latest()["epoch"])).keys()


def test_a_reach_is_found_by_position_once_the_authority_has_signed_one(basin, tmp_path):
    (tmp_path / "list.csv").write_text(
        "action,reach,name,value\nset,r01,position,30.0533 -99.1634\n"
    )
    authority = basin.directory / "authority.key"
    for command in (
        ["plan", basin.directory, "list.csv", "-o", "plan"],
        ["order", "sign", "plan", "-o", "orders", "--authority", authority, "--yes"],
        ["order", "send", "orders", "--dir", basin.directory],
    ):
        subprocess.run([BASIN, *command], cwd=tmp_path, check=True)
    url = basin.url("/v1/edr/collections/levels/position?coords=POINT(-99%2030)")
    axes = wait_for("its position", lambda: get_json(url))["domain"]["axes"]
    assert axes["x"]["values"] + axes["y"]["values"] == pytest.approx([-99.1634, 30.0533])
    assert axes["t"]["values"]
    assert get(url.replace("-99%2030", "30%20-89")) == b""


def test_edr_answers_have_the_members_that_the_standard_requires(basin) -> None:
    levels = basin.url("/v1/edr/collections/levels")
    assert get_json(levels)["parameter_names"]["level_mm"]["observedProperty"]["id"] == "level_mm"
    place = get_json(f"{levels}/locations")["features"][0]["properties"]
    assert place["label"] == "r01"
    series = basin.url(f"{place['edrqueryendpoint']}?datetime={place['datetime']}")
    assert get_json(series)["domain"]["axes"]["t"]["values"][0] == place["datetime"].split("/")[0]
