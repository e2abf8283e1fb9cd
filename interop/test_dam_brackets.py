"""Dams on a real basin that loses its stations and witnesses in a flood, beside lying gauges.

Of eight stations three may lie. So it takes four reports for a bracket, and five stations to sign.
"""

import json
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from support.basin import SmallBasin, small_basin
from support.dam import BRACKETED, GOOD, MISSED, NO_LEVEL, OTHER_DATUM, Dam, run_dam
from support.system import ROOT, get_json, wait_for

STATIONS = [f"r01-s{number:02}" for number in range(1, 9)]
LIARS, HONEST = STATIONS[:3], STATIONS[3:]
PERIOD_MS = 2000


@pytest.fixture
def basin(tmp_path: Path) -> Iterator[SmallBasin]:
    with small_basin(tmp_path, stations=8, witnesses=5, period_ms=PERIOD_MS) as basin:
        for name in STATIONS:
            config = basin.config_file(name)
            command = json.dumps(["sh", "-c", f"echo $(cat {tmp_path / name}) $(date +%s)"])
            sensor = f'[sensor]\nkind = "command"\ncommand = {command}\nevery_ms = 500\n'
            sensor += "scale_mm = 1.0\noffset_mm = 0\nvalid = [0.0, 20000.0]\n"
            config.write_text(config.read_text().partition("[sensor]")[0] + sensor)
        show(basin, HONEST, 1000)
        show(basin, LIARS, 1400)
        basin.up()
        yield basin


def show(basin: SmallBasin, stations: list[str], lowest_mm: int) -> None:
    """Each gauge reads 10 mm more than the one before."""
    for step, name in enumerate(stations):
        draft = basin.directory.with_name("draft")
        draft.write_text(f"{lowest_mm + 10 * step}\n")
        draft.rename(basin.directory.with_name(name))


def dam_on(basin: SmallBasin, stack: ExitStack, source: str) -> Dam:
    directory, address = basin.directory.with_name(f"dam-{source}"), basin.cluster.processes[source]
    return stack.enter_context(run_dam(directory, basin.key_pem(), PERIOD_MS, [address.http]))


def watch(dams: list[Dam], periods: int) -> set[tuple[int, int]]:
    """Every quality and level that a controller reads meanwhile."""
    end, seen = time.monotonic() + periods * PERIOD_MS / 1000, set()
    while time.monotonic() < end:
        seen |= {(block.quality, block.level_mm) for block in map(Dam.block, dams)}
    return seen


def test_a_signed_lie_moves_no_gate(basin: SmallBasin) -> None:
    with ExitStack() as stack:
        dams = [dam_on(basin, stack, source) for source in ("relay1", HONEST[0])]
        for dam in dams:
            dam.wait_until(quality=GOOD)
        for name in HONEST[2:]:
            basin.kill(name)
        seen = watch(dams, 2)
        wait_for("a signed lie", lambda: basin.latest()["level_mm"] >= 1400)
        for dam in dams:
            dam.wait_until(quality=BRACKETED)
            assert dam.bracket() == (1010, 1410)
        assert all(1000 <= level_mm <= 1040 for _, level_mm in seen | watch(dams, 2))


def test_dams_follow_a_flood_in_which_nothing_is_signed(basin: SmallBasin) -> None:
    sources = ("relay1", "w1", HONEST[0])
    with ExitStack() as stack:
        dams = [dam_on(basin, stack, source) for source in sources]
        for dam in dams:
            dam.wait_until(quality=GOOD)
        assert {quality for quality, _ in watch(dams, 2)} == {GOOD}
        for name in (*LIARS, HONEST[-1], "w4", "w5"):
            basin.kill(name)
        show(basin, HONEST, 7000)
        for dam in dams:
            dam.wait_until(quality=BRACKETED, level_mm=7000)
        assert watch(dams, 2) == {(BRACKETED, 7000)}

    with ExitStack() as stack:
        dams = [dam_on(basin, stack, source) for source in sources]
        for dam in dams:
            epoch = dam.wait_until(quality=BRACKETED, level_mm=7000).epoch
            assert dam.bracket() == (7000, 7030)
        unsigned = get_json(basin.url(f"/v1/reaches/r01/epochs/{epoch}/reports"))
        assert len(unsigned["reports"]) == 4 and not {"level_mm", "bound_mm"} & set(unsigned)
        for view in views(basin):
            assert (view["bracket"]["low_mm"], view["bracket"]["high_mm"]) == (7000, 7030)

        basin.kill(HONEST[-2])
        for dam in dams:
            dam.wait_until(quality=MISSED)
            assert dam.bracket() == (NO_LEVEL, NO_LEVEL)
        wanted = {"reports": 3, "lowest_mm": 7000, "median_mm": 7010, "highest_mm": 7020}
        for view in views(basin):
            assert not view.get("bracket") and wanted.items() <= view["unconfirmed"].items()


