"""Clients of a real basin, which have one honest relay and one that is slow or lies."""

import contextlib
import csv
import http.client
import importlib
import json
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from itertools import groupby
from pathlib import Path
from types import ModuleType
from urllib.request import urlopen

import pytest

from support.basin import SmallBasin, small_basin
from support.dam import BRACKETED, GOOD, Block, Dam, run_dam
from support.system import BASIN, ROOT, get_json, wait_for

Edit = Callable[[str, bytes], bytes]
Lines = Callable[[Iterator[bytes]], Iterator[bytes]]
Instead = Callable[[BaseHTTPRequestHandler], bool]


@contextlib.contextmanager
def relay_that(
    basin: SmallBasin,
    edit: Edit = lambda _, body: body,
    stream: Lines = lambda lines: lines,
    instead: Instead = lambda _: False,
) -> Iterator[str]:
    """Passes on the first relay's answers by way of `edit`, and its streams by way of `stream`.

    `instead` sees each request first, and returns whether it has dealt with it.
    """

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            relay = http.client.HTTPConnection(basin.cluster.processes["relay1"].http)
            with contextlib.suppress(OSError, http.client.HTTPException), contextlib.closing(relay):
                if instead(self):
                    return
                relay.request("GET", self.path, headers=dict(self.headers))
                answer = relay.getresponse()
                is_a_stream = self.path.endswith("/stream")
                parts = stream(iter(answer)) if is_a_stream else [edit(self.path, answer.read())]
                self.send_response(answer.status)
                self.end_headers()
                for part in parts:
                    self.wfile.write(part)

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        try:
            yield f"127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def set_gauges(basin: SmallBasin, count: int, level_mm: int) -> None:
    for number in range(1, count + 1):
        trace = basin.directory / "traces" / f"r01-s{number:02}.csv"
        trace.write_text(f"seconds,level_mm\n0,{level_mm}\n")


def order(basin: SmallBasin, *rows: str) -> None:
    sheet = basin.directory.with_name("list.csv")
    sheet.write_text("\n".join(rows))
    basin.command("swap", f"--list={sheet}")
    basin.reread_cluster()


def voucher(basin: SmallBasin) -> dict:
    return get_json(basin.url("/v1/reaches/r01/voucher"))


def up_with_its_key(basin: SmallBasin) -> Path:
    basin.up()
    (key := basin.directory / "r01.pem").write_bytes(basin.key_pem())
    wait_for("a voucher", lambda: voucher(basin))
    return key


