"""A day's swaps in every reach, from one signing by an authority that has only its key."""

import csv
import shutil
import subprocess
from pathlib import Path

from ..history import now_ms
from .stage import Stage, require

LEAVERS_PER_REACH = 2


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


def _carry_out(stage: Stage, leavers: dict[str, list[str]], ending: str) -> None:
    desk, pairs = stage.basin.directory.parent, []
    rows = [["action", "out", "in", "guarded", "without"]]
    for reach, names in leavers.items():
        newcomers = stage.basin.plan.station_names(reach, spares=len(names))[-len(names) :]
        pairs += list(zip(names, newcomers, strict=True))
        if staying := [liar for liar in stage.liars(reach) if liar not in names]:
            rows.append(["retire", "", "", "", " ".join(staying)])
    rows += [["swap", outgoing, incoming, "yes", ""] for outgoing, incoming in pairs]
    with open(desk / "today.csv", "w", newline="") as file:
        csv.writer(file).writerows(rows)

    began_ms = now_ms()
    stage.basin.command("plan", str(desk / "today.csv"), f"--output={desk / 'today.plan'}")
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
