"""The command, end to end, against a stand-in server on a real socket."""

import json
import re
import threading
from dataclasses import replace
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from model import HONEST, Model

from basincheck.__main__ import main
from basincheck.history import Event, now_ms, read_history
from basincheck.judge import Rule


def handler_for(model: Model, level_mm: int):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            if self.path == "/v1/reaches":
                body = json.dumps([vars(model.reach)])
            elif self.path.endswith("/roster"):
                names = [station.name for station in model.cluster.stations("r01")]
                body = json.dumps({"generation": 1, "from_epoch": 0, "stations": names})
            elif self.path.endswith("/stream"):
                reading = model.signed(level_mm, model.reach.first_epoch)
                body = f": hello\n\nid: {reading['epoch']}\r\ndata: {json.dumps(reading)}\r\n\r\n"
            else:
                first, last = map(int, re.findall(r"=(\d+)", self.path))
                body = json.dumps([model.signed(level_mm, e) for e in range(first, last + 1)])
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body.encode())

        def log_message(self, *_):
            pass

    return Handler


@pytest.mark.parametrize(("level_mm", "breaches"), [(3030, 0), (3031, 2)])
def test_record_then_judge(tmp_path, capsys, level_mm, breaches):
    model = Model(tmp_path)
    day_ms = 86_400_000
    # Two epochs have closed, and the third is half over, so no tick falls within the test.
    phase_ms = int(now_ms() + day_ms / 2) % day_ms
    model.reach = replace(model.reach, period_ms=day_ms, phase_ms=phase_ms)
    model.reach = replace(model.reach, first_epoch=model.reach.epoch_at(now_ms()) - 2)
    cluster, history = tmp_path / "cluster.json", tmp_path / "history.jsonl"
    with ThreadingHTTPServer(("127.0.0.1", 0), handler_for(model, level_mm)) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        station = replace(model.cluster.processes[HONEST], http=f"127.0.0.1:{server.server_port}")
        model.cluster.processes.clear()
        model.cluster.processes[HONEST] = station
        cluster.write_text(json.dumps({"trace_start_ms": 0, "processes": [vars(station)]}))
        options = ["--seconds=1", "--polls-per-second=1e-9"]
        assert main(["record", str(cluster), str(history), *options]) == 0
        server.shutdown()

    events = [record for record in read_history(history) if isinstance(record, Event)]
    assert events[0].id == str(model.reach.first_epoch)
    # The stand-in starts its stream with an old reading, which the judge must notice.
    assert main(["judge", str(cluster), str(history)]) == 1
    report = capsys.readouterr().out
    assert re.search(rf"{Rule.IN_ORDER.value} +\d+ +[1-9]", report)
    assert re.search(rf"{Rule.IN_RANGE.value} +2 +{breaches}\n", report)


def test_a_history_that_proves_nothing_is_an_error(tmp_path, capsys):
    cluster, history = tmp_path / "cluster.json", tmp_path / "history.jsonl"
    cluster.write_text(json.dumps({"trace_start_ms": 0, "processes": []}))
    history.write_text(json.dumps({"kind": "reach", **vars(Model(tmp_path).reach)}) + "\n")
    assert main(["judge", str(cluster), str(history)]) == 2
    history.write_text("{}\n")
    assert main(["judge", str(cluster), str(history)]) == 2
    assert "history.jsonl:1" in capsys.readouterr().err
