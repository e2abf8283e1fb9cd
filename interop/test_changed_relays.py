"""Old reports, in a basin whose relays are not the two that serve everything from its start."""

import contextlib
import http.server
import json
import re
import shutil
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest

from support import joined
from support.clock import Clock
from support.joined import WITNESSES, Joined, commissioned
from support.system import get_json, status_of, wait_for

PERIOD_MS = 500
# A witness keeps reports for 17,280 epochs, in files of 720.
AGE_S = (17_280 + 2 * 720) * PERIOD_MS // 1000
RESIDENTS = """title = "Levels"
[alerts]
sender = "floods@example.org"
status = "Actual"
[[reaches]]
reach = "r01"
name = "Reach"
stages = [{ name = "Flood", level_mm = 5000, severity = "Severe" }]
"""


@pytest.fixture
def past(tmp_path, monkeypatch) -> Iterator[contextlib.ExitStack]:
    """Until it is closed, new processes have an old clock."""
    monkeypatch.setattr(joined, "PERIOD_MS", PERIOD_MS)
    with contextlib.ExitStack() as stack:
        stack.enter_context(Clock(tmp_path, -AGE_S).for_new_processes())
        yield stack


@pytest.fixture
def basin(tmp_path, past) -> Iterator[Joined]:
    with commissioned(tmp_path, ("relay1", "relay2")) as basin:
        yield basin


def report_files(basin: Joined, reach: str) -> list[Path]:
    return list(basin.directory.glob(f"sites/w?/data/{reach}/archive/reports/*.reports"))


def tell_the_keys(basin: Joined, *relays: str) -> None:
    """As kept-reports.md says."""

    def line(relay: str) -> str:
        checked = basin.attempt("check", basin.config(relay))
        key = re.search(r"receipts by the key (\w+)", checked.stdout + checked.stderr)[1]
        return f'"{basin.address(relay)}" = "{key}"\n'

    lines = "".join(map(line, relays))
    for witness in WITNESSES:
        (basin.home(witness) / "identity.relay-keys").write_text(lines)


def are_gone(files: list[Path]) -> bool:
    return not any(it.exists() for it in files)


def holds_within(basin: Joined, epochs: int, probe) -> bool:
    first = wait_for("a reading", basin.latest)["epoch"]
    wait_for("those epochs", lambda: probe() or basin.latest()["epoch"] > first + epochs)
    return probe()


def test_reports_outlast_a_new_relay_and_a_lost_disk_at_each_in_turn(basin, past):
    path = f"/v1/reaches/r01/epochs/{basin.latest()['epoch'] + 1}/reports"
    wait_for("the reports", lambda: get_json(basin.url(path)))
    wait_for("the witnesses' copies", lambda: len(report_files(basin, "r01")) >= len(WITNESSES))
    basin.kill(*basin.addresses)
    past.close()
    old_files = report_files(basin, "r01")

    gone, new = basin.address("relay2"), basin.address("relay3")
    basin.run("enrol", "desk", f"--relays={basin.address('relay1')},{new}")
    for config in map(basin.config, WITNESSES):
        config.write_text(config.read_text().replace(gone, new))
    for name in "relay1", "relay3", "r01-s01", "r01-s02", "r01-s03", *WITNESSES:
        basin.join(name)
    tell_the_keys(basin, "relay1", "relay3")
    wait_for("the new relay's copy", lambda: get_json(basin.url(path, "relay3")))
    wait_for("the receipts", lambda: are_gone(old_files))

    def gets_them_back(relay: str) -> bool:
        basin.kill(relay)
        shutil.rmtree(basin.home(relay) / "data")
        basin.join(relay)
        basin.wait_until_healthy(relay)
        return holds_within(basin, 20, lambda: status_of(basin.url(path, relay)) == 200)

    assert gets_them_back("relay1") and gets_them_back("relay3")
    assert status_of(basin.url(path)) == status_of(basin.url(path, "relay3")) == 200


def test_a_relay_that_only_lacks_a_charter_so_far_disclaims_nothing(tmp_path):
    with commissioned(tmp_path) as basin:
        basin.charter("r02", WITNESSES)
        question = basin.url(f"/v1/reaches/r02/reports/receipt?witness=w1&nonce={'0' * 64}")

        def refusal() -> dict:
            with pytest.raises(urllib.error.HTTPError) as refused:
                urllib.request.urlopen(question)
            return json.load(refused.value)

        assert "signature" not in refusal()
        basin.join("relay1", "--reaches=r01")
        wait_for("its disclaimer", lambda: "signature" in refusal())
        basin.join("relay1")
        wait_for("a receipt", lambda: get_json(question))
        assert not list(basin.home("relay1").glob("pins/*.left-out"))


