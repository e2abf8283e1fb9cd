"""A dam and its standby, whose configurations lie side by side, through a change of datum."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.dam import BRACKETED, GOOD, OTHER_DATUM, Dam
from support.system import BASIN, free_port, running, wait_for, wait_for_port


@contextlib.contextmanager
def dam_of(basin: SmallBasin, config: Path, more: str = "") -> Iterator[Dam]:
    port = free_port()
    config.write_text(f"""
        evidence_dir = "evidence-{config.stem}"
        modbus = "127.0.0.1:{port}"
        [[reaches]]
        reach = "r01"
        key_file = "{basin.directory}/r01.pem"
        sources = ["{basin.url("")}"]
        {more}
    """)
    with running(BASIN, "dam", config) as process:
        wait_for_port(port)
        yield Dam(port, config.parent, process.pid)


def change_the_datum(basin: SmallBasin, home: Path) -> None:
    (home / "table.csv").write_text("raw_mm,level_mm\n0,250000\n10000,260000\n")
    rows = [f"calibrate,r01,r01-s0{it},table.csv" for it in (1, 2, 3)]
    (home / "list.csv").write_text(
        "\n".join(["action,reach,name,value", *rows, "set,r01,datum,NAVD88"])
    )
    basin.command("swap", f"--list={home / 'list.csv'}")


def test_a_dam_keeps_its_datum_when_its_neighbour_is_converted(tmp_path: Path) -> None:
    north, standby = tmp_path / "north.toml", tmp_path / "standby.toml"
    with small_basin(tmp_path) as basin:
        for trace in basin.directory.glob("traces/*.csv"):
            trace.write_text("seconds,level_mm\n0,1200\n")
        settings, reach = basin.directory / "residents.toml", 'reach = "r01"\n'
        stages = "datums.NAVD88.stages_mm = [253000, 254000, 255000]\n"
        settings.write_text(settings.read_text().replace(reach, reach + stages))
        basin.up()
        (basin.directory / "r01.pem").write_bytes(basin.key_pem())
        with dam_of(basin, north) as dam:
            dam.wait_until(quality=GOOD, level_mm=1200)
            change_the_datum(basin, tmp_path)
            dam.wait_until(quality=OTHER_DATUM)
            with dam_of(basin, standby, 'datum = "NAVD88"') as converted:
                converted.wait_until(quality=GOOD, level_mm=251_200)
        with dam_of(basin, north) as dam:
            decided = (GOOD, BRACKETED, OTHER_DATUM)
            block = wait_for("a verdict", lambda: (it := dam.block()).quality in decided and it)
    assert block.quality == OTHER_DATUM
