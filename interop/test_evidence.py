"""The reports behind a reading, and history by date, as outside programs get them."""

import base64
import io
import json
import subprocess
from datetime import UTC, datetime
from xml.etree import ElementTree

import pandas as pd
import pytest
from covjson_pydantic.coverage import Coverage
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from owslib.ogcapi.edr import EnvironmentalDataRetrieval

from support.basin import small_basin
from support.dam import GOOD, run_dam
from support.system import (
    BASIN,
    free_port,
    get,
    get_json,
    program,
    running,
    wait_for,
    wait_for_port,
)

# Two of five may lie. With one gauge dead, either pair could be the honest one.
LEVELS_MM = {"r01-s01": 1450, "r01-s02": 1450, "r01-s03": 1000, "r01-s04": 1000, "r01-s05": ""}
REPORTED_MM = {station: level for station, level in LEVELS_MM.items() if level}


def bound_mm(level_mm: int) -> int:
    return max(level_mm - 1000, 1450 - level_mm)


def iso(outcome: dict) -> str:
    return datetime.fromtimestamp(outcome["time_ms"] / 1000, UTC).isoformat()


@pytest.fixture(scope="module")
def basin(tmp_path_factory):
    with small_basin(tmp_path_factory.mktemp("evidence"), stations=5) as basin:
        for station, level in LEVELS_MM.items():
            trace = basin.directory / "traces" / f"{station}.csv"
            trace.write_text(f"seconds,level_mm\n0,{level}\n")
        basin.up()
        (basin.directory / "key.pem").write_bytes(basin.key_pem())
        yield basin


@pytest.fixture(scope="module")
def readings(basin) -> list[dict]:
    """Three in a row that every live gauge reported for, as `/reports` gives each."""

    def probe():
        last = basin.latest()["epoch"]
        urls = [basin.url(f"/v1/reaches/r01/epochs/{last - ago}/reports") for ago in (3, 2, 1)]
        found = [get_json(url) for url in urls]
        return all(len(each["reports"]) == 4 and "voucher" in each for each in found) and found

    return wait_for("three whole readings", probe)


def run(*arguments, **options) -> subprocess.CompletedProcess:
    argv = [BASIN, *map(str, arguments)]
    return subprocess.run(argv, capture_output=True, timeout=60, **options)


def verify(basin, saved: str | bytes) -> tuple[bool, str]:
    saved = saved.encode() if isinstance(saved, str) else saved
    done = run("verify", "--key", basin.directory / "key.pem", input=saved)
    return done.returncode == 0, (done.stdout + done.stderr).decode()


def history(basin, readings) -> str:
    span = f"from={iso(readings[0])}&to={iso(readings[-1])}"
    return get(basin.url(f"/v1/reaches/r01/history.csv?{span}")).decode()


def test_an_outside_program_checks_the_reports_and_the_bound_as_documented(basin, readings):
    reading, voucher = readings[0], readings[0]["voucher"]
    keys = {station["name"]: bytes.fromhex(station["key"]) for station in voucher["stations"]}
    for report in reading["reports"]:
        text = f"basin report v1\ncharter {voucher['charter']}\nepoch {reading['epoch']}\n"
        text += f"level_mm {report['level_mm']}\n"
        key = Ed25519PublicKey.from_public_bytes(keys[report["station"]])
        key.verify(base64.b64decode(report["signature"]), text.encode())
    assert {each["station"]: each["level_mm"] for each in reading["reports"]} == REPORTED_MM
    for outcome in reading, get_json(basin.url(f"/v1/reaches/r01/epochs/{reading['epoch']}")):
        assert outcome["bound_mm"] == bound_mm(reading["level_mm"])
    assert basin.latest()["bound_mm"] >= 225


def test_verify_proves_a_bound_with_the_page_of_its_epoch(tmp_path):
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:
        basin.up()
        key, pages = basin.directory / "key.pem", tmp_path / "pages.json"
        key.write_bytes(basin.key_pem())
        epoch = basin.latest()["epoch"]
        url = basin.url(f"/v1/reaches/r01/pages?from={epoch}&to={epoch}")
        pages.write_text(json.dumps(wait_for("its page", lambda: get_json(url))))
        reports = get(basin.url(f"/v1/reaches/r01/epochs/{epoch}/reports"))
        apart = run("verify", "--key", key, "--pages", pages, input=reports).stdout.decode()
        for said in apart, verify(basin, reports + pages.read_bytes())[1]:
            assert "genuine reports prove a bound of" in said
        forged = pages.read_bytes().replace(b"r01-s01", b"r01-s09")
        assert "unproved" in verify(basin, forged + reports)[1]


