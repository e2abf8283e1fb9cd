"""Mistakes in a dam's configuration that only a running basin can show."""

import json
import subprocess

import pytest

from support.basin import small_basin
from support.dam import GOOD, TIME_UNVERIFIED, run_dam
from support.system import BASIN


@pytest.fixture(scope="module")
def basin(tmp_path_factory):
    with small_basin(tmp_path_factory.mktemp("mistakes"), reaches=2) as basin:
        basin.up()
        yield basin


@pytest.mark.parametrize(
    ("reach", "period_ms", "source", "error"),
    [
        ("r01", 15000, "relay1", "`period_ms` of r01 is 15000, but r01 signs a reading every 1500"),
        ("r01", 150, "relay1", "`period_ms` of r01 is 150, but r01 signs a reading every 1500"),
        ("r02", 1500, "relay1", "the `key_file` of r02 is the key of r01"),
        ("r10", 1500, "relay1", "the `key_file` of r10 is the key of r01"),
        ("r01", 1500, "r02-s01", "none of the `sources` of r01 serves that reach"),
    ],
)
def test_a_dam_stops_and_names_the_mistake(basin, tmp_path, reach, period_ms, source, error):
    (tmp_path / "r01.pem").write_bytes(basin.key_pem("r01"))
    (tmp_path / "dam.toml").write_text(f"""
        evidence_dir = "evidence"
        [[reaches]]
        reach = "{reach}"
        key_file = "r01.pem"
        period_ms = {period_ms}
        sources = {json.dumps([basin.cluster.processes[source].http])}
    """)
    argv = [BASIN, "dam", "dam.toml"]
    ended = subprocess.run(argv, cwd=tmp_path, capture_output=True, text=True, timeout=30)
    assert ended.returncode != 0
    assert error in ended.stderr


def test_one_source_that_denies_the_reach_does_not_stop_a_dam(basin, tmp_path):
    sources = [basin.cluster.processes[name].http for name in ("r02-s01", "w1")]
    with run_dam(tmp_path, basin.key_pem(), 1500, sources) as dam:
        dam.wait_until(quality=GOOD)


def test_a_reach_that_no_source_serves_does_not_cost_a_dam_its_others(basin, tmp_path, capfd):
    sources = [basin.cluster.processes["r01-s01"].http]
    (tmp_path / "r02.pem").write_bytes(basin.key_pem("r02"))
    retired = f'[[reaches]]\nreach = "r02"\nkey_file = "r02.pem"\nsources = {json.dumps(sources)}'
    with run_dam(tmp_path, basin.key_pem(), 1500, sources, retired) as dam:
        first = dam.wait_until(quality=GOOD).epoch
        dam.wait_until(quality=GOOD, epoch=first + 2)
        assert dam.poll("-t", "3", "-r", "16") == [str(TIME_UNVERIFIED)]
    assert "none of the `sources` of r02 serves that reach" in capfd.readouterr().err
