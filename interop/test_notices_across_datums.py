"""Stages are lowered below a past crest, and then the datum changes."""

import time
from pathlib import Path

from support.basin import small_basin
from support.gauge import tcp_gauge
from support.system import wait_for
from test_notices import agency_of

CALM_MM, CREST_MM, ZERO_MM = 1000, 6500, 250_000


class FalseNoticeError(Exception):
    """The river was below every stage of its time."""


def test_a_new_datum_causes_no_notice_for_the_past(tmp_path: Path) -> None:
    with (
        tcp_gauge(CALM_MM) as gauge,
        small_basin(tmp_path) as basin,
        agency_of(basin) as agency,
    ):
        settings, reach = basin.directory / "residents.toml", 'reach = "r01"\n'
        stages = "datums.NAP.stages_mm = [253000, 254000, 256000]\n"
        low = settings.read_text().replace(reach, reach + stages)
        settings.write_text(low.replace("level_mm = ", "level_mm = 1"))
        basin.use_sensor(gauge.sensor())
        basin.up()
        for level_mm in (CREST_MM, CALM_MM):
            gauge.registers = [level_mm]
            wait_for("the level", lambda mm=level_mm: basin.latest()["level_mm"] == mm)
        time.sleep(10)
        settings.write_text(low)
        basin.kill("relay1")
        basin.start("relay1")
        time.sleep(8)
        assert not any(stage for _, stage in agency.told())

        table, listed = tmp_path / "table.csv", tmp_path / "list.csv"
        table.write_text(f"raw_mm,level_mm\n0,{ZERO_MM}\n9000,{ZERO_MM + 9000}\n")
        rows = [f"calibrate,r01,r01-s0{it},table.csv\n" for it in (1, 2, 3)]
        listed.write_text("".join(["action,reach,name,value\n", *rows, "set,r01,datum,NAP\n"]))
        basin.command("swap", f"--list={listed}")
        wait_for("a calibrated reading", lambda: basin.latest()["level_mm"] > ZERO_MM)
        time.sleep(12)
        if any(stage for _, stage in agency.told()):
            raise FalseNoticeError(agency.told())
