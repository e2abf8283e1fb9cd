"""The OpenAPI description, held by schemathesis against a real station, witness and relay."""

import contextlib
import random
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from basincheck.client.survey import await_keys
from basincheck.history import HistoryWriter, sleep_until
from basincheck.judge.outages import Limits
from basincheck.reading import Reach
from basincheck.rig import sandbox
from basincheck.rig.basin import Basin, Plan
from basincheck.rig.rivers import Gauges, synthetic_river

DESCRIPTION = Path(__file__).resolve().parents[2] / "docs" / "openapi.yaml"
CONFIG = """
[parameters]
"path.reach" = "r01"
{epoch}

[checks]
# 503 is how the API says "not yet", and the description covers it.
not_a_server_error.expected-statuses = ["2xx", "4xx", "503"]

# No schema can say that `from` is not after `to`, that an order is genuine, or that an
# application fits in 480 bytes.
[[operations]]
include-operation-id = [
    "listOutcomes", "listPages", "listMissedProofs", "listReports", "getHistory", "handInOrder",
    "handInApplication", "checkHistory", "listUndecidedProofs",
]
checks.positive_data_acceptance.expected-statuses = ["2xx", "400", "404", "503"]
"""


def schemathesis(directory: Path, server: str, config: str, *options: str) -> None:
    (directory / "schemathesis.toml").write_text(config)
    # Streams never end, so they are left to the checker's own judge.
    argv = [Path(sys.executable).with_name("schemathesis"), "run", DESCRIPTION]
    argv += [f"--url=http://{server}", "--exclude-tag=streams", "--checks=all", "--seed=1"]
    # A challenge waits for an epoch or two, and is left to interop/test_challenge.py.
    argv += ["--exclude-operation-id=challengeTheStations"]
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
            absent = [] if name == "w1" else ["--exclude-tag=witnesses"]
            absent += [] if name == "relay1" else ["--exclude-tag=relays"]
            schemathesis(tmp_path, server, CONFIG.format(epoch=""), "--max-examples=30", *absent)
            schemathesis(tmp_path, server, real_epoch, "--include-operation-id=getOutcome")
