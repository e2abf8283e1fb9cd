"""A relay is replaced soon after a flood, and the flood's stage has been raised meanwhile."""

import os
import time
from pathlib import Path
from unittest import mock

from support.clock import Clock
from support.joined import WITNESSES, Joined, commissioned
from support.system import get_json, status_of, wait_for
from test_changed_relays import RESIDENTS, are_gone, report_files, tell_the_keys
from test_half_copied_reports import step_6

# The relays keep a calm time's reports for a day.
AGE_S = 25 * 3600


class LostFloodError(Exception):
    pass


def start_with_a_stage(basin: Joined, relay: str, stage_mm: int) -> None:
    basin.kill(relay)
    basin.join(relay, "--no-start")
    (basin.home(relay) / "residents.toml").write_text(RESIDENTS.replace("5000", str(stage_mm)))
    if "report_days" not in (text := basin.config(relay).read_text()):
        basin.config(relay).write_text(f'report_days = 1\nresidents = "residents.toml"\n{text}')
    basin.join(relay)
    basin.wait_until_healthy(relay)


def replace_the_relay(basin: Joined) -> None:
    """By replace-a-relay.md."""
    old, new = basin.address("relay1"), basin.address("relay3")
    basin.run("enrol", "desk", f"--relays={old},{new}")
    start_with_a_stage(basin, "relay3", 5000)
    # The library that sets the clock back can fail in a shell.
    with mock.patch.dict(os.environ, LD_PRELOAD=""):
        wait_for("step 6", lambda: step_6(basin) == "copied\n")
    basin.kill("relay1")
    basin.run("enrol", "desk", f"--relays={new}")
    for config in map(basin.config, WITNESSES):
        config.write_text(config.read_text().replace(old, new))


def demand_a_floods_reports(tmp_path: Path, relay: str) -> None:
    clock = Clock(tmp_path, -AGE_S)
    with clock.for_new_processes(), commissioned(tmp_path) as basin:
        path = f"/v1/reaches/r01/epochs/{basin.latest()['epoch'] + 1}/reports"
        wait_for("the reports", lambda: get_json(basin.url(path)))
        # The river stands at 1,234 mm. A relay judges its files as it starts, and each hour.
        start_with_a_stage(basin, "relay1", 1000)
        wait_for(
            "its finding", lambda: get_json(basin.url("/v1/reaches/r01/reports/held?floods=yes"))
        )
        start_with_a_stage(basin, "relay1", 5000)
        if relay != "relay1":
            replace_the_relay(basin)
        assert status_of(basin.url(path, relay)) == 200

        basin.kill(*basin.addresses)
        clock.set(0)
        spares = report_files(basin, "r01")
        tell_the_keys(basin, relay)
        for name in relay, "r01-s01", "r01-s02", "r01-s03", *WITNESSES:
            basin.join(name)
        basin.wait_until_healthy(relay)
        # A witness doubles its pause between receipts, up to two minutes.
        give_up_at = time.monotonic() + 300
        while not are_gone(spares):
            assert time.monotonic() < give_up_at
            time.sleep(0.5)
        start_with_a_stage(basin, relay, 5000)
        first = basin.latest(server=relay)["epoch"]
        wait_for("five epochs", lambda: basin.latest(server=relay)["epoch"] > first + 5)
        if status_of(basin.url(path, relay)) != 200:
            raise LostFloodError(list(basin.directory.rglob(spares[0].name)))


def test_a_relay_keeps_a_flood_whose_stage_was_raised(tmp_path):
    demand_a_floods_reports(tmp_path, "relay1")


def test_a_relays_successor_keeps_a_flood_whose_stage_was_raised(tmp_path):
    demand_a_floods_reports(tmp_path, "relay3")
