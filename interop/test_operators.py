"""What an operator relies on at a site: its files, its package, and what the desk is told."""

import json
import os
import re
import shutil
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.clock import Clock
from support.system import BASIN, ROOT, free_port, get_json, lack, running, status_of, wait_for

NOBODY = 65534


def run(*words: object) -> str:
    return subprocess.check_output([BASIN, *map(str, words)], text=True)


def desk_of(basin: SmallBasin, *options: str) -> Path:
    desk = shutil.copytree(basin.directory / "charters", basin.directory.with_name("desk"))
    run("enrol", desk, *options)
    return desk


def test_a_package_whose_program_does_not_run_is_never_configured(tmp_path: Path) -> None:
    script = (ROOT / "deploy/debian/postinst").read_text().partition("    sync ")[0] + "fi"
    script = script.replace("/usr/bin/", f"{tmp_path}/").replace("/usr/lib/", f"{tmp_path}/kept-")

    def configures(unpacked: str | None) -> bool:
        if unpacked:
            shutil.copy(unpacked, tmp_path / "new").rename(tmp_path / "basin")
        return subprocess.run(["sh", "-c", script, "postinst", "configure"]).returncode == 0

    programs = ["/bin/true", "/bin/false", None, "/bin/true", None]
    assert [configures(it) for it in programs] == [True, False, False, True, True]


def test_the_runbook_destroys_every_secret_of_a_witness(tmp_path: Path) -> None:
    runbook = (ROOT / "docs/runbooks/replace-a-witness.md").read_text()
    (command,) = re.findall(r"cd /var/lib/basin/nodes/w1 && (.*)", runbook)
    with small_basin(tmp_path) as basin:
        basin.up()
        home = basin.config_file("w1").parent

        def secrets() -> list[Path]:
            files = (it for it in home.rglob("*") if it.is_file())
            return [it for it in files if re.search(b"secret-part-|PRIVATE KEY", it.read_bytes())]

        wait_for("its identity and both copies of its parts", lambda: len(secrets()) > 2)
        basin.kill("w1")
        subprocess.run(command, shell=True, cwd=home, check=True)
        assert not secrets()


def test_a_restore_gives_a_linked_data_directory_to_the_witnesss_user(tmp_path: Path) -> None:
    if os.geteuid() != 0:
        lack("root")
    with small_basin(tmp_path) as basin:
        basin.up()
        basin.kill("w1")
        config, disk = basin.config_file("w1"), tmp_path / "disk"
        run("backup", "witness", config, "-o", tmp_path / "backup")
        shutil.rmtree(config.with_name("data"))
        disk.mkdir()
        config.with_name("data").symlink_to(disk)
        os.chown(config.with_name("identity.key"), NOBODY, NOBODY)
        run("backup", "restore", tmp_path / "backup", config)
        assert {it.stat().st_uid for it in disk.rglob("*")} == {NOBODY}


def test_a_restored_history_has_its_key_though_the_newest_roster_is_lost(tmp_path: Path) -> None:
    with small_basin(tmp_path) as basin:
        with Clock(tmp_path, -150).for_new_processes():
            basin.up()
        basin.command("down")
        basin.up()
        basin.command("set", "--tolerance-mm=600")
        wait_for("a page", lambda: get_json(basin.url("/v1/reaches/r01/pages/latest", "w1")))
        config, reaches = basin.config_file("w1"), basin.url("/v1/reaches", "w1")
        listed = get_json(reaches)
        basin.command("down")
        run("backup", "witness", config, "-o", tmp_path / "backup")
        shutil.rmtree(config.with_name("data"))
        for path in *config.parent.glob("identity.r01.*"), *basin.directory.glob("*/*.rosters"):
            path.unlink()
        run("backup", "restore", tmp_path / "backup", config)
        basin.start("w1")
        assert wait_for("its key", lambda: get_json(reaches)) == listed


def test_a_newcomer_that_could_not_save_its_roster_does_not_start(tmp_path: Path) -> None:
    if os.geteuid() != 0:
        lack("root")
    with small_basin(tmp_path) as basin:
        config, keys = basin.config_file("w1"), tmp_path / "keys"
        keys.mkdir()
        run("keygen", keys / "new.key")
        config.write_text(config.read_text().replace('"identity.key"', f'"{keys}/new.key"'))
        for command in "witness", "check":
            script = f"mount -o bind,ro {keys} {keys}; exec timeout 30 {BASIN} {command} {config}"
            ended = subprocess.run(["unshare", "--mount", "sh", "-ec", script], capture_output=True)
            assert ended.returncode == 1
            assert b"w1 must be able to write" in ended.stdout + ended.stderr


