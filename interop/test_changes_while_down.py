"""A process is down, and something else changes before it starts again."""

import shutil
from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import get_json, wait_for
from test_notices import agency_of


class UntoldError(Exception):
    """The duty officer never hears of a crest."""


def is_a_missed_crest_told(tmp_path: Path, edit: str) -> bool:
    with (
        tcp_gauge(1000) as gauge,
        small_basin(tmp_path) as basin,
        agency_of(basin) as agency,
    ):

        def river_goes_to(level_mm: int) -> int:
            gauge.registers = [level_mm]
            url = basin.url("/v1/reaches/r01/latest", "w1")
            wait_for("the level", lambda: get_json(url)["level_mm"] == level_mm)
            return get_json(url)["epoch"]

        def told() -> list[str | None]:
            return [stage for kind, stage in agency.told() if kind == "stage"]

        basin.use_sensor(gauge.sensor())
        basin.up()
        # The first crest shows that the relay has judged some readings, and saved that.
        river_goes_to(6500)
        river_goes_to(1000)
        wait_for("the first crest", lambda: told() == ["Major flood", None])
        saved = next(basin.config_file("relay1").parent.rglob("notices-r01.json"))
        wait_for("its record", lambda: '"held":null' in saved.read_text())
        basin.kill("relay1")
        river_goes_to(6500)
        calm = river_goes_to(1000)
        # So it starts with no reading of its own, and finds none of the crest fresh.
        shutil.rmtree(basin.cluster.processes["relay1"].data_dir)
        wait_for("ten epochs", lambda: river_goes_to(1000) > calm + 10)
        settings = basin.directory / "residents.toml"
        settings.write_text(settings.read_text().replace("\nall_clear", f"\n{edit}\nall_clear"))
        basin.start("relay1")
        wait_for("15 more epochs", lambda: len(told()) == 4 or basin.latest()["epoch"] > calm + 25)
        return told()[2:] == ["Major flood", None]


def test_a_crest_that_a_relay_has_missed_is_told(tmp_path):
    assert is_a_missed_crest_told(tmp_path, "")


def test_a_missed_crest_is_told_though_the_hysteresis_has_changed(tmp_path):
    if not is_a_missed_crest_told(tmp_path, "hysteresis_mm = 90"):
        raise UntoldError
