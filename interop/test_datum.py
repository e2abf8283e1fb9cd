"""History across a change of datum: every route and client names it, and none mixes two."""

import csv
import io
import json
import subprocess
import sys
from collections.abc import Iterator
from datetime import UTC, datetime

import pytest

from support.basin import SmallBasin, small_basin
from support.system import BASIN, ROOT, get, get_json, wait_for
from test_lying_relays import relay_that

DATUM = '=NAP, "Ïjssel"; 1'
WHOLE = "from=2020-01-01&to=2100-01-01"


def run(*arguments: object, given: bytes | None = None) -> subprocess.CompletedProcess[bytes]:
    argv = [str(it) for it in (BASIN, *arguments)]
    return subprocess.run(argv, input=given, capture_output=True, timeout=120)


def rows_of(text: bytes) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text.decode())))


def datums_by_height(rows: list, column: str = "level_mm") -> set[tuple[bool, str | None]]:
    return {(int(it[column]) > 250_000, it.get("datum")) for it in rows if it.get(column)}


@pytest.fixture(scope="module")
def basin(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SmallBasin]:
    """A still river, which a calibration moves from 1.2 m to 251.2 m."""
    home = tmp_path_factory.mktemp("datum")
    with small_basin(home, stations=4) as basin:
        for trace in basin.directory.glob("traces/*.csv"):
            trace.write_text("seconds,level_mm\n0,1200\n")
        settings, reach = basin.directory / "residents.toml", 'reach = "r01"\n'
        stages = f"datums.{json.dumps(DATUM)}.stages_mm = [253000, 254000, 255000]\n"
        settings.write_text(settings.read_text().replace(reach, reach + stages))
        basin.up()
        (basin.directory / "key.pem").write_bytes(basin.key_pem())
        (home / "table.csv").write_text("raw_mm,level_mm\n0,250000\n10000,260000\n")
        with (home / "list.csv").open("w") as listed:
            rows = csv.writer(listed)
            rows.writerow(["action", "reach", "name", "value"])
            rows.writerows(["calibrate", "r01", f"r01-s0{it}", "table.csv"] for it in range(1, 5))
            rows.writerow(["set", "r01", "datum", DATUM])
        argv = [str(it) for it in (BASIN, "swap", basin.directory, "--list", "list.csv")]
        subprocess.run(argv, cwd=home, check=True)
        wait_for("a calibrated reading", lambda: basin.latest()["level_mm"] > 250_000)
        basin.next_outcome()
        yield basin


@pytest.mark.parametrize("server", ["relay1", "w1", "r01-s01"])
def test_every_server_names_the_datum_of_each_reading(basin: SmallBasin, server: str) -> None:
    reach, latest = basin.url("/v1/reaches/r01", server), basin.latest()["epoch"]
    outcomes = get_json(f"{reach}/epochs?from={basin.reach().first_epoch}&to={latest}")
    assert datums_by_height(outcomes) == {(False, None), (True, DATUM)}
    assert get_json(f"{reach}/latest")["datum"] == DATUM
    assert get_json(f"{reach}/epochs/{latest}")["datum"] == DATUM
    assert get_json(f"{reach}/status")["latest"]["datum"] == DATUM
    watched = run("watch", basin.url("", server), "--count=1", "--json")
    assert json.loads(watched.stdout)["datum"] == DATUM


def test_csv_keeps_the_datum_as_text_and_still_verifies(basin: SmallBasin) -> None:
    history = get(basin.url(f"/v1/reaches/r01/history.csv?{WHOLE}"))
    reports = run("reports", basin.directory).stdout
    for text, column in [(history, "level_mm"), (reports, "reading_mm")]:
        assert datums_by_height(rows_of(text), column) == {(False, ""), (True, f"'{DATUM}")}
        verified = run("verify", "--key", basin.directory / "key.pem", given=text)
        assert verified.returncode == 0 and f"(above {DATUM}," in verified.stdout.decode()
    plotted = run("reports", basin.directory, "--plot", basin.directory / "both.svg")
    assert plotted.returncode != 0 and b"the datum changes at" in plotted.stderr
    assert f"m above {DATUM}" in run("watch", basin.directory, "--count=1").stdout.decode()


