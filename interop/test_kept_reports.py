"""Reports that have no other copy: a cut-off station's record, and a witness's spares."""

import csv
import io
import json
import re
import shutil
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.power import powered
from support.system import BASIN, get, get_json, wait_for

DAY_FILES = 24
FILE_BYTES = 720 * 3 * 72


def use_a_gauge(basin: SmallBasin) -> Path:
    """Every station reads the level in this file."""
    level = basin.directory.with_name("level")
    level.write_text("1000")
    command = ["sh", "-c", f"echo $(cat {level}) $(date -u +%FT%TZ)"]
    settings = "scale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 9000.0]\nevery_ms = 500\n"
    basin.use_sensor(f'[sensor]\nkind = "command"\ncommand = {json.dumps(command)}\n{settings}')
    return level


def crests(basin: SmallBasin) -> list[dict[str, str]]:
    """The relay's reports of 7 m, once it has one of each station."""
    listed = subprocess.run([BASIN, "reports", basin.directory], capture_output=True)
    rows = csv.DictReader(io.StringIO(listed.stdout.decode()))
    high = [it for it in rows if it["level_mm"] == "7000"]
    return high if len({it["station"] for it in high}) == 3 else []


def has_every_crest(basin: SmallBasin) -> bool:
    late = get_json(basin.url("/v1/reaches/r01/reports/late?file=0&skip=0", "w1"))
    return len({it["station"] for it in late["reports"] if it["level_mm"] == 7000}) == 3


def test_the_crest_of_an_outage_reaches_the_relay_though_the_stations_crash(tmp_path: Path) -> None:
    with small_basin(tmp_path, period_ms=1000) as basin:
        level = use_a_gauge(basin)
        basin.up()
        basin.kill("w1")
        # By then no station may report, since nobody bears its clock out.
        time.sleep(8)
        level.write_text("7000")
        time.sleep(3)
        level.write_text("1000")
        time.sleep(2)
        for station in ["r01-s01", "r01-s02"]:
            basin.kill(station)
            basin.start(station)
        basin.start("w1")

        epoch = wait_for("every station's crest", lambda: crests(basin))[0]["epoch"]
        served = get_json(basin.url(f"/v1/reaches/r01/epochs/{epoch}/reports"))
        assert "level_mm" not in served and served["reports"][0]["level_mm"] == 7000

        # A step that begins with an epoch without reports still gives the crest.
        path = f"/v1/reaches/r01/reports?from={int(epoch) - 4}&to={epoch}&raw=yes"
        held = {it["epoch"] for it in get_json(basin.url(path))}
        bare = max(set(range(int(epoch) - 4, int(epoch))) - held)
        start = datetime.fromtimestamp(served["time_ms"] / 1000 - (int(epoch) - bare), UTC)
        span = [f"--from={start.isoformat()}", "--step=600"]
        stepped = subprocess.run([BASIN, "reports", basin.directory, *span], capture_output=True)
        assert b",7000," in stepped.stdout, stepped.stderr


def test_a_crest_outlasts_power_cuts_while_it_is_kept_and_once_it_is_sent(tmp_path: Path) -> None:
    # A witness keeps reports only while 1 GiB is free.
    with small_basin(tmp_path, period_ms=1000) as basin, powered(basin, tmp_path, "1500M") as power:
        level, stations = use_a_gauge(basin), ["r01-s01", "r01-s02", "r01-s03"]
        basin.up()
        basin.kill("relay1")
        with power.cut(["w1"]):
            time.sleep(8)
            level.write_text("7000")
            time.sleep(3)
            level.write_text("1000")
            with power.cut(stations):
                pass

        wait_for("the witness to have every crest", lambda: has_every_crest(basin))
        # The stations forget what it has answered for, so its disk must have the only copy.
        for station in stations:
            basin.kill(station)
        with power.cut(["w1"]):
            pass
        basin.start("relay1")
        wait_for("every station's crest", lambda: crests(basin))


def test_a_restarted_witness_gives_a_crest_while_its_stations_are_dead(tmp_path: Path) -> None:
    with small_basin(tmp_path, period_ms=1000) as basin, powered(basin, tmp_path, "1500M") as power:
        level, stations = use_a_gauge(basin), ["r01-s01", "r01-s02", "r01-s03"]
        basin.up()
        basin.kill("relay1")
        basin.kill("w1")
        time.sleep(8)
        level.write_text("7000")
        time.sleep(3)
        level.write_text("1000")
        basin.start("w1")
        wait_for("the witness to have every crest", lambda: has_every_crest(basin))
        for station in stations:
            basin.kill(station)
        with power.cut(["w1"]):
            time.sleep(6)
        basin.start("relay1")
        wait_for("every station's crest", lambda: crests(basin))


