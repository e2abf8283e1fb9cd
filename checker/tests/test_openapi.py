"""The OpenAPI description, held by schemathesis against a real station, witness and relay."""

import contextlib
import http.client
import json
import random
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from basincheck.client.http import TIMEOUT_S, get
from basincheck.client.survey import await_keys
from basincheck.cluster import Process
from basincheck.history import HistoryWriter, sleep_until
from basincheck.judge.outages import Limits
from basincheck.reading import Reach
from basincheck.rig import sandbox
from basincheck.rig.basin import Basin, Plan, kill_and_wait
from basincheck.rig.rivers import Gauges, synthetic_river

DESCRIPTION = Path(__file__).resolve().parents[2] / "docs" / "openapi.yaml"
PATIENCE_S = 60
CONFIG = """
[parameters]
"path.reach" = "r01"
{epoch}

[checks]
# 503 is how the API says "not yet", and the description covers it.
not_a_server_error.expected-statuses = ["2xx", "4xx", "503"]

# No schema can say that `from` is not after `to`, or that an order or a reading is genuine.
# Which readings are taken and which refused is the second test's business.
[[operations]]
include-operation-id = ["listOutcomes", "getAttestation", "handInOrder", "handInReading"]
checks.positive_data_acceptance.expected-statuses = ["2xx", "400", "404", "503"]
"""


def schemathesis(directory: Path, server: str, config: str, *options: str) -> None:
    (directory / "schemathesis.toml").write_text(config)
    # Streams never end, so they are left to the checker's own judge.
    argv = [Path(sys.executable).with_name("schemathesis"), "run", DESCRIPTION]
    argv += [f"--url=http://{server}", "--exclude-tag=streams", "--checks=all", "--seed=1"]
    done = subprocess.run([*argv, *options], cwd=directory, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@contextlib.contextmanager
def signing(directory: Path) -> Iterator[tuple[Basin, Reach]]:
    draw = random.Random(1)
    with sandbox.port_block() as base_port, HistoryWriter(directory / "history.jsonl") as history:
        plan = Plan(reaches=1, stations=4, witnesses=1, relays=1, base_port=base_port)
        (traces := directory / "traces").mkdir()
        Gauges(600).write(traces, plan.station_names("r01"), synthetic_river(draw), draw)
        with Basin(directory / "basin", plan) as basin:
            launch = basin.launch(traces, history)
            start_by_ms = launch.began_ms + Limits(plan.period_ms).start_ms
            reach = await_keys(basin.cluster, start_by_ms)["r01"]
            sleep_until(reach.deadline_ms(reach.first_epoch))
            yield basin, reach


@pytest.mark.processes
def test_every_kind_of_server_answers_as_described(tmp_path):
    with signing(tmp_path) as (basin, reach):
        real_epoch = CONFIG.format(epoch=f'"path.epoch" = {reach.first_epoch}')
        for name in ("r01-s01", "w1", "relay1"):
            server = basin.cluster.processes[name].http
            schemathesis(tmp_path, server, CONFIG.format(epoch=""), "--max-examples=30")
            schemathesis(tmp_path, server, real_epoch, "--include-operation-id=getOutcome")


def awaited(server: Process, path: str) -> dict:
    give_up_s = time.monotonic() + PATIENCE_S
    while time.monotonic() < give_up_s:
        answer = get(server, f"/v1/reaches/r01/{path}")
        if answer.status == 200:
            return json.loads(answer.body)
        time.sleep(0.1)
    pytest.fail(f"{server.name} never served {path}")


def hand_in(server: Process, outcome: dict) -> tuple[int, dict]:
    with contextlib.closing(http.client.HTTPConnection(server.http, timeout=TIMEOUT_S)) as client:
        client.request("POST", "/v1/reaches/r01/readings", json.dumps(outcome))
        response = client.getresponse()
        return response.status, json.load(response)


@pytest.mark.processes
@pytest.mark.parametrize("name", ["r01-s04", "w1"])
def test_a_genuine_reading_is_taken_and_a_forged_one_refused(tmp_path, name):
    with signing(tmp_path) as (basin, _):
        server, relay = basin.cluster.processes[name], basin.cluster.processes["relay1"]
        # With an empty archive and every peer dead, it has no other way to come by the reading.
        genuine = awaited(relay, "latest") | {"further": "field"}
        assert hand_in(relay, genuine)[0] == 404
        kill_and_wait(basin.pids(list(basin.cluster.processes)))
        shutil.rmtree(Path(server.data_dir) / "r01" / "archive")
        basin.start(name)
        awaited(server, "roster")

        forged = genuine | {"level_mm": genuine["level_mm"] + 1}
        refusal = (400, {"error": "the signature is forged"})
        assert hand_in(server, forged) == refusal
        assert hand_in(server, genuine) == (202, {"status": "accepted"})
        assert awaited(server, f"epochs/{genuine['epoch']}") | {"further": "field"} == genuine
        assert hand_in(server, genuine) == (200, {"status": "held"})
        assert hand_in(server, forged) == refusal
