"""The Python client's stream, across a change of datum of 3 m that one source keeps quiet about."""

import contextlib
import http.client
import json
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from support.basin import small_basin
from support.system import ROOT, running

STAGE_MM = 1200
FOLLOWER = """
import basin_client, json, sys
for it in basin_client.Reach("r01", sys.argv[1], sys.argv[2:]).stream():
    print(json.dumps([it.level_mm, it.datum]), flush=True)
"""


class WrongDatumError(Exception):
    """The client has an honest source, and gives a level on another datum."""


@contextlib.contextmanager
def source(relay: str, *, lies: bool, delay_s: float) -> Iterator[str]:
    """It passes on the relay's answers. A liar leaves the datum out of the stream."""

    class Forward(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            connection = http.client.HTTPConnection(relay)
            with contextlib.closing(connection), contextlib.suppress(OSError, ValueError):
                connection.request("GET", self.path)
                answer = connection.getresponse()
                self.send_response(answer.status)
                self.send_header("content-type", answer.getheader("content-type", ""))
                self.end_headers()
                for line in answer:
                    is_event = line.startswith(b"data:")
                    time.sleep(delay_s * is_event)
                    hidden = b',"datum":"NAP"' if lies and is_event else b""
                    self.wfile.write(line.replace(hidden, b""))

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Forward) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


def demand_the_datums(home: Path, zero_mm: int, *, lies: bool) -> None:
    with small_basin(home, period_ms=1000, delta_ms=60) as basin:
        for trace in basin.directory.glob("traces/*.csv"):
            trace.write_text(f"seconds,level_mm\n0,{STAGE_MM}\n")
        basin.up()
        (key := home / "key.pem").write_bytes(basin.key_pem())
        (home / "table.csv").write_text(f"raw_mm,level_mm\n0,{zero_mm}\n9000,{zero_mm + 9000}\n")
        rows = [f"calibrate,r01,r01-s0{it},table.csv\n" for it in (1, 2, 3)]
        listed = home / "list.csv"
        listed.write_text("".join(["action,reach,name,value\n", *rows, "set,r01,datum,NAP\n"]))
        relay = basin.cluster.processes["relay1"].http
        with (
            source(relay, lies=lies, delay_s=0) as first,
            source(relay, lies=False, delay_s=0.2) as honest,
            running(
                *(sys.executable, "-B", "-c", FOLLOWER, key, first, honest),
                cwd=ROOT / "clients/python",
                stdout=subprocess.PIPE,
            ) as follower,
        ):
            readings = (tuple(json.loads(it)) for it in follower.stdout)
            assert [next(readings) for _ in range(3)] == [(STAGE_MM, None)] * 3
            basin.command("swap", f"--list={listed}", "--without-relay=relay1")
            calibrated = (datum for level_mm, datum in readings if level_mm != STAGE_MM)
            datums = [next(calibrated) for _ in range(4)]
        if set(datums) != {"NAP"}:
            raise WrongDatumError(datums)


@pytest.mark.parametrize(("zero_mm", "lies"), [(3000, False), (250_000, True)])
def test_a_stream_names_a_new_datum(tmp_path: Path, zero_mm: int, lies: bool) -> None:
    demand_the_datums(tmp_path, zero_mm, lies=lies)


def test_a_stream_proves_a_small_change_of_datum(tmp_path: Path) -> None:
    demand_the_datums(tmp_path, 3000, lies=True)