def test_a_running_relay_follows_the_peer_that_a_join_gives_it(tmp_path):
    with commissioned(tmp_path) as basin:
        epoch = basin.latest()["epoch"]
        asked = []

        class Peer(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                asked.append(self.path)
                self.send_error(404)

        with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Peer) as peer:
            threading.Thread(target=peer.serve_forever, daemon=True).start()
            relays = f"--relays={basin.address('relay1')},127.0.0.1:{peer.server_port}"
            basin.run("enrol", "desk", relays)
            asked.clear()
            pid = (basin.home("relay1") / "pid").read_text()
            basin.join("relay1")
            wait_for("its stream", lambda: any("/stream" in it for it in asked))
            peer.shutdown()
        assert (basin.home("relay1") / "pid").read_text() == pid
        wait_for("a later reading", lambda: basin.latest()["epoch"] > epoch)


def test_a_relay_without_stages_stands_in_for_none_that_has_them(tmp_path):
    with commissioned(tmp_path, ("relay1", "relay2")) as basin:

        def relays_up() -> int:
            return json.loads(basin.run("fleet", "desk", "--json"))[0]["relays_up"]

        wait_for("both relays of a basin without alerts", lambda: relays_up() == 2)
        config = basin.config("relay1")
        config.with_name("pins").joinpath("residents.toml").write_text(RESIDENTS)
        config.write_text('residents = "pins/residents.toml"\n' + config.read_text())
        basin.join("relay1")
        wait_for("the relay with stages alone", lambda: relays_up() == 1)
        wait_for(
            "a passing check", lambda: not basin.attempt("fleet", "desk", "--check").returncode
        )
        basin.kill("relay1")
        checked = basin.attempt("fleet", "desk", "--check")
        assert checked.returncode and "residents have no source" in checked.stdout


def test_a_relay_whose_file_lacks_the_stages_stands_in_for_no_silent_one(tmp_path):
    with commissioned(tmp_path, ("relay1", "relay2")) as basin:
        without = re.sub("stages = .*", "stages = []", RESIDENTS)
        for relay, settings in ("relay1", RESIDENTS), ("relay2", without):
            config = basin.config(relay)
            config.with_name("pins").joinpath("residents.toml").write_text(settings)
            config.write_text('residents = "pins/residents.toml"\n' + config.read_text())
            basin.join(relay)
            wait_for("its page", lambda it=relay: status_of(basin.url("/alerts.atom", it)) == 200)
        wait_for(
            "a passing check", lambda: not basin.attempt("fleet", "desk", "--check").returncode
        )
        basin.kill("relay1")
        checked = basin.attempt("fleet", "desk", "--check")
        assert checked.returncode and "residents have no source" in checked.stdout


@pytest.mark.parametrize("listed", ["r01", "r02"])
def test_a_reach_that_has_no_stages_by_design_keeps_its_source_when_a_relay_dies(tmp_path, listed):
    with commissioned(tmp_path, ("relay1", "relay2")) as basin:

        def view() -> dict:
            views = json.loads(basin.attempt("fleet", "desk", "--json").stdout)
            return next(it for it in views if it["reach"] == "r01")

        basin.charter("r02", [*WITNESSES, "relay1", "relay2"])
        settings = re.sub("stages = .*", "stages = []", RESIDENTS).replace("r01", listed)
        for relay in "relay1", "relay2":
            config = basin.config(relay)
            config.with_name("pins").joinpath("residents.toml").write_text(settings)
            config.write_text('residents = "pins/residents.toml"\n' + config.read_text())
            basin.join(relay)
            wait_for("its page", lambda it=relay: status_of(basin.url("/alerts.atom", it)) == 200)
        wait_for("both relays", lambda: view()["relays_up"] == 2)
        basin.kill("relay1")
        left = view()
        assert left["relays_up"] == 1 and "residents have no source" not in str(left["notes"])
        wait_for(
            "a passing check", lambda: not basin.attempt("fleet", "desk", "--check").returncode
        )


def test_reports_are_deleted_though_a_relay_serves_only_another_reach(basin, past):
    basin.charter("r02", [*WITNESSES, "relay1"])
    wait_for("the witnesses' copies", lambda: len(report_files(basin, "r02")) >= len(WITNESSES))
    wait_for("a reading of r02", lambda: basin.latest("r02"))
    basin.kill(*basin.addresses)
    past.close()
    common, own = report_files(basin, "r01"), report_files(basin, "r02")
    tell_the_keys(basin, "relay1", "relay2")
    basin.join("relay2", "--reaches=r01")
    for name in sorted(basin.addresses.keys() - {"relay2"}):
        basin.join(name)
    wait_for("the receipts for r01", lambda: are_gone(common))
    # The next round of receipts is at most as far away as the start.
    assert holds_within(basin, 70, lambda: any(not it.exists() for it in own))
