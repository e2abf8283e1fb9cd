"""A relay is down during a flood, and its settings are edited before it starts."""

from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import get_json, wait_for
from test_changes_while_down import UntoldError
from test_notices import agency_of

PUBLIC = '{ name = "Flood", level_mm = 4000'
HIGHER_DUTY = '{ name = "Disaster", level_mm = 8000, severity = "Extreme", notify_only = true },'


def demand_a_missed_flood(tmp_path: Path, kind: str, edits: dict[str, str]) -> None:
    """The first flood is told live. The second must cause a notice of this kind too."""
    with tcp_gauge(1000) as gauge, small_basin(tmp_path) as basin, agency_of(basin) as agency:

        def river_goes_to(level_mm: int) -> int:
            gauge.registers = [level_mm]
            url = basin.url("/v1/reaches/r01/latest", "w1")
            wait_for("the level", lambda: get_json(url)["level_mm"] == level_mm)
            return get_json(url)["epoch"]

        def told() -> int:
            return sum(it == kind and stage is not None for it, stage in agency.told())

        settings = basin.directory / "residents.toml"
        text = settings.read_text().replace('datums."ODN"', "#")
        text = text.replace("notify_only = true },", f"notify_only = true }},\n{HIGHER_DUTY}")
        settings.write_text(text)
        basin.use_sensor(gauge.sensor())
        basin.up()
        river_goes_to(6500)
        river_goes_to(1000)
        wait_for("the all clear", lambda: ("alert", None) in agency.told())
        basin.next_outcome()
        basin.kill("relay1")
        before = told()
        river_goes_to(6500)
        calm = river_goes_to(1000)
        wait_for("ten epochs", lambda: river_goes_to(1000) > calm + 10)
        for old, new in edits.items():
            assert old in text
            text = text.replace(old, new)
        settings.write_text(text)
        basin.start("relay1")
        wait_for("15 more epochs", lambda: told() > before or basin.latest()["epoch"] > calm + 25)
        if told() == before:
            raise UntoldError


def test_a_missed_public_flood_is_told(tmp_path):
    demand_a_missed_flood(tmp_path, "alert", {})


def test_a_missed_public_flood_is_told_though_its_stage_is_renamed(tmp_path):
    demand_a_missed_flood(tmp_path, "alert", {PUBLIC: PUBLIC.replace("Flood", "High water")})


def test_a_missed_crest_is_told_though_two_stages_get_new_names(tmp_path):
    demand_a_missed_flood(tmp_path, "stage", {"Major flood": "Crisis", "Disaster": "Catastrophe"})


def test_a_missed_crest_is_told_though_a_name_moves_down_a_stage(tmp_path):
    edits = {"Disaster": "Catastrophe", "Major flood": "Disaster"}
    demand_a_missed_flood(tmp_path, "stage", edits)
