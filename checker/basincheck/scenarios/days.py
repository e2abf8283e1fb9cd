"""A day's swaps in every reach, from one signing by an authority that has only its key."""

import csv
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ..history import Calibration, now_ms
from ..reading import parse_json
from ..rig.rivers import section_table
from . import liars
from .stage import Stage, require

LEAVERS_PER_REACH = 2
DATUM = "NAVD88"
ROSTER_POLL_S = 0.5
ROSTER_PATIENCE_MS = 180_000

Rosters = dict[tuple[str, int], int]
"""The first epoch of each roster, by reach and generation."""


def dead_leavers(stage: Stage) -> None:
    """Two stations of each reach are dead, so neither can say that its old share is erased."""
    leavers = {reach: stage.honest(reach)[:LEAVERS_PER_REACH] for reach in stage.reaches}
    stage.hold(1)
    stage.faults.kill([name for names in leavers.values() for name in names])
    stage.hold(1)
    _carry_out(stage, leavers, "the old shares are erased")


def lying_leavers(stage: Stage) -> None:
    """Two liars of each reach leave. The others confirm nothing, so the list goes without them."""
    leavers = {reach: stage.liars(reach)[:LEAVERS_PER_REACH] for reach in stage.reaches}
    stage.hold(1)
    _carry_out(stage, leavers, "the erasure is settled")


def calibrated(stage: Stage) -> None:
    """Each reach gets a datum. Two honest stations then leave, so every liar stays.

    No honest report can be spared, so each newcomer must report by its table from its first epoch.
    """
    desk, plan = stage.basin.directory.parent, stage.basin.plan
    seen: Rosters = {}
    rows = [{"action": "set", "reach": it, "name": "datum", "value": DATUM} for it in stage.reaches]
    rows += [_table_row(desk, name) for it in stage.reaches for name in plan.station_names(it)]
    _await_rosters(stage, seen, 0)
    stage.basin.command("swap", f"--list={_write_list(desk / 'tables.csv', rows)}")
    _await_rosters(stage, seen, 1)
    for reach in stage.reaches:
        tables = {it: section_table(it) for it in plan.station_names(reach, LEAVERS_PER_REACH)}
        stage.note(Calibration(reach, seen[reach, 1], tables))
    stage.hold(2)

    leavers = {reach: stage.honest(reach)[:LEAVERS_PER_REACH] for reach in stage.reaches}
    with ThreadPoolExecutor(1) as pool:
        # The judge knows an epoch's members only from the rosters that were served.
        watching = pool.submit(_await_rosters, stage, seen, 1 + LEAVERS_PER_REACH)
        _carry_out(stage, leavers, "the erasure is settled", with_tables=True)
        watching.result()
    for reach in stage.reaches:
        require(liars.count_attacks(stage, stage.liars(reach)), f"no liar of {reach} attacked")


def _await_rosters(stage: Stage, seen: Rosters, last: int) -> None:
    """Asks a relay until it has served every reach's rosters up to this generation."""
    relay, until_ms = stage.relays()[0], now_ms() + ROSTER_PATIENCE_MS
    while lacking := {it for it in stage.reaches for n in range(last + 1) if (it, n) not in seen}:
        require(now_ms() < until_ms, f"not every roster up to {last} was served: {sorted(lacking)}")
        with ThreadPoolExecutor(len(lacking)) as pool:
            asked = {it: pool.submit(stage.ask, relay, "roster", it) for it in lacking}
        for reach, answer in asked.items():
            if answer.result().status == 200:
                roster = parse_json(answer.result().body, dict)
                seen[reach, roster["generation"]] = roster["from_epoch"]
        time.sleep(ROSTER_POLL_S)


def _table_row(desk: Path, station: str) -> dict[str, str]:
    with open(desk / f"table-{station}.csv", "w", newline="") as file:
        csv.writer(file).writerows([("raw_mm", "level_mm"), *section_table(station)])
    return {"action": "calibrate", "name": station, "value": f"table-{station}.csv"}


def _write_list(path: Path, rows: list[dict[str, str]]) -> Path:
    with open(path, "w", newline="") as file:
        writer = csv.DictWriter(file, list(dict.fromkeys(name for row in rows for name in row)))
        writer.writeheader()
        writer.writerows(rows)
    return path


def _carry_out(
    stage: Stage, leavers: dict[str, list[str]], ending: str, with_tables: bool = False
) -> None:
    desk, pairs, rows = stage.basin.directory.parent, [], []
    for reach, names in leavers.items():
        newcomers = stage.basin.plan.station_names(reach, spares=len(names))[-len(names) :]
        pairs += list(zip(names, newcomers, strict=True))
        if staying := [liar for liar in stage.liars(reach) if liar not in names]:
            rows.append({"action": "retire", "without": " ".join(staying)})
    for outgoing, incoming in pairs:
        rows.append({"action": "swap", "out": outgoing, "in": incoming, "guarded": "yes"})
        if with_tables:
            rows.append(_table_row(desk, incoming))
    today = _write_list(desk / "today.csv", rows)

    began_ms = now_ms()
    stage.basin.command("plan", str(today), f"--output={desk / 'today.plan'}")
    planned_ms = now_ms()
    (desk / "vault").mkdir()
    key = shutil.move(stage.basin.directory / "authority.key", desk / "vault")
    _order(stage, desk, "sign", "today.plan", "-o", "today.orders", f"--authority={key}", "--yes")
    signed_ms = now_ms()
    with stage.faults.swapping(pairs):
        said = _order(stage, desk, "send", "today.orders", f"--dir={stage.basin.directory}")
    print(
        f"{said}{len(pairs)} swaps: planned in {planned_ms - began_ms:.0f} ms, signed in "
        f"{signed_ms - planned_ms:.0f} ms, carried out in {now_ms() - signed_ms:.0f} ms"
    )
    for reach in leavers:
        require(f"{reach}: {ending}" in said, f"the old shares of {reach} remain")
    stage.add_clients([stage.process(incoming) for _, incoming in pairs])
    stage.faults.dismiss([outgoing for outgoing, _ in pairs])
    stage.recover()
    stage.expect_all_signed()


def _order(stage: Stage, desk: Path, *options: str) -> str:
    argv = [stage.basin.program, "order", *options]
    done = subprocess.run(argv, cwd=desk, capture_output=True, text=True, check=False)
    require(done.returncode == 0, f"order {options[0]} failed: {done.stderr[-4000:]}")
    return done.stderr