def test_a_relay_with_an_old_voucher_hides_no_station_from_the_list_of_reports(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path) as basin:
        set_gauges(basin, 7, 3000)
        up_with_its_key(basin)
        old = voucher(basin)
        del old["roster_text"]
        order(basin, "out,in", *(f",r01-s0{it}" for it in range(4, 8)))
        wait_for("the new voucher", lambda: len(voucher(basin)["stations"]) == 7)

        def full_epoch() -> dict | None:
            epoch = basin.latest()["epoch"] - 1
            listed = get_json(basin.url(f"/v1/reaches/r01/epochs/{epoch}/reports"))
            return listed if len(listed["reports"]) == 7 and listed["status"] == "signed" else None

        time_ms = wait_for("seven reports", full_epoch)["time_ms"]
        moment = time.strftime("%FT%T", time.gmtime(time_ms // 1000)) + f".{time_ms % 1000:03}Z"

        def as_before_the_growth(path: str, body: bytes) -> bytes:
            if "/reports?" not in path:
                return body
            founders = {it["name"] for it in old["stations"]}
            entries = json.loads(body)
            for entry in entries:
                entry["voucher"] = old
                entry["reports"] = [it for it in entry["reports"] if it["station"] in founders]
            return json.dumps(entries).encode()

        def listed_stations(*relays: str) -> int:
            desk = shutil.copytree(basin.directory / "charters", tmp_path / f"desk{len(relays)}")
            subprocess.run([BASIN, "enrol", desk, "--relays", ",".join(relays)], check=True)
            span = ["--from", moment, "--to", moment]
            text = subprocess.check_output(
                [BASIN, "reports", desk, "--keys", basin.directory, *span]
            )
            return len({it["station"] for it in csv.DictReader(text.decode().splitlines())})

        with relay_that(basin) as honest:
            assert listed_stations(honest) == 7

        def lie_if_first(own: int) -> Edit:
            return lambda path, body: (
                as_before_the_growth(path, body) if both[own] == min(both) else body
            )

        with relay_that(basin, lie_if_first(0)) as one, relay_that(basin, lie_if_first(1)) as other:
            both = [one, other]
            assert listed_stations(*sorted(both)) == 7


def test_no_cache_may_keep_a_voucher_whose_roster_is_about_to_end(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5) as basin, ThreadPoolExecutor() as pool:
        up_with_its_key(basin)
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,20\n10000,10020\n")
        kept = []

        def is_new() -> bool:
            with urlopen(basin.url("/v1/reaches/r01/voucher")) as answer:
                kept.append("max-age=1" in answer.headers["cache-control"])
                return json.load(answer)["generation"] > 0

        done = pool.submit(
            order, basin, "action,reach,name,value", "calibrate,r01,r01-s01,table.csv"
        )
        wait_for("the new voucher", is_new)
        done.result()
    assert [it for it, _ in groupby(kept)] == [True, False, True]


def poll(dam: Dam, blocks: list[Block], done: threading.Event) -> None:
    while not done.wait(0.05):
        blocks.append(dam.block())


@contextlib.contextmanager
def polled(dam: Dam) -> Iterator[list[Block]]:
    blocks: list[Block] = []
    done = threading.Event()
    (thread := threading.Thread(target=poll, args=[dam, blocks, done])).start()
    try:
        yield blocks
    finally:
        done.set()
        thread.join()


def junk_on_a_new_scale(lines: Iterator[bytes]) -> Iterator[bytes]:
    """Passes outcomes on. Soon after a new scale's first reports, it sends 512 of no station."""
    seen = 0
    for line in lines:
        if b'"status"' in line:
            yield line + b"\n"
        elif b'"station"' in line:
            report = json.loads(line.removeprefix(b"data:"))
            if report["epoch"] == report.get("scale") and (seen := seen + 1) == 3:
                time.sleep(0.3)
                junk = json.dumps(report | {"station": "nobody"})
                yield f"event: report\ndata: {junk}\n\n".encode() * 512


def delaying(leaf: str, delay_s: float) -> Instead:
    def delay(request: BaseHTTPRequestHandler) -> bool:
        time.sleep(delay_s if leaf in request.path else 0)
        return False

    return delay


def test_a_lying_source_costs_a_dam_no_epoch_at_a_calibration(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=5000) as basin:
        set_gauges(basin, 3, 1000)
        basin.up()
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,20\n10000,10020\n")
        with (
            relay_that(basin, instead=delaying("/voucher", 1.5)) as honest,
            relay_that(
                basin, stream=junk_on_a_new_scale, instead=lambda it: "/stream" not in it.path
            ) as liar,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [honest, liar]) as dam,
        ):
            dam.wait_until(quality=GOOD)
            with polled(dam) as blocks:
                rows = [f"calibrate,r01,r01-s0{it},table.csv" for it in (1, 2, 3)]
                order(basin, "action,reach,name,value", *rows)
                wait_for("the new voucher", lambda: voucher(basin)["generation"])
                first = voucher(basin)["from_epoch"]
                wait_for("a later level", lambda: blocks[-1].epoch > first)
    assert first in {it.epoch for it in blocks if it.quality in (GOOD, BRACKETED)}


def test_a_dams_epoch_does_not_go_back_when_it_learns_the_time_better(
    tmp_path: Path,
) -> None:
    """Nobody lies here. One relay is slow, and the other is away until nothing is signed."""
    is_back = threading.Event()
    with small_basin(tmp_path, stations=4, witnesses=5, period_ms=5000) as basin:
        set_gauges(basin, 4, 1000)
        basin.up()
        with (
            relay_that(basin, instead=delaying("/present?", 3.5)) as slow,
            relay_that(basin, instead=lambda _: not is_back.is_set()) as away,
            run_dam(tmp_path / "dam", basin.key_pem(), None, [slow, away]) as dam,
        ):
            dam.wait_until(quality=GOOD)
            with polled(dam) as blocks:
                basin.kill("r01-s03")
                basin.kill("r01-s04")
                wait_for("an unsigned level", lambda: dam.block().epoch > basin.latest()["epoch"])
                is_back.set()
                unsigned = dam.block().epoch
                wait_for("a later level", lambda: blocks[-1].epoch > unsigned)
    epochs = [it for it, _ in groupby(it.epoch for it in blocks)]
    assert epochs == sorted(epochs)


@pytest.fixture
def client(monkeypatch: pytest.MonkeyPatch) -> Iterator[ModuleType]:
    """Other tests import the package as pip installs it, so this leaves no trace."""
    monkeypatch.syspath_prepend(ROOT / "clients" / "python")
    had_it = "basin_client" in sys.modules
    yield importlib.import_module("basin_client")
    for name in [it for it in sys.modules if it.startswith("basin_client") and not had_it]:
        del sys.modules[name]


def test_a_source_cannot_use_up_the_python_clients_sockets(
    tmp_path: Path, client: ModuleType
) -> None:
    held, done = set(), threading.Event()

    def never_ends_its_header(request: BaseHTTPRequestHandler) -> bool:
        if "/present?" not in request.path:
            return False
        held.add(request)
        try:
            request.wfile.write(b"HTTP/1.0 200 OK\r\nX: ")
            while not done.wait(0.2):
                request.wfile.write(b" ")
        finally:
            held.remove(request)
        return True

    with small_basin(tmp_path) as basin, relay_that(basin, instead=never_ends_its_header) as liar:
        reach = client.Reach("r01", up_with_its_key(basin), [basin.url(""), liar])
        for _ in range(20):
            wait_for("a bracket", lambda: isinstance(reach.reported(), client.Bracket))
        give_up_at = time.monotonic() + 15
        while len(held) > 1 and time.monotonic() < give_up_at:
            time.sleep(0.1)
        count = len(held)
        done.set()
    assert count <= 1


def test_a_source_cannot_make_up_a_datum_for_the_newest_reading(
    tmp_path: Path, client: ModuleType
) -> None:
    has_answered = threading.Event()

    def truly(path: str, body: bytes) -> bytes:
        if "/history.csv?" in path:
            has_answered.set()
        return body

    def with_the_next_reading(path: str, body: bytes) -> bytes:
        if "/history.csv?" not in path or not has_answered.wait(30):
            return body
        last = basin.latest()["epoch"]
        reading = wait_for("a reading", lambda: (it := basin.latest())["epoch"] > last and it)
        row = "{reach},{epoch},{time_ms},,{status},{level_mm},{signature},,NAVD88\n"
        return body + row.format_map(reading).encode()

    with (
        small_basin(tmp_path) as basin,
        relay_that(basin, truly) as honest,
        relay_that(basin, with_the_next_reading) as liar,
    ):
        reach = client.Reach("r01", up_with_its_key(basin), [honest, liar], timeout_s=40)
        frame = reach.history("2020-01-01", "2100-01-01")
    assert set(frame.datum) == {None}
