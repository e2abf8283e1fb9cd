"""A relay is down during a crest, and its stage gets another name before the relay starts."""

import shutil
from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import get_json, wait_for
from test_changes_while_down import UntoldError
from test_notices import agency_of


def demand_a_missed_crest(tmp_path: Path, new_name: str) -> None:
    with tcp_gauge(1000) as gauge, small_basin(tmp_path) as basin, agency_of(basin) as agency:

        def river_goes_to(level_mm: int) -> int:
            gauge.registers = [level_mm]
            url = basin.url("/v1/reaches/r01/latest", "w1")
            wait_for("the level", lambda: get_json(url)["level_mm"] == level_mm)
            return get_json(url)["epoch"]

        def told() -> list[str | None]:
            return [stage for kind, stage in agency.told() if kind == "stage"]

        basin.use_sensor(gauge.sensor())
        basin.up()
        river_goes_to(6500)
        river_goes_to(1000)
        wait_for("the first crest", lambda: told() == ["Major flood", None])
        saved = next(basin.config_file("relay1").parent.rglob("notices-r01.json"))
        wait_for("its record", lambda: '"held":null' in saved.read_text())
        basin.kill("relay1")
        river_goes_to(6500)
        calm = river_goes_to(1000)
        shutil.rmtree(basin.cluster.processes["relay1"].data_dir)
        wait_for("ten epochs", lambda: river_goes_to(1000) > calm + 10)
        settings = basin.directory / "residents.toml"
        settings.write_text(settings.read_text().replace("Major flood", new_name))
        basin.start("relay1")
        wait_for("15 more epochs", lambda: len(told()) == 4 or basin.latest()["epoch"] > calm + 25)
        if len(told()) < 4:
            raise UntoldError


def test_a_missed_crest_is_told_though_its_stage_is_renamed(tmp_path):
    demand_a_missed_crest(tmp_path, "Severe flood")