def test_a_step_has_a_highest_reading_on_each_datum_and_those_verify(basin: SmallBasin) -> None:
    text = get(basin.url(f"/v1/reaches/r01/history.csv?{WHOLE}&step=4000000000&pick=max"))
    assert [it["datum"] for it in rows_of(text)] == ["", f"'{DATUM}"]
    assert run("verify", "--key", basin.directory / "key.pem", given=text).returncode == 0


def test_an_export_proves_its_datums_and_passes_the_audit_with_no_others(
    basin: SmallBasin,
) -> None:
    export = run("export", basin.directory).stdout
    lines = [json.loads(it) for it in export.splitlines()]
    assert datums_by_height(lines) == {(False, None), (True, DATUM)}
    audit = ["audit", "--key", basin.directory / "key.pem", "--part", "-"]
    said = run(*audit, given=export).stdout.decode()
    assert f"levels above {DATUM}" in said and "CANNOT BE COMPARED" in said
    assert "prove every level's datum" in said
    assert run("verify", "--key", basin.directory / "key.pem", given=export).returncode == 0

    def audited_without(*names: str) -> subprocess.CompletedProcess[bytes]:
        bare = ({name: it for name, it in line.items() if name not in names} for line in lines)
        return run(*audit, given="\n".join(map(json.dumps, bare)).encode())

    assert b"another datum" in audited_without("datum").stderr
    assert b"NOTHING IN THE FILE PROVES" in audited_without("datum_proof").stdout
    assert audited_without("datum", "datum_proof").returncode == 0


class StrippedFilePasses(Exception):
    """The audit accepts levels of two datums as if they were all on the gauges' own zero."""


@pytest.mark.xfail(strict=True, raises=StrippedFilePasses, reason="no page names a datum")
def test_known_issue_an_audit_refuses_a_file_stripped_of_its_datums(basin: SmallBasin) -> None:
    lines = [json.loads(it) for it in run("export", basin.directory).stdout.splitlines()]
    assert datums_by_height(lines) == {(False, None), (True, DATUM)}
    audit = ["audit", "--key", basin.directory / "key.pem", "--part", "-"]
    assert run(*audit, given="\n".join(map(json.dumps, lines)).encode()).returncode == 0
    bare = ({name: it for name, it in line.items() if "datum" not in name} for line in lines)
    if run(*audit, given="\n".join(map(json.dumps, bare)).encode()).returncode == 0:
        raise StrippedFilePasses


def test_the_python_client_gives_no_frame_across_two_datums(basin: SmallBasin) -> None:
    since = datetime.fromtimestamp(basin.latest()["time_ms"] / 1000 - 1, UTC).isoformat()
    program = f"""
import basin_client, pytest
reach = basin_client.Reach("r01", {str(basin.directory / "key.pem")!r}, {basin.url("")!r})
with pytest.raises(basin_client.MixedDatums) as error:
    reach.history("2020-01-01", "2100-01-01")
assert set(error.value.frame.datum) == {{None, {DATUM!r}}}
assert set(reach.history({since!r}, "2100-01-01").datum) == {{{DATUM!r}}}
assert reach.latest().datum == {DATUM!r}
"""
    subprocess.run([sys.executable, "-B", "-c", program], cwd=ROOT / "clients/python", check=True)


def test_the_python_client_proves_each_datum_though_its_only_source_names_another(
    basin: SmallBasin,
) -> None:
    def rename(path: str, body: bytes) -> bytes:
        if "/history.csv" not in path:
            return body
        header, *rows = csv.reader(io.StringIO(body.decode()))
        return "\n".join(map(",".join, [header, *([*it[:-1], "ODN"] for it in rows), []])).encode()

    with relay_that(basin, rename) as liar:
        program = f"""
import basin_client, pytest
reach = basin_client.Reach("r01", {str(basin.directory / "key.pem")!r}, {liar!r})
with pytest.raises(basin_client.MixedDatums) as error:
    reach.history("2020-01-01", "2100-01-01")
frame = error.value.frame
assert set(zip(frame.level_mm > 250_000, frame.datum)) == {{(False, None), (True, {DATUM!r})}}
"""
        client = ROOT / "clients/python"
        subprocess.run([sys.executable, "-B", "-c", program], cwd=client, check=True)
