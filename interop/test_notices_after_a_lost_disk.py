"""What the duty officer is told of a past flood, while a relay copies its history again."""

import shutil
import time
from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import wait_for
from test_notices import agency_of

# The duty officer's stage is at 6,000 mm. The fall ends it, by less than the tolerance.
CREST_MM, AFTER_MM = 6100, 5700
TOLD = [("stage", "Major flood"), ("stage", None)]


class FalseNotice(Exception):
    """The duty officer is told that the river has reached a stage, by a level below it."""


def start_again_after_a_flood(tmp_path: Path, *, is_emptied: bool) -> None:
    with (
        tcp_gauge(1000) as gauge,
        small_basin(tmp_path, witnesses=5, period_ms=500, delta_ms=35) as basin,
        agency_of(basin) as agency,
    ):

        def stages() -> list[tuple[str, str | None]]:
            return [it for it in agency.told() if it[0] == "stage"]

        basin.use_sensor(gauge.sensor())
        basin.up()
        for count, level_mm in enumerate([CREST_MM, AFTER_MM], 1):
            time.sleep(2)
            gauge.registers = [level_mm]
            wait_for("a notice", lambda count=count: stages() == TOLD[:count])
        # A relay fetches the reports of its last 24 epochs with their readings.
        time.sleep(20)
        basin.kill("relay1")
        if is_emptied:
            shutil.rmtree(basin.config_file("relay1").with_name("data"))
        # After a long history the reports come later than the readings. Here they are held up.
        places = list(basin.directory.glob("nodes/w?/data/r01/archive/reports"))
        for place in places:
            place.rename(place.with_name("away"))
        basin.start("relay1")
        time.sleep(4)
        for place in places:
            place.with_name("away").replace(place)
        time.sleep(12)
        if stages() != TOLD:
            told = [(it["superseded"], it["text"]) for it in agency.taken if it["kind"] == "stage"]
            raise FalseNotice(told[2:])


def test_a_restarted_relay_tells_of_no_further_flood(tmp_path: Path) -> None:
    start_again_after_a_flood(tmp_path, is_emptied=False)


def test_an_emptied_relay_tells_of_no_further_flood(tmp_path: Path) -> None:
    start_again_after_a_flood(tmp_path, is_emptied=True)
