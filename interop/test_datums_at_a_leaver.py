"""A station that has left still serves every reading, and the voucher that proves its datum."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from support.basin import SmallBasin
from support.system import ROOT, get_json, running, wait_for
from test_datum import run
from test_lists_with_datums import STAGE_MM, ZEROS_MM, order, steady, tables, to_datum

LEAVER, MEMBER = "r01-s01", "r01-s02"


class FalseDatum(Exception):
    """A reading is given under the name of another datum than its own."""


class FalseAccusation(Exception):
    """An export succeeds, and the audit calls its true datums false."""


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    """One station has left, and another order has come since."""
    with steady(tmp_path, stations=4) as basin:
        order(basin, to_datum("OLD", 1, 2, 3, 4))
        order(basin, [f"swap,{LEAVER},r01-s05,,", *tables("OLD", 5)])
        basin.next_outcome()
        order(basin, ["set,,,tolerance_mm,400"])
        key_file(basin).write_bytes(basin.key_pem())
        yield basin


def key_file(basin: SmallBasin) -> Path:
    return basin.directory.with_name("r01.pem")


def change_the_datum(basin: SmallBasin) -> None:
    """The reach then stops, so that a slow stream falls no further behind."""
    order(basin, to_datum("NEW", 2, 3, 4, 5))
    wait_for("a reading on NEW", lambda: basin.latest()["datum"] == "NEW")
    for name in ("r01-s03", "r01-s04"):
        basin.kill(name)
    url = basin.url(f"/v1/reaches/r01/epochs/{basin.latest()['epoch']}", LEAVER)
    wait_for("that reading at the leaver", lambda: get_json(url).get("datum") == "NEW")


def stream_across_the_change(basin: SmallBasin, source: str) -> None:
    program = f"""
import basin_client, signal
signal.alarm(60)
reach = basin_client.Reach("r01", {str(key_file(basin))!r}, {basin.url("", source)!r})
print(flush=True)
for reading in reach.stream():
    if reading.level_mm == {STAGE_MM + ZEROS_MM["NEW"]}:
        print(reading.datum)
        break
"""
    client = ROOT / "clients/python"
    options = {"cwd": client, "stdout": subprocess.PIPE, "text": True}
    with running(sys.executable, "-B", "-c", program, **options) as stream:
        assert stream.stdout.readline()
        change_the_datum(basin)
        if stream.stdout.read().strip() != "NEW":
            raise FalseDatum
        assert stream.wait() == 0


def export_and_audit(basin: SmallBasin, source: str) -> None:
    change_the_datum(basin)
    export = run("export", basin.url("", source), "--keys", key_file(basin).parent)
    audit = run("audit", "--key", key_file(basin), "--part", "-", given=export.stdout)
    if b"another datum" in audit.stderr:
        raise FalseAccusation
    assert (export.returncode, audit.returncode) == (0, 0)


def test_a_stream_from_a_leaver_names_no_false_datum(basin: SmallBasin) -> None:
    stream_across_the_change(basin, LEAVER)


def test_a_stream_from_a_member_names_no_false_datum(basin: SmallBasin) -> None:
    stream_across_the_change(basin, MEMBER)


def test_an_export_from_a_leaver_passes_the_audit(basin: SmallBasin) -> None:
    export_and_audit(basin, LEAVER)


def test_an_export_from_a_member_passes_the_audit(basin: SmallBasin) -> None:
    export_and_audit(basin, MEMBER)
