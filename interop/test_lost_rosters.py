"""A server that starts alone, on a history whose rosters are lost, or only seem so.

`format-10.backup` is what commit 5bd9af3 backs up of `w1` in the fixture `format-10`.
"""

import contextlib
import re
import shutil
import subprocess
import tarfile
import tomllib
from collections.abc import Iterator
from datetime import UTC, datetime
from http import HTTPStatus
from pathlib import Path
from urllib.error import HTTPError

import pytest

from support.basin import small_basin
from support.system import BASIN, get, get_json, running, status_of, wait_for

FIXTURES = Path(__file__).with_name("fixtures")
READING = "/v1/reaches/r01/epochs/1799579237"


@pytest.fixture
def nodes(tmp_path: Path) -> Path:
    """The last release's sites. As at a real one, no later roster lies beside the charter."""
    with tarfile.open(FIXTURES / "format-10.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    (tmp_path / "basin/charters/r01.toml.rosters").unlink()
    return tmp_path / "basin/nodes"


@contextlib.contextmanager
def alone(role: str, home: Path) -> Iterator[str]:
    config = home / "config.toml"
    server = "http://" + tomllib.loads(config.read_text())["http"]
    with running(BASIN, role, config):
        wait_for("its reach", lambda: get(f"{server}/v1/reaches/r01/status"))
        yield server


def demand_the_datum_or_a_refusal(role: str, home: Path) -> None:
    with alone(role, home) as server, contextlib.suppress(HTTPError):
        served = get_json(server + READING)
        assert "level_mm" not in served or served.get("datum") == "NAVD88"


def restore(backup: Path, home: Path) -> None:
    """On an empty disk, which has only the identity and the settings."""
    for path in home.iterdir():
        if path.name not in ("config.toml", "identity.key"):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    subprocess.run([BASIN, "backup", "restore", backup, home / "config.toml"], check=True)


def back_up(home: Path) -> Path:
    backup = home.with_suffix(".backup")
    subprocess.run([BASIN, "backup", "witness", home / "config.toml", "-o", backup], check=True)
    return backup


def test_an_upgraded_relay_and_a_restored_witness_name_the_datum(nodes: Path) -> None:
    restore(back_up(nodes / "w1"), nodes / "w2")
    for role, name in [("relay", "relay1"), ("witness", "w1"), ("witness", "w2")] * 2:
        with alone(role, nodes / name) as server:
            assert get_json(server + READING)["datum"] == "NAVD88"


@pytest.mark.parametrize("damage", ["zeroed", "cut short", "missing"])
@pytest.mark.parametrize(
    ("role", "name", "file"),
    [("relay", "relay1", "pins/r01.rosters"), ("witness", "w1", "identity.r01.rosters")],
)
def test_an_upgraded_server_does_not_take_damaged_rosters_for_none(nodes, role, name, file, damage):
    rosters = nodes / name / file
    text = rosters.read_bytes()
    rosters.unlink()
    if damage != "missing":
        rosters.write_bytes(bytes(len(text)) if damage == "zeroed" else text.split(b"\n")[0][:40])
    for _ in range(2):
        demand_the_datum_or_a_refusal(role, nodes / name)


@pytest.mark.parametrize("has_its_state", [False, True])
def test_an_upgraded_station_does_not_take_lost_rosters_for_none(nodes, has_its_state) -> None:
    home = nodes / "r01-s01"
    (home / "identity.r01.rosters").unlink()
    if not has_its_state:
        shutil.rmtree(home / "data/r01/state")
    for _ in range(2):
        demand_the_datum_or_a_refusal("station", home)


def test_a_backup_of_the_last_release_gives_no_level_without_its_datum(nodes) -> None:
    restore(FIXTURES / "format-10.backup", nodes / "w2")
    demand_the_datum_or_a_refusal("witness", nodes / "w2")


def test_a_backup_has_the_rosters_that_lie_beside_the_history(nodes: Path) -> None:
    restore(back_up(nodes / "w1"), nodes / "w2")
    with alone("witness", nodes / "w2") as server:
        assert get_json(server + READING)["datum"] == "NAVD88"
    restore(back_up(nodes / "w2"), nodes / "w3")
    demand_the_datum_or_a_refusal("witness", nodes / "w3")


def test_a_failed_first_start_after_the_upgrade_loses_no_rosters(nodes: Path) -> None:
    # Root may read a file of any mode, but not a link to itself.
    mark = nodes / "r01-s01/identity.r01.mark"
    aside = mark.rename(nodes / "mark")
    mark.symlink_to(mark)
    failed = subprocess.run([BASIN, "station", mark.with_name("config.toml")], timeout=60)
    assert failed.returncode == 1
    aside.replace(mark)
    with alone("station", mark.parent) as server:
        assert status_of(server + READING) == HTTPStatus.OK


def test_a_relay_without_its_rosters_still_gives_its_saved_warnings(nodes) -> None:
    def statuses_of_its_warnings() -> set[int]:
        with alone("relay", nodes / "relay1") as server:
            feed = get(f"{server}/alerts.atom").decode()
            links = re.findall(r'href="[^"]*(/alerts/r01/[^"]+)"', feed)
            assert links
            return {status_of(server + link) for link in links}

    assert statuses_of_its_warnings() == {HTTPStatus.OK}
    (nodes / "relay1/data/r01/rosters").write_bytes(b"a damaged file")
    assert statuses_of_its_warnings() == {HTTPStatus.OK}


def test_a_relay_without_its_rosters_gives_no_level_by_position(tmp_path) -> None:
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:

        def order(*rows: str) -> None:
            (tmp_path / "list.csv").write_text("\n".join(["action,reach,name,value", *rows, ""]))
            basin.command("swap", f"--list={tmp_path / 'list.csv'}", "--without-relay=relay1")

        basin.up()
        order("set,r01,position,30.0533 -99.1634")
        beside_the_charter = basin.directory / "charters/r01.toml.rosters"
        at_its_joining = beside_the_charter.read_bytes()
        (table := tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,250000\n10000,260000\n")
        order("set,r01,datum,NAVD88", *(f"calibrate,r01,r01-s0{it},{table}" for it in (1, 2, 3)))
        reading = wait_for("the datum", lambda: (it := basin.latest()).get("datum") and it)
        basin.next_outcome()
        for name in basin.cluster.processes:
            basin.kill(name)

        relay = basin.config_file("relay1").parent
        beside_the_charter.write_bytes(at_its_joining)
        (relay / "pins/r01.rosters").unlink()
        (relay / "data/r01/rosters").unlink()
        times = (datetime.fromtimestamp(reading["time_ms"] / 1000 + it, UTC) for it in (0, 0.5))
        span = "/".join(it.isoformat().replace("+00:00", "Z") for it in times)
        with alone("relay", relay) as server:
            levels = f"{server}/v1/edr/collections/levels"
            for url in [
                f"{levels}/locations/r01?datetime={span}",
                f"{levels}/locations/r%30%31?datetime={span}",
                f"{levels}/position?coords=POINT(-99.16%2030.05)&datetime={span}",
                f"{server}/v1/reaches/r%30%31/epochs/{reading['epoch']}/reports",
                f"{server}/v1/reaches/r%30%31/reports?from=1&to=1&raw=yes",
            ]:
                assert status_of(url) == HTTPStatus.SERVICE_UNAVAILABLE, url


def test_a_station_that_has_left_serves_its_history_after_the_upgrade(tmp_path) -> None:
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:
        basin.up()
        reading = f"/v1/reaches/r01/epochs/{basin.next_outcome()['epoch']}"
        leaver = basin.config_file("r01-s03").parent
        basin.command("swap", "--out=r01-s03", "--in=r01-s04")
        basin.reread_cluster()
        wait_for("its departure", lambda: "PRIVATE" not in (leaver / "identity.key").read_text())

    def status_alone() -> int:
        with alone("station", leaver) as server:
            status = f"{server}/v1/reaches/r01/status"
            wait_for("its word that it has left", lambda: "left" in get(status).decode())
            return status_of(server + reading)

    assert status_alone() == HTTPStatus.OK
    # Data format 10 differs only in these.
    (leaver / "data/format-11").rename(leaver / "data/format-10")
    for name in ["format-11", "rosters"]:
        (leaver / "data/r01/archive" / name).unlink()
    assert status_alone() == HTTPStatus.OK


def test_a_restore_that_added_no_reading_leaves_no_doubt(nodes: Path) -> None:
    backup = back_up(nodes / "w1")
    backup.write_bytes(backup.read_bytes()[:300])
    with pytest.raises(subprocess.CalledProcessError):
        restore(backup, nodes / "w2")
    assert list((nodes / "w2").rglob("unproved-restore"))
    with alone("witness", nodes / "w2"):
        assert not list((nodes / "w2").rglob("unproved-restore"))