def views(basin: SmallBasin) -> list[dict]:
    """The reach in a relay's status, `basin status`, `basin fleet` and the Python client."""
    commands = [json.loads(basin.command(it, "--json"))[0] for it in ("status", "fleet")]
    script = """if True:
        import basin_client, json, sys
        it = basin_client.Reach("r01", *sys.argv[1:]).reported()
        print(json.dumps({type(it).__name__.lower(): it._asdict()}))"""
    argv = [sys.executable, "-c", script, basin.directory.with_name("dam-w1") / "r01.pem"]
    client = subprocess.check_output([*argv, basin.url("")], cwd=ROOT / "clients" / "python")
    return [get_json(basin.url("/v1/reaches/r01/status")), *commands, json.loads(client)]


def test_a_dam_has_a_bracket_after_a_calibration_that_too_few_can_sign(
    basin: SmallBasin, tmp_path: Path
) -> None:
    with ExitStack() as stack:
        dam = dam_on(basin, stack, "relay1")
        dam.wait_until(quality=GOOD)
        for name in (*LIARS, HONEST[-1]):
            basin.kill(name)
        dam.wait_until(quality=BRACKETED)
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n0,5\n9000,9005\n")
        orders = tmp_path / "orders.csv"
        orders.write_text(f"action,reach,name,value\ncalibrate,r01,{HONEST[0]},table.csv\n")
        basin.command("swap", f"--list={orders}")
        time.sleep(3 * PERIOD_MS / 1000)
        assert dam.bracket() == (1005, 1030)

    with ExitStack() as stack:
        for dam in [dam_on(basin, stack, source) for source in ("relay1", HONEST[1])]:
            dam.wait_until(quality=BRACKETED, level_mm=1005)
            assert dam.bracket() == (1005, 1030)


def test_dams_keep_their_datums_through_two_rosters_that_too_few_can_sign(
    basin: SmallBasin, tmp_path: Path
) -> None:
    def calibrate(zero_mm: int, *rows: str) -> None:
        points = f"0,{zero_mm}\n9000,{zero_mm + 9000}\n"
        (tmp_path / "table.csv").write_text("raw_mm,level_mm\n" + points)
        tables = [f"calibrate,r01,{name},table.csv" for name in STATIONS]
        orders = tmp_path / "orders.csv"
        orders.write_text("\n".join(["action,reach,name,value", *rows, *tables, ""]))
        basin.command("swap", f"--list={orders}")

    def start(stack: ExitStack) -> tuple[Dam, Dam]:
        sources = [basin.cluster.processes[it].http for it in ("relay1", HONEST[0])]
        new = run_dam(tmp_path / "new", key, PERIOD_MS, sources, 'datum = "NAVD88"')
        old = run_dam(tmp_path / "old", key, PERIOD_MS, sources)
        return stack.enter_context(old), stack.enter_context(new)

    key, residents = basin.key_pem(), basin.directory / "residents.toml"
    stages = "datums.NAVD88 = { stages_mm = [482600, 483200, 483900] }"
    residents.write_text(residents.read_text().replace('"r01"\n', f'"r01"\n{stages}\n', 1))
    basin.kill("relay1")
    basin.start("relay1")
    with ExitStack() as stack:
        old, new = start(stack)
        old.wait_until(quality=GOOD)
        for name in (*LIARS, HONEST[-1]):
            basin.kill(name)
        old.wait_until(quality=BRACKETED)
        calibrate(480_000, "set,r01,datum,NAVD88")
        new.wait_until(quality=BRACKETED, level_mm=481_000)
        assert old.wait_until(quality=OTHER_DATUM).level_mm < 2000
        calibrate(480_200)
        new.wait_until(quality=BRACKETED, level_mm=481_200)

    with ExitStack() as stack:
        old, new = start(stack)
        new.wait_until(quality=BRACKETED, level_mm=481_200)
        assert watch([old], 1) == {(OTHER_DATUM, NO_LEVEL)}
        basin.start(HONEST[-1])
        new.wait_until(quality=GOOD)
        assert watch([old], 1) == {(OTHER_DATUM, NO_LEVEL)}


def test_a_dam_starts_after_one_of_the_last_three_witnesses_has_restarted(
    basin: SmallBasin,
) -> None:
    for name in ("w4", "w5", "w2"):
        basin.kill(name)
    basin.start("w2")
    time.sleep(2 * PERIOD_MS / 1000)
    with ExitStack() as stack:
        seen = watch([dam_on(basin, stack, "relay1")], 3)
        assert BRACKETED in {quality for quality, _ in seen}