def test_a_founder_follows_its_authority_to_a_new_key(tmp_path: Path) -> None:
    with small_basin(tmp_path) as basin:
        basin.up()
        desk, site, key = desk_of(basin), tmp_path / "site", tmp_path / "new.key"
        sensor = tmp_path / "sensor.toml"
        trace = basin.directory / "traces/r01-s01.csv"
        sensor.write_text(f"kind = 'trace'\npath = '{trace}'\ntrace_start_ms = 0\n")
        where = f"--sensor={sensor}", f"--dir={site}", f"--address=127.0.0.1:{free_port()}"
        line = run("join", desk / "basin.enrolment", "station", "r02-s01", "--no-start", *where)
        with running(BASIN, "station", site / "config.toml"):
            basin.command("set", f"--new-authority={run('keygen', key).strip()}")
            wait_for("its application", lambda: "r02-s01" in run("waiting", desk))
            run("confirm", desk, *line.split())
            for name in "r02-s02", "r02-s03":
                entry = run("keygen", tmp_path / name, f"--name={name}")
                (desk / f"confirmed/{name}.toml").write_text(entry)
            for number in 2, 3, 4, 5:
                name, peer = f"w{number}", f"--peer=127.0.0.1:{free_port()}"
                entry = run("keygen", tmp_path / name, f"--name={name}", peer)
                (desk / f"confirmed/{name}.toml").write_text(entry)
            witnesses = "--witnesses=w1,w2,w3,w4,w5"
            run("charter", desk, "r02", "--stations=3", witnesses, "-y", "--authority", key)
            config = basin.config_file("w1")
            charters = f'charters = ["{desk}/r02.toml", '
            config.write_text(config.read_text().replace("charters = [", charters))
            basin.kill("w1")
            basin.start("w1")
            wait_for("its charter", (site / "r02.toml").exists)


def test_a_witness_that_lacks_history_says_so_before_all_else(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=4) as basin:
        with Clock(tmp_path, -900).for_new_processes():
            basin.up()
        basin.command("down")
        config = basin.config_file("w4")
        config.write_text(f"backfill_bytes_per_s = 1\n{config.read_text()}")
        basin.up()
        page, epoch = basin.url("/v1/reaches/r01/pages/latest"), basin.next_outcome()["epoch"]
        wait_for("the outage's pages", lambda: get_json(page)["page"]["last_epoch"] > epoch - 80)
        basin.kill("w4")
        shutil.rmtree(config.with_name("data"))
        with Clock(tmp_path, -1).for_new_processes():
            basin.start("w4")

        def warnings() -> list[str]:
            said = get_json(basin.url("/v1/reaches/r01/status", "w4"))["warnings"]
            return said if "clock" in str(said) and "old history" in str(said) else []

        assert "lacks old history" in wait_for("both warnings", warnings)[0]


@contextmanager
def relay_without(basin: SmallBasin, station: str) -> Iterator[str]:
    """The address of a copy of the relay that has missed this station's reports."""

    class Copy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            answer = get_json(basin.url(self.path))
            for epoch in answer if "/reports?" in self.path else []:
                epoch["reports"] = [it for it in epoch["reports"] if it["station"] != station]
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(answer).encode())

    with ThreadingHTTPServer(("127.0.0.1", free_port()), Copy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_port}"
        server.shutdown()


def test_reports_joins_what_each_relay_has_of_an_epoch(tmp_path: Path) -> None:
    with small_basin(tmp_path) as basin:
        basin.up()
        with relay_without(basin, "r01-s01") as one, relay_without(basin, "r01-s02") as other:
            command = BASIN, "reports", desk_of(basin, f"--relays={one},{other}")

            def names_both() -> bool:
                rows = subprocess.run(command, capture_output=True, text=True).stdout
                return min(rows.count("r01-s01"), rows.count("r01-s02")) > 1

            wait_for("the reports of both stations", names_both)


def test_a_new_witness_is_healthy_soon_after_a_recovery(tmp_path: Path) -> None:
    with small_basin(tmp_path, witnesses=4) as basin:
        basin.up()
        for name in "w1", "w2":
            basin.kill(name)
        time.sleep(3 * basin.plan.period_ms / 1000)
        basin.command("recover", "--out=w1,w2", "--in=w5,w6", "--yes")
        basin.reread_cluster()
        wait_for("a reading", lambda: basin.next_outcome()["status"] == "signed")
        readings: set[int] = set()

        def is_healthy() -> bool:
            readings.add(get_json(basin.url("/v1/reaches/r01/latest", "w5"))["epoch"])
            return status_of(basin.url("/healthz", "w5")) == 200

        wait_for("its health", is_healthy)
        # It takes six, and an epoch among them may be settled late. The page takes 24 at least.
        assert len(readings) <= 12
