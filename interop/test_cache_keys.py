"""What strangers can make the shipped cache ask of a relay, for which a small server stands in."""

import contextlib
import http.client
import re
import threading
import time
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from support.cache import nginx
from support.system import (
    PATIENCE_S,
    ROOT,
    free_port,
    get,
    program,
    running,
    status_of,
    wait_for,
    wait_for_port,
)

FEED, LATEST, HISTORY = "/alerts.atom", "/v1/reaches/r01/latest", "/reaches/r01/history/24h"


class Relay(BaseHTTPRequestHandler):
    """A stranger can spoil one refresh after another. One that is held back stands for that."""

    def do_GET(self):
        news = self.server.news
        self.server.asked.append(self.path)
        if len(self.server.asked) == 2:
            self.server.may_answer.wait(PATIENCE_S)
        if self.server.is_failing:
            return
        self.send_response(200)
        self.send_header("Cache-Control", f"s-maxage={self.server.keep_s}")
        self.send_header("Content-Length", str(len(news)))
        self.end_headers()
        self.wfile.write(news)


@pytest.fixture
def relay():
    with ThreadingHTTPServer(("127.0.0.1", 0), Relay) as relay:
        relay.news, relay.keep_s, relay.is_failing = b"calm", 1, False
        relay.asked, relay.may_answer = [], threading.Event()
        threading.Thread(target=relay.serve_forever).start()
        yield relay
        relay.may_answer.set()
        relay.shutdown()


@pytest.fixture
def cache(relay, tmp_path):
    address = f"127.0.0.1:{relay.server_port}"
    with nginx(tmp_path / "nginx", address, address) as cache:
        yield cache


@pytest.mark.parametrize("path", [FEED, LATEST])
def test_a_refresh_that_brings_nothing_keeps_no_old_answer_in_service(relay, cache, path):
    assert get(cache + path) == b"calm"
    relay.news = b"flood"
    time.sleep(relay.keep_s + 1.1)
    stranger = http.client.HTTPConnection(cache.removeprefix("http://"))
    stranger.request("GET", path)
    wait_for("the stranger's request", lambda: len(relay.asked) == 2)
    assert get(cache + path) == b"flood"
    stranger.close()


@pytest.mark.parametrize("path", [FEED, LATEST, HISTORY])
def test_a_query_string_gets_nobody_past_the_cache(relay, cache, path):
    relay.keep_s = 3600
    relay.may_answer.set()
    assert [get(f"{cache}{path}?{number}") for number in range(3)] == [b"calm"] * 3
    assert relay.asked == [path]


def status_as_spelt(cache: str, path: str) -> int:
    with contextlib.closing(http.client.HTTPConnection(cache.removeprefix("http://"))) as stranger:
        stranger.request("GET", path)
        return stranger.getresponse().status


def test_a_fragment_gets_nobody_past_the_cache(relay, cache):
    relay.may_answer.set()
    assert [status_as_spelt(cache, f"{it}#1") for it in (FEED, LATEST, HISTORY)] == [400] * 3
    assert relay.asked == []


def test_no_length_of_address_makes_the_cache_shun_the_relays(relay, cache):
    relay.may_answer.set()
    relay.keep_s = f"1, padding={'a' * 400}"
    for length in range(100, 8000, 50):
        status = status_as_spelt(cache, "/v1/reaches?".ljust(length, "a"))
        assert status in (200, 400), length
    assert get(cache + FEED) == b"calm"


@pytest.mark.parametrize("path", [FEED, LATEST, "/alerts/r01/1", "/v1/reaches/r01/epochs/1"])
def test_relays_that_have_both_failed_are_used_again_as_soon_as_they_answer(relay, cache, path):
    relay.may_answer.set()
    relay.is_failing = True
    assert status_of(cache + path) == 502
    relay.is_failing = False
    assert get(cache + path) == b"calm"


def test_the_cache_takes_an_ipv6_network_for_one_client(tmp_path):
    """The realip module stands in for clients with those addresses."""
    site = (ROOT / "deploy/nginx/basin.conf").read_text()
    maps = re.findall(r"^map \S+ \$basin_(?:client|network) \{.*?^\}", site, re.DOTALL | re.M)
    port = free_port()
    server = f"""server {{ listen 127.0.0.1:{port}; set_real_ip_from 127.0.0.1;
        return 200 $basin_client; }}"""
    kinds = "client_body", "proxy", "fastcgi", "uwsgi", "scgi"
    http = "access_log off;" + "".join(f"{kind}_temp_path {kind};" for kind in kinds)
    main = "daemon off; master_process off; pid pid; events {}"
    (tmp_path / "nginx.conf").write_text(f"{main} http {{ {http} {' '.join(maps)} {server} }}")

    def key_of(address):
        request = urllib.request.Request(f"http://127.0.0.1:{port}", headers={"X-Real-IP": address})
        with urllib.request.urlopen(request, timeout=60) as answer:
            return answer.read()

    with running(program("nginx"), "-e", "stderr", "-c", "nginx.conf", "-p", tmp_path):
        wait_for_port(port)
        assert key_of("2001:db8:0:a::1") == key_of("2001:db8:0:a:ffff::a")
        others = "2001:db8:0:a::1", "2001:db8:0:b::1", "192.0.2.1", "192.0.2.2"
        assert len({key_of(it) for it in others}) == 4
