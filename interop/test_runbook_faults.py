"""Runbooks that are crossed with each other, or interrupted."""

import math
import random
import signal
import subprocess
from pathlib import Path

from support.gauge import tcp_gauge
from support.joined import WITNESSES, Joined, commissioned
from support.system import BASIN, free_port, get_json, running, status_of, wait_for


def recession_mm(seconds: int) -> float:
    """It falls by 5 mm a minute at most, which the fit calls steady."""
    return 1500 + 2500 * math.exp(-seconds / 30_000)


def crest_mm(seconds: int) -> float:
    return recession_mm(2 * abs(seconds - 3 * 3600))


def worst_error_of_newcomers_mm(tmp_path: Path, river) -> int:
    """All gauges stand at one place on one zero, so every true table changes nothing."""
    with commissioned(tmp_path) as basin:
        seated = ["r01-s01", "r01-s02", "r01-s03"]
        newcomers = [f"r01-s{number}" for number in range(31, 41)]
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,0\n9000,9000\n")
        rows = "".join(f"calibrate,r01,{name},table.csv\n" for name in seated)
        assert basin.order(f"action,reach,name,value\nset,r01,datum,NAVD88\n{rows}").returncode == 0
        noise = random.Random(1)
        with (tmp_path / "record.csv").open("w") as record:
            record.write("time_ms,station,raw_mm\n")
            for name in seated + newcomers:
                for seconds in range(0, 6 * 3600, 60):
                    stage_mm = round(river(seconds) + noise.gauss(0, 4))
                    record.write(f"{(1_790_000_000 + seconds) * 1000},{name},{stage_mm}\n")
        only = f"--only={','.join(newcomers)}"
        print(basin.run("calibrate", "fit", "desk", "--reach=r01", only, "-o", "new", "record.csv"))
    rows = [row for it in tmp_path.glob("new/table-*") for row in it.read_text().split()[1:]]
    points = [tuple(map(int, row.split(","))) for row in rows]
    return max(abs(level_mm - raw_mm) for raw_mm, level_mm in points)


def test_newcomers_tables_are_right_if_their_record_has_a_crest(tmp_path):
    assert worst_error_of_newcomers_mm(tmp_path, crest_mm) <= 50


def test_newcomers_tables_are_right_if_the_river_only_falls(tmp_path):
    assert worst_error_of_newcomers_mm(tmp_path, recession_mm) <= 50


class Watched(list):
    """A gauge's registers, which show that it has been asked."""

    is_read = False

    def __len__(self) -> int:
        self.is_read = True
        return super().__len__()


def test_a_join_that_was_interrupted_still_checks_the_byte_order(tmp_path):
    basin = Joined(tmp_path)
    (tmp_path / "authority.pub").write_text(basin.run("keygen", "authority.key"))
    basin.run("enrol", "desk", "--authority=authority.pub", f"--witnesses=127.0.0.1:{free_port()}")
    join = "join", basin.enrolment, "station", "r01-s01", "--sensor=sensor.toml", "--dir=site"
    with tcp_gauge(int.from_bytes((1036).to_bytes(2), "little")) as gauge:
        (tmp_path / "sensor.toml").write_text(gauge.sensor(timeout_ms=60_000))
        assert "3076 mm, but 1036 mm" in basin.attempt(*join, "--no-start").stderr

        gauge.delay_s, gauge.registers = 50, Watched(gauge.registers)
        with running(BASIN, *join, "--no-start", cwd=tmp_path, stderr=subprocess.PIPE) as first:
            wait_for("its question", lambda: gauge.registers.is_read)
            first.send_signal(signal.SIGTERM)
            assert first.wait() != 0
        gauge.delay_s = 0
        again = basin.attempt(*join, "--no-start")
    assert again.returncode != 0 and "3076 mm, but 1036 mm" in again.stderr


