"""A stage is added during a flood that the relay has watched throughout."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import wait_for
from test_changes_while_down import UntoldError
from test_notices import agency_of

MAJOR = '{ name = "Major flood", level_mm = 6000'


class PastAlertError(Exception):
    pass


@contextlib.contextmanager
def edited_after(tmp_path: Path, levels_mm: list[int], major: str) -> Iterator[list[str | None]]:
    """Gives the stages that are told once `major` has taken the place of `MAJOR`."""
    with tcp_gauge(1000) as gauge, small_basin(tmp_path) as basin, agency_of(basin) as agency:
        settings = basin.directory / "residents.toml"
        text = settings.read_text().replace('datums."ODN"', "#")
        assert MAJOR in text
        settings.write_text(text)
        basin.use_sensor(gauge.sensor())
        basin.up()
        for level_mm in levels_mm:
            gauge.registers = [level_mm]
            wait_for("the level", lambda mm=level_mm: basin.latest()["level_mm"] == mm)
            basin.next_outcome()
        wait_for("the warning", lambda: ("alert", "Flood") in agency.told())
        basin.kill("relay1")
        before = len(agency.told())
        settings.write_text(text.replace(MAJOR, major))
        basin.start("relay1")
        epoch = wait_for("the relay", basin.latest)["epoch"]
        wait_for("eight epochs", lambda: basin.latest()["epoch"] > epoch + 8)
        yield [stage for _, stage in agency.told()[before:]]


def test_an_added_stage_raises_no_alert_for_a_watched_crest(tmp_path):
    added = '{ name = "Severe flood", level_mm = 5000, severity = "Extreme" },\n'
    with edited_after(tmp_path, [4500, 5500, 4500], added + MAJOR) as told:
        assert "Flood" in told
        if "Severe flood" in told:
            raise PastAlertError(told)


def demand_the_graver_stage(tmp_path: Path, level_mm: int) -> None:
    lowered = '{ name = "Major flood", level_mm = 5000, severity = "Severe", notify_only = true },'
    graver = f'{{ name = "Disaster", level_mm = {level_mm}'
    with edited_after(tmp_path, [6500], f"{lowered}\n{graver}") as told:
        if "Disaster" not in told:
            raise UntoldError(told)


def test_a_graver_stage_is_told_just_above_a_lowered_stages_level(tmp_path):
    demand_the_graver_stage(tmp_path, 6001)


def test_a_graver_stage_is_told_at_a_lowered_stages_level(tmp_path):
    demand_the_graver_stage(tmp_path, 6000)