def report_files(basin: SmallBasin, name: str) -> list[Path]:
    return sorted(basin.config_file(name).parent.glob("data/**/*.reports"))


def test_a_witness_deletes_old_reports_only_on_the_receipts_of_all_its_relays(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path, relays=2, period_ms=500, delta_ms=35) as basin:
        basin.up()
        pins = basin.config_file("w1").with_name("identity.relay-keys")
        wait_for("both keys", lambda: pins.read_text().count("=") == 2)
        newest = wait_for("reports", lambda: report_files(basin, "w1"))[-1]
        old = newest.with_name(f"v2-{int(newest.stem[3:]) - 40 * DAY_FILES:010}.reports")

        def restart_with_an_old_file() -> None:
            basin.kill("w1")
            old.write_bytes(bytes(FILE_BYTES))
            basin.start("w1")

        def assert_it_is_kept() -> None:
            status = basin.url("/v1/reaches/r01/status", "w1")
            wait_for("its warning", lambda: "pile up" in str(get_json(status)["warnings"]))
            get(basin.url(f"/v1/reaches/r01/reports/held?copied_before={2**60}", "w1"))
            time.sleep(3)
            assert old.exists()

        basin.kill("relay2")
        restart_with_an_old_file()
        assert_it_is_kept()

        key = next(basin.config_file("relay2").parent.rglob("receipts.key"))
        own = key.rename(tmp_path / "receipts.key")
        basin.start("relay2")
        restart_with_an_old_file()
        assert_it_is_kept()

        basin.kill("relay2")
        own.replace(key)
        basin.start("relay2")
        restart_with_an_old_file()
        wait_for("its deletion", lambda: not old.exists())
        assert newest.exists()


def test_spare_reports_outlast_the_disk_of_one_witness_after_another(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=2, period_ms=500, delta_ms=35) as basin:
        basin.up()
        epoch = basin.next_outcome()["epoch"]
        basin.kill("relay1")
        path = f"/v1/reaches/r01/reports?from={epoch}&to={epoch}&raw=yes"
        for name in ["w2", "w1"]:
            wait_for(
                "the other's file", lambda: all(report_files(basin, it) for it in ["w1", "w2"])
            )
            time.sleep(1.5)
            basin.kill(name)
            shutil.rmtree(report_files(basin, name)[0].parent)
            basin.start(name)
            wait_for(f"the reports at {name}", lambda name=name: get_json(basin.url(path, name)))


def test_a_witness_of_init_refuses_whoever_first_poses_as_its_relay(tmp_path: Path) -> None:
    with small_basin(tmp_path, period_ms=500, delta_ms=35) as basin:
        pins = basin.config_file("w1").with_name("identity.relay-keys")
        told = pins.read_text()
        # The relay makes another key, as an impostor would.
        next(basin.config_file("relay1").parent.rglob("receipts.key")).unlink()
        basin.up()
        newest = wait_for("reports", lambda: report_files(basin, "w1"))[-1]
        old = newest.with_name(f"v2-{int(newest.stem[3:]) - 40 * DAY_FILES:010}.reports")
        basin.kill("w1")
        old.write_bytes(bytes(FILE_BYTES))
        basin.start("w1")
        status = basin.url("/v1/reaches/r01/status", "w1")
        wait_for("its warning", lambda: "pile up" in str(get_json(status)["warnings"]))
        time.sleep(3)
        assert old.exists() and pins.read_text() == told


def test_a_witness_learns_no_key_from_a_receipt_and_check_says_which_to_list(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path, witnesses=5, period_ms=500, delta_ms=35) as basin:
        keys = basin.config_file("w1").with_name("identity.relay-keys")
        keys.unlink()
        basin.up()
        newest = wait_for("reports", lambda: report_files(basin, "w1"))[-1]
        old = newest.with_name(f"v2-{int(newest.stem[3:]) - 40 * DAY_FILES:010}.reports")
        basin.kill("w1")
        old.write_bytes(bytes(FILE_BYTES))
        basin.start("w1")
        log = basin.directory / "w1.restarts.log"
        wait_for("its warning", lambda: "has no key here" in log.read_text())
        assert old.exists() and not keys.exists()

        def check(name: str) -> str:
            argv = [BASIN, "check", basin.config_file(name)]
            done = subprocess.run(argv, capture_output=True, text=True, check=True)
            return done.stdout + done.stderr

        line = re.search(r'put the line (.*"KEY")', check("w1"))[1]
        keys.write_text(line.replace("KEY", re.search(r"by the key (\S+)", check("relay1"))[1]))
        wait_for("its deletion", lambda: not old.exists())
