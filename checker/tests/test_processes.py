"""The `ci` tier of the fault campaign, and the benchmark, on real processes."""

import json
import os
import subprocess
import sys

import pytest

from basincheck.rig import sandbox
from basincheck.rig.basin import RELEASE_BINARIES
from basincheck.scenarios import runner
from basincheck.scenarios.catalogue import CI, SCENARIOS, SMALL

SEED = 1

pytestmark = pytest.mark.processes


def skip_if(reason: str | None) -> None:
    """Continuous integration has all that is needed, so there a skip would hide a failure."""
    if reason and os.environ.get("CI") == "true":
        pytest.fail(reason)
    if reason:
        pytest.skip(reason)


@pytest.fixture(autouse=True)
def binaries():
    built = all((RELEASE_BINARIES / name).exists() for name in ("basin", "basin-liar"))
    assert built, "run `cargo build --release --workspace` first"


def is_short(name: str) -> bool:
    """The others take up to twice as long. They begin first, so that none runs alone at the end."""
    has_ceremonies = any(word in name for word in ("swap", "day", "storm", "settings", "put-back"))
    return SCENARIOS[name].plan.stations == SMALL.stations and not has_ceremonies


@pytest.mark.parametrize(
    "name", sorted((name for name, each in SCENARIOS.items() if each.tier == CI), key=is_short)
)
def test_scenario(name, tmp_path):
    skip_if(runner.unmet_need(SCENARIOS[name]))
    result = runner.run(SCENARIOS[name], tmp_path, SEED, RELEASE_BINARIES)
    if not result.passed:
        again = f"scripts/campaign {name} --seed {SEED}"
        pytest.fail(f"{again}; evidence in {tmp_path}\n{result.output}", pytrace=False)


def test_the_benchmark_measures_everything_and_leaves_nothing_running(tmp_path):
    kept, results = tmp_path / "kept", tmp_path / "results.json"
    options = "--reaches=1 --epochs=3 --warm-up=1 --dead=1 --kill=leader --strict".split()  # noqa: SIM905
    options += [f"--stations={SMALL.stations}", f"--delta-ms={SMALL.delta_ms}"]
    with sandbox.port_block() as base_port:
        options += [f"--base-port={base_port}", f"--keep={kept}", f"--json={results}"]
        argv = [sys.executable, "-m", "basincheck.bench", *options]
        subprocess.run(argv, cwd=runner.PACKAGE_PARENT, check=True)

    figures = json.loads(results.read_text())
    assert (figures["measured"]["epochs"], figures["measured"]["missed"]) == (3, 0)
    assert len(figures["measured"]["latencies_ms"]) == 3
    assert figures["station"]["processes"] == SMALL.stations - 1
    assert figures["witness"]["processes"] == SMALL.witnesses - 1
    assert all(figures["station"][x]["mean"] > 0 for x in ("cpu_ms", "sent_bytes", "resident_mib"))
    running = subprocess.run(["ps", "-eww", "-o", "args"], capture_output=True, text=True)
    assert str(kept) not in running.stdout


def test_stations_that_share_a_process_sign_beside_liars(tmp_path):
    skip_if(None if sandbox.is_available() else "needs namespaces")
    kept, results = tmp_path / "kept", tmp_path / "results.json"
    options = ["--reaches=2", "--stations=6", "--lying-reaches=1", "--strategy=silent", "--times"]
    options += ["--processes=1", "--warm-up=1", "--calm-epochs=2"]
    argv = [sys.executable, "-m", "basincheck.overload", *options, f"--keep={kept}"]
    done = subprocess.run(
        sandbox.wrap([*argv, f"--json={results}"]),
        cwd=runner.PACKAGE_PARENT,
        capture_output=True,
        text=True,
    )

    assert done.returncode == 0 and ", 0 wrong answers" in done.stdout, done.stdout + done.stderr
    reaches = json.loads(results.read_text())["1 calm"].values()
    assert {(it["kind"], it["epochs"]) for it in reaches} == {("honest", "##"), ("silent", "##")}
    assert all(amount > 0 for it in reaches for amount in it["traffic"])
