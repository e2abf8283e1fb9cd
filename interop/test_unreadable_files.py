"""Each file of each role is unreadable in turn, for one start and while the node runs.

The files are found by walking the node's directory, so no new kind of file escapes the test.
For the starts the node is alone, since its peers would give back whatever it lost.
"""

import contextlib
import ctypes
import json
import os
import re
import subprocess
from collections.abc import Iterator
from http.client import HTTPException
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.system import BASIN, free_port, get_json, wait_for

# A node works these out again from its other files, so it may write over them.
DERIVED = re.compile(r".*\.first-epoch|v2-full-.*|v2-scrub.*")
DATUM = "NAVD88"


def bound_by_modes() -> None:
    """Takes away root's right to read every file, as a packaged service has none."""
    drop_from_the_bounding_set, dac_override, dac_read_search = 24, 1, 2
    for capability in (dac_override, dac_read_search):
        ctypes.CDLL(None).prctl(drop_from_the_bounding_set, capability, 0, 0, 0)


class Node:
    def __init__(self, basin: SmallBasin, name: str) -> None:
        self.basin, self.name = basin, name
        self.home = basin.config_file(name).parent
        self.log = basin.directory / f"{name}.unreadable.log"

    @contextlib.contextmanager
    def running(self) -> Iterator[subprocess.Popen]:
        """Until it is killed. It has begun to answer, or has given up."""
        argv = self.basin.cluster.processes[self.name].argv
        with self.log.open("ab") as log:
            # With a directory of programs, it saves its version of the wire format too.
            env = os.environ | {"BASIN_PROGRAMS": str(self.basin.directory)}
            process = subprocess.Popen(
                argv, stdout=log, stderr=log, env=env, preexec_fn=bound_by_modes
            )
        try:
            wait_for("a start", lambda: process.poll() is not None or self.ask("status"))
            yield process
        finally:
            process.kill()
            process.wait()
        assert "panicked" not in self.log.read_text()

    def ask(self, leaf: str):
        """`None` if it refuses."""
        with contextlib.suppress(OSError, HTTPException):
            return get_json(self.basin.url(f"/v1/reaches/r01/{leaf}", self.name))
        return None

    def files(self) -> list[Path]:
        found = (
            it for it in self.home.rglob("*") if it.is_file() and it.name not in ("log", "pid")
        )
        return sorted(it for it in found if it.suffix != ".draft")


@contextlib.contextmanager
def unreadable(path: Path) -> Iterator[None]:
    mode = path.stat().st_mode
    path.chmod(0)
    try:
        yield
    finally:
        with contextlib.suppress(FileNotFoundError):
            path.chmod(mode)


def facts(node: Node, epochs: range) -> dict:
    """What it says of these epochs, by subject. It leaves out what it refuses to say."""
    said, span = {}, f"from={epochs[0]}&to={epochs[-1]}"
    for it in node.ask(f"epochs?{span}") or []:
        if it["status"] != "unknown":
            said[it["epoch"]] = it["status"], it.get("level_mm"), it.get("datum")
    if (held := node.ask(f"reports?{span}&raw=yes")) is not None:
        said["reports"] = {(it["epoch"], r["signature"]) for it in held for r in it["reports"]}
    return said


def calibrate(basin: SmallBasin, home: Path) -> None:
    (home / "table.csv").write_text("raw_mm,level_mm\n0,250000\n10000,260000\n")
    rows = [f"calibrate,r01,r01-s0{it},table.csv" for it in (1, 2, 3)]
    listed = ["action,reach,name,value", *rows, f"set,r01,datum,{DATUM}", ""]
    (home / "list.csv").write_text("\n".join(listed))
    subprocess.run([BASIN, "swap", basin.directory, "--list", "list.csv"], cwd=home, check=True)
    wait_for("a calibrated reading", lambda: basin.latest().get("datum") == DATUM)
    # A node at a site has only the rosters that it has learned.
    for given in basin.directory.glob("**/r01.toml.rosters"):
        given.unlink()


@contextlib.contextmanager
def calibrated(home: Path) -> Iterator[tuple[SmallBasin, range]]:
    """A running basin, and a span of its history that crosses a change of datum."""
    with small_basin(home, witnesses=5, period_ms=500, delta_ms=35) as basin:
        settings, reach = basin.directory / "residents.toml", 'reach = "r01"\n'
        stages = f"datums.{json.dumps(DATUM)}.stages_mm = [253000, 254000, 255000]\n"
        # Nobody listens there, so the relay keeps its notices.
        notify = f'\n[notify]\nurl = "http://127.0.0.1:{free_port()}/"\n'
        settings.write_text(settings.read_text().replace(reach, reach + stages) + notify)
        basin.up()
        calibrate(basin, home)
        last = basin.next_outcome()["epoch"]
        wait_for("a page", lambda: get_json(basin.url("/v1/reaches/r01/pages/latest")))
        yield basin, range(max(last - 30, basin.reach().first_epoch), last + 1)


def assert_nothing_false(node: Node, span: range, truth: dict, path: Path) -> None:
    said = facts(node, span)
    assert said == {subject: truth.get(subject) for subject in said}, path


def until_a_later_reading(basin: SmallBasin, server: str) -> None:
    url = basin.url("/v1/reaches/r01/latest", server)
    newest = wait_for("a reading", lambda: get_json(url))["epoch"]
    wait_for("a later one", lambda: get_json(url)["epoch"] > newest)


@pytest.mark.parametrize("name", ["w1", "r01-s01", "relay1"])
def test_no_file_that_cannot_be_read_costs_anything(tmp_path: Path, name: str) -> None:
    with calibrated(tmp_path) as (basin, span):
        node, everybody = Node(basin, name), list(basin.cluster.processes)
        basin.kill(name)
        with contextlib.ExitStack() as runs:
            process = runs.enter_context(node.running())
            wait_for("its history", lambda: facts(node, span).keys() >= {*span, "reports"})
            truth = facts(node, span)
            assert DATUM in str(truth)
            for path in filter(Path.exists, node.files()):
                with unreadable(path):
                    until_a_later_reading(basin, "w2")
                    assert_nothing_false(node, span, truth, path)
                # A node whose only reach cannot write exits, and its service starts it again.
                if process.poll() is not None:
                    process = runs.enter_context(node.running())
            for other in set(everybody) - {name}:
                basin.kill(other)

        for path in filter(Path.exists, node.files()):
            before = path.stat().st_ino, path.read_bytes()
            with unreadable(path), node.running():
                assert_nothing_false(node, span, truth, path)
            if not DERIVED.fullmatch(path.name):
                assert (path.stat().st_ino, path.read_bytes()) == before, path
            with node.running():
                wait_for(f"all that it had before {path}", lambda: facts(node, span) == truth)

        # The reach needs each witness's vote if one is away, and the stations' shares likewise.
        for other in everybody:
            if other not in ("w5", "r01-s03"):
                basin.start(other)
        until_a_later_reading(basin, "relay1")
