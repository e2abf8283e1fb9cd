"""The link proxy between real sockets, and the benchmark's figures for it."""

import json
import os
import subprocess
import sys

import pytest
import radios
from model import EPOCH, HIGHEST_MM, Model
from test_processes import skip_if

from basincheck.bench.results import summarise
from basincheck.bench.run import Measurement
from basincheck.rig import sandbox
from basincheck.scenarios.runner import PACKAGE_PARENT


def run(*argv) -> None:
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_PARENT)}
    subprocess.run(list(map(str, argv)), env=environment, check=True)


@pytest.fixture
def namespaces():
    skip_if(None if sandbox.is_available() else "needs namespaces of its own")


@pytest.mark.processes
@pytest.mark.parametrize(
    "trial",
    [
        radios.stations_reach_each_other_and_their_bytes_are_counted,
        radios.a_station_behind_nat_dials_out_from_any_port_and_hears_only_answers,
    ],
)
def test_the_proxy(trial, tmp_path, namespaces):
    run(*sandbox.wrap([sys.executable, radios.__file__, trial.__name__, tmp_path]))


@pytest.mark.processes
def test_the_benchmark_counts_the_same_bytes_as_the_stations(tmp_path, namespaces):
    options = "--links=cellular --reaches=1 --stations=5 --epochs=3 --warm-up=1".split()  # noqa: SIM905
    run(sys.executable, "-m", "basincheck.bench", *options, f"--json={tmp_path / 'results.json'}")
    figures = json.loads((tmp_path / "results.json").read_text())
    links, own_count = figures["links"], figures["station"]["sent_bytes"]["mean"]
    assert min(figures["measured"]["latencies_ms"]) > 80
    assert links["station_sent_bytes"]["mean"] == pytest.approx(own_count, rel=0.25)
    assert links["station_received_bytes"]["mean"] > 0


def test_the_benchmark_counts_late_epochs_and_readings_out_of_range(tmp_path):
    model = Model(tmp_path, liars=14)
    levels_mm = 3014, 3015, HIGHEST_MM, HIGHEST_MM + 7
    model.stream([model.signed(it, EPOCH + index) for index, it in enumerate(levels_mm)])
    measured = {"r01": range(EPOCH, EPOCH + 5)}
    measurement = Measurement(model.cluster, {"r01": model.reach}, model.at(EPOCH), None, measured)
    figures = summarise(measurement, model.judge())["measured"]
    assert (figures["outside_honest_range"], figures["furthest_outside_mm"]) == (2, 7)
    assert (figures["on_time_percent"], figures["latency_p99_of_all_ms"]) == (80, None)
