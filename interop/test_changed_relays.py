"""Old reports, in a basin whose relays are not the two that serve everything from its start."""

import contextlib
import shutil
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


def are_gone(files: list[Path]) -> bool:
    return not any(it.exists() for it in files)


def holds_within(basin: Joined, epochs: int, probe) -> bool:
    first = wait_for("a reading", basin.latest)["epoch"]
    wait_for("those epochs", lambda: probe() or basin.latest()["epoch"] > first + epochs)
    return probe()


class ReportsLost(Exception):
    """No server has the reports any more."""


@pytest.mark.xfail(strict=True, raises=ReportsLost, reason="the old relay never hears of the new")
def test_known_issue_reports_outlast_a_new_relay_and_a_lost_disk_at_each_in_turn(basin, past):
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
    wait_for("the new relay's copy", lambda: get_json(basin.url(path, "relay3")))
    wait_for("the receipts", lambda: are_gone(old_files))

    def gets_them_back(relay: str) -> bool:
        basin.kill(relay)
        shutil.rmtree(basin.home(relay) / "data")
        basin.join(relay)
        basin.wait_until_healthy(relay)
        return holds_within(basin, 20, lambda: status_of(basin.url(path, relay)) == 200)

    if [gets_them_back("relay1"), gets_them_back("relay3")] == [False, False]:
        raise ReportsLost
    assert status_of(basin.url(path)) == status_of(basin.url(path, "relay3")) == 200


class PiledUp(Exception):
    """The witnesses keep reports that their only relay has copied."""


@pytest.mark.xfail(strict=True, raises=PiledUp, reason="every relay must sign for every reach")
def test_known_issue_reports_are_deleted_though_a_relay_serves_only_another_reach(basin, past):
    basin.charter("r02", [*WITNESSES, "relay1"])
    wait_for("the witnesses' copies", lambda: len(report_files(basin, "r02")) >= len(WITNESSES))
    wait_for("a reading of r02", lambda: basin.latest("r02"))
    basin.kill(*basin.addresses)
    past.close()
    common, own = report_files(basin, "r01"), report_files(basin, "r02")
    basin.join("relay2", "--reaches=r01")
    for name in sorted(basin.addresses.keys() - {"relay2"}):
        basin.join(name)
    wait_for("the receipts for r01", lambda: are_gone(common))
    # The next round of receipts is at most as far away as the start.
    if not holds_within(basin, 70, lambda: any(not it.exists() for it in own)):
        raise PiledUp
