"""Six stations become 30 and then 20, among as many liars as each size bears, beside one dam."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.basin import SmallBasin, small_basin
from support.dam import BRACKETED, GOOD, Block, Dam, run_dam
from support.system import get_json

HONEST_MM, LIE_MM = 3000, 3400


def names(*numbers: int) -> list[str]:
    return [f"r01-s{number:02}" for number in numbers]


def set_gauges(basin: SmallBasin, stations: list[str], level_mm: int) -> None:
    for name in stations:
        (basin.directory / "traces" / f"{name}.csv").write_text(f"seconds,level_mm\n0,{level_mm}\n")


def start_liars(basin: SmallBasin, liars: list[str]) -> None:
    set_gauges(basin, liars, LIE_MM)
    basin.plan.liars.update(dict.fromkeys(liars, "mixed"))
    basin.up()


def resize(basin: SmallBasin, rows: list[str], liars: list[str], *options: str) -> None:
    sheet = basin.directory.with_name("list.csv")
    sheet.write_text("\n".join(["out,in,guarded", *rows]))
    basin.command("swap", f"--list={sheet}", *options)
    basin.command("retire", "--reach=r01", f"--without={','.join(liars)}")
    basin.reread_cluster()


def watch(dam: Dam, done: threading.Event) -> list[Block]:
    blocks = []
    while not done.wait(0.25):
        blocks.append(dam.block())
    return blocks


def test_a_reach_grows_and_shrinks_with_no_epoch_lost_and_no_step_at_the_dam(
    tmp_path: Path,
) -> None:
    with small_basin(tmp_path, stations=6, witnesses=5, period_ms=5000) as basin:
        set_gauges(basin, names(*range(1, 31)), HONEST_MM)
        start_liars(basin, names(1, 2))
        key, done = basin.key_pem(), threading.Event()
        with (
            run_dam(tmp_path / "dam", key, None, [basin.url("")]) as dam,
            ThreadPoolExecutor() as pool,
        ):
            first = dam.wait_until(quality=GOOD).epoch
            watching = pool.submit(watch, dam, done)
            try:
                resize(basin, [f",{it}," for it in names(*range(7, 31))], names(1, 2))
                liars = names(1, 2, *range(7, 19))
                for name in liars:
                    basin.kill(name)
                start_liars(basin, liars)
                assert len(basin.roster("relay1")["stations"]) == 30
                basin.next_outcome()

                rows = [f"{it},,yes" for it in liars[9:]]
                rows += [f"{it},,no" for it in names(3, 19, 20, 21, 22)]
                resize(basin, rows, liars[:9], "--lower-threshold")
                assert len(basin.roster("relay1")["stations"]) == 20
                last = basin.next_outcome()["epoch"]
                dam.wait_until(quality=GOOD, epoch=last + 1)
            finally:
                done.set()
        outcomes = get_json(basin.url(f"/v1/reaches/r01/epochs?from={first}&to={last}"))
        assert [it.get("level_mm") for it in outcomes] == [HONEST_MM] * (last - first + 1)
        assert basin.key_pem() == key
        shown = {(it.quality in (GOOD, BRACKETED), it.level_mm) for it in watching.result()}
        assert shown == {(True, HONEST_MM)}