def test_verify_does_not_blame_the_signer_for_a_separator_of_thousands(basin, readings):
    reports = [it | {"level_mm": it["level_mm"] // 1000} for it in readings[0]["reports"][2:]]
    frame = pd.read_csv(io.StringIO(history(basin, readings)))
    for saved in [
        json.dumps(readings[0] | {"reports": reports}),
        frame.assign(level_mm=frame.level_mm * 1000).to_csv(),
    ]:
        passed, said = verify(basin, saved)
        assert not passed and "UNCLEAR" in said and "FORGED" not in said


def test_verify_works_the_bound_out_and_refuses_a_narrowed_one(basin, readings):
    reading, reports = readings[0], readings[0]["reports"]
    passed, said = verify(basin, json.dumps(reading))
    assert passed and f"a bound of {reading['bound_mm']} mm, which is unproved" in said
    moved = [report | {"level_mm": reading["level_mm"]} for report in reports]
    for lie, words in [
        ({"bound_mm": 0}, "bound_mm is 0, but"),
        ({"bound_mm": 0, "reports": moved}, "is FORGED"),
        ({"reports": reports * 2}, "counted twice"),
        ({"reports": reports[:2]}, "prove no bound"),
        ({"reports": readings[1]["reports"]}, "is FORGED"),
        ({"voucher": reading["voucher"] | {"generation": 1}}, "no genuine voucher"),
    ]:
        passed, said = verify(basin, json.dumps(reading | lie))
        assert not passed and words in said, said


def test_a_dam_gives_its_own_bound_over_modbus_and_with_the_level_over_mqtt(
    basin, readings, tmp_path
):
    port, source = free_port(), basin.cluster.processes["relay1"].http
    mqtt = f'[mqtt]\nhost = "127.0.0.1"\nport = {port}\nclient_id = "dam"\ntopic = "dam"'
    settings = f"max_bound_mm = 450\n{mqtt}"
    with running(program("mosquitto"), "-p", str(port)):
        wait_for_port(port)
        with run_dam(tmp_path, basin.key_pem(), None, [source], settings) as dam:
            dam.wait_until(quality=GOOD)
            wanted = [str(readings[0]["bound_mm"]), "4"]
            wait_for("the bound", lambda: dam.poll("-t", "3", "-r", "14", "-c", "2") == wanted)
            options = [
                "-h",
                "127.0.0.1",
                "-p",
                str(port),
                "-t",
                "dam/v2/r01",
                "-C",
                "2",
                "-W",
                "30",
            ]
            messages = subprocess.check_output([program("mosquitto_sub"), *options])
    for message in map(json.loads, messages.splitlines()):
        assert message["bound_mm"] == bound_mm(message["reading"]["level_mm"])
    assert verify(basin, messages)[0]


def as_json(frame: pd.DataFrame) -> list[str]:
    return [frame.to_json(), *(frame.to_json(orient="records", lines=it) for it in (False, True))]


def test_verify_takes_pages_and_bare_readings_from_pandas_but_no_false_word(basin, readings):
    frame = pd.read_csv(io.StringIO(history(basin, readings))).drop(columns="status")
    assert all(verify(basin, it)[0] for it in as_json(frame.assign(time=frame.time_ms)))
    assert "`time` is not" in verify(basin, frame.assign(time=5, status="signed").to_json())[1]
    # The reach is too young for a page, and a false one is read like a true one.
    page = {"reach": "r01", "first_epoch": 1, "last_epoch": 72, "missed": [], "opinions": 0}
    page |= {"previous": "0" * 64, "readings": "0" * 64, "stations": []}
    for saved in as_json(pd.DataFrame([{"page": page, "signature": frame.signature[0]}] * 2)):
        assert verify(basin, saved)[1].count("epochs 1 to 72  FORGED") == 2
    voucher = get_json(basin.url("/v1/reaches/r01/voucher"))
    assert verify(basin, json.dumps(voucher))[0]
    voucher["roster_text"] += "datum NAVD88\n"
    assert not verify(basin, json.dumps(voucher))[0]
    lacking = {"reach": "r01", "epoch": 1, "time_ms": 1, "status": "unknown"}
    assert "unknown to its source" in verify(basin, json.dumps(lacking))[1]


def test_an_inquiry_lists_and_plots_what_every_gauge_said(basin, readings, tmp_path):
    plot = tmp_path / "gate.svg"
    done = run("reports", basin.url(""), "--around", iso(readings[1]), "--plot", plot, check=True)
    frame = pd.read_csv(io.BytesIO(done.stdout))
    rows = frame[frame.epoch == readings[1]["epoch"]]
    assert dict(zip(rows.station, rows.level_mm, strict=True)) == REPORTED_MM
    assert set(rows.bound_mm) == {readings[1]["bound_mm"]}
    words = " ".join(ElementTree.parse(plot).getroot().itertext())
    assert all(station in words for station in REPORTED_MM)
    assert verify(basin, done.stdout)[0] and verify(basin, frame.to_csv(sep=";"))[0]
    assert set(rows.reading_status) == {"signed"}
    for saved in as_json(frame):
        assert verify(basin, saved) == verify(basin, done.stdout)
    frame.loc[rows.index[1], "level_mm"] += 1
    for saved in [frame.to_csv(), *as_json(frame)]:
        assert "r01-s02 is FORGED" in verify(basin, saved)[1]

    span = ["--from", iso(readings[0]), "--to", iso(readings[2]), "--step", 3]
    stepped = pd.read_csv(io.BytesIO(run("reports", basin.directory, *span, check=True).stdout))
    assert list(stepped.epoch.unique()) == [readings[0]["epoch"], readings[2]["epoch"]]
    assert b"no relay has reports" in run("reports", basin.directory, "--to=2001-01-01").stderr


def test_verify_takes_a_history_however_it_was_saved_again(basin, readings):
    text = history(basin, readings)
    frame = pd.read_csv(io.StringIO(text))
    assert list(frame.bound_mm) == [reading["bound_mm"] for reading in readings]
    floats = frame.astype(dict.fromkeys(["epoch", "time_ms", "level_mm", "bound_mm"], float))
    rounded = frame.assign(time_ms=frame.time_ms.map("{:.5E}".format))
    passed, clean = verify(basin, text)
    assert passed and clean.count("verified") == 3
    for saved in [
        floats.to_csv(),
        floats.to_json(),
        floats.to_json(orient="records"),
        floats.rename(columns=str.upper).to_csv(sep=";", decimal=",", lineterminator="\r\n"),
        frame.assign(time=pd.to_datetime(frame.time)).to_csv(),
        frame.assign(level_mm=frame.level_mm.map("{:,}".format)).to_csv(),
        rounded.to_csv(sep="\t").encode("utf-16"),
        f"Levels at the weir\n\n{text},,,\n".encode("utf-8-sig"),
    ]:
        assert verify(basin, saved) == (True, clean), saved
    for changed, words in [
        (frame.assign(level_mm=frame.level_mm + 1), "FORGED"),
        (frame.assign(level_mm=frame.level_mm + 0.4), "no whole number"),
        (frame.assign(time="2001-01-01T00:00:00Z"), "`time` is not"),
        (frame.assign(status="missed"), "not marked signed"),
        (rounded.drop(columns="time"), "a spreadsheet has rounded"),
    ]:
        passed, said = verify(basin, changed.to_csv())
        assert not passed and words in said, said


def test_verify_names_the_bad_line_of_a_long_file(basin, readings):
    header, row, *_ = history(basin, readings).splitlines(keepends=True)
    passed, said = verify(basin, "A title\n" + header + row * 15_000 + row.replace("signed", "x"))
    assert not passed and said.count("verified") == 15_000 and "line 15003" in said


def test_export_takes_a_url_and_dates_and_survives_pandas(basin, readings):
    span = ["--from", iso(readings[0]), "--to", iso(readings[-1])]
    exported = run("export", basin.url(""), *span, check=True).stdout
    frame = pd.read_json(io.BytesIO(exported), lines=True)
    assert {reading["epoch"] for reading in readings} <= set(frame.epoch)
    assert verify(basin, frame.to_json(orient="records", lines=True))[0]
    assert b"no history between" in run("export", basin.url(""), "--to=2001-01-01").stderr


def test_owslib_finds_a_reach_and_reads_its_levels(basin, readings):
    service = EnvironmentalDataRetrieval(basin.url("/v1/edr"))
    assert any("ogcapi-edr-1" in name for name in service.conformance()["conformsTo"])
    assert service.data() == ["levels"]
    assert "/collections/levels/position" in service.api()["paths"]
    assert list(service.collection("levels")["parameter_names"]) == ["level_mm"]
    assert [each["id"] for each in service.query_data("levels", "locations")["features"]] == ["r01"]
    span = f"{iso(readings[0])}/{iso(readings[-1])}"
    data = service.query_data(
        "levels", "locations/r01", datetime_=span, parameter_names=["level_mm"]
    )
    coverage = Coverage.model_validate_json(json.dumps(data))
    assert coverage.ranges["level_mm"].values == [reading["level_mm"] for reading in readings]
    assert [time.isoformat() for time in coverage.domain.axes.t.values] == list(map(iso, readings))