def are_lost_orders_enacted(tmp_path: Path, monkeypatch, backup_option: str) -> bool:
    (tmp_path / "passphrase").write_text("a passphrase for the backup\n")
    monkeypatch.setenv("BASIN_PASSPHRASE_FILE", str(tmp_path / "passphrase"))
    with commissioned(tmp_path) as basin:

        def sign(tolerance_mm: int, key: str) -> None:
            rows = f"action,name,value\nset,tolerance_mm,{tolerance_mm}\n"
            (tmp_path / "list.csv").write_text(rows)
            basin.run("plan", "desk", "list.csv", "-o", "plan")
            basin.run("order", "sign", "plan", "-o", tolerance_mm, "--authority", key, "--yes")

        basin.run("backup", "authority", "authority.key", backup_option, "-o", "backup")
        sign(700, "authority.key")
        sign(800, "authority.key")
        basin.run("backup", "restore", "backup", "vault")
        sign(900, "vault/authority.key")
        basin.run("order", "send", 900, "--dir=desk")
        lost = basin.attempt("order", "send", 800, "--dir=desk")
        assert lost.returncode == 0 or "stale" in lost.stderr, lost.stderr
        return lost.returncode == 0


def test_the_first_orders_of_a_restored_authority_void_unsent_ones(tmp_path, monkeypatch):
    assert not are_lost_orders_enacted(tmp_path, monkeypatch, "--dir=desk")


def test_unsent_orders_are_voided_in_a_reach_that_a_backup_lacks(tmp_path, monkeypatch):
    assert not are_lost_orders_enacted(tmp_path, monkeypatch, "--key-only")


def test_a_reach_is_recovered_beside_one_that_awaits_its_founding(tmp_path):
    with commissioned(tmp_path) as basin:
        basin.admit("r02-s01", "r02-s02", "r02-s03")
        basin.kill("r02-s03")
        basin.run("charter", "desk", "r02", "--stations=3", "--yes")
        basin.run("enrol", "desk")
        for name in WITNESSES:
            basin.join(name)
        basin.kill("w1", "w2")
        basin.run("recover", "collect", "desk/r01.toml", "-o", "alone")
        collected = basin.attempt("recover", "collect", "desk", "-o", "all", "--timeout-s=10")
    assert collected.returncode == 0 and (tmp_path / "all").exists(), collected.stderr
    assert "r02 is left out" in collected.stderr and "r01 is left out" not in collected.stderr


def replace_w1_in_r01_alone(basin: Joined, *options: str) -> None:
    """Returns once w6 has all that it is a witness of."""
    basin.charter("r02", [*WITNESSES, "relay1"])
    wait_for("a reading of r02", lambda: basin.latest("r02"))
    basin.run("enrol", "desk")
    basin.admit("w6", options=options)
    assert basin.order("reach,out,in\nr01,w1,w6\n").returncode == 0
    status, epoch = basin.url("/v1/reaches/r01/status", "w6"), basin.latest()["epoch"]
    wait_for("w6 to catch up", lambda: get_json(status)["caught_up"])
    wait_for("ten readings", lambda: basin.latest(server="w6")["epoch"] > epoch + 10)


def test_a_new_witness_of_one_reach_among_two_is_healthy(tmp_path):
    with commissioned(tmp_path) as basin:
        replace_w1_in_r01_alone(basin)
        assert status_of(basin.url("/healthz", "w6")) == 200
        basin.run("backup", "witness", basin.config("w6"), "-o", "backup")


def test_a_reach_is_founded_on_witnesses_of_its_own(tmp_path):
    with commissioned(tmp_path) as basin:
        own = ["w6", "w7", "w8", "w9", "w10"]
        basin.admit(*own)
        basin.charter("r02", [*WITNESSES, *own, "relay1"], f"--witnesses={','.join(own)}")
        # A founder asks at least every 30 s.
        epoch = basin.latest()["epoch"]
        charters = [basin.home(f"r02-s0{number}") / "r02.toml" for number in (1, 2, 3)]

        def have_it() -> bool:
            return all(it.exists() for it in charters)

        wait_for("40 s", lambda: have_it() or basin.latest()["epoch"] > epoch + 40)
        assert have_it(), (basin.home("r02-s01") / "log").read_text()
        wait_for("a reading of r02", lambda: basin.latest("r02"))
