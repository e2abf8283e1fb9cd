"""The part of the judge that holds dams' levels, brackets and warnings against the gauges."""

import re
from collections.abc import Callable

from conditions import ABSENT, GRACE_EPOCHS
from evidence import Judge
from rig import DATUM_MM, HYSTERESIS_MM, STAGES

GOOD, CONFLICT, BRACKETED = 1, 3, 6
GOOD_BOUND_MM = 100
# A controller that looks this often sees every level that lasts.
POLL_MS = 300


def off_mm(judge: Judge, reach: str, epoch: int, level: int) -> float:
    low, high = judge.honest_range(reach, epoch)
    return float(max(low - level, level - high, 0))


def meets_the_gauges(judge: Judge, reach: str, epoch: int, low: int, high: int) -> bool:
    lowest, highest = judge.honest_range(reach, epoch)
    return bool(low <= min(high, highest) and lowest <= high)


def judge_gate(
    judge: Judge, before: dict, shown: dict, sources: list[str], evidence: Callable[[], str]
) -> None:
    """One look at a dam's registers, and the look before it."""
    world, reach, epoch, quality = judge.world, shown["reach"], shown["epoch"], shown["quality"]
    if epoch:
        off = off_mm(judge, reach, epoch, shown["level_mm"])
        most = GOOD_BOUND_MM if quality == GOOD else world.basin.tolerance_mm
        judge.check(114, off <= most, "a dam's level is too far from the gauges", evidence)
    is_next = before["epoch"] and epoch - before["epoch"] <= 1
    if quality == BRACKETED and is_next and shown["t"] - before["sent"] < POLL_MS:
        # The earlier epoch's reading may have been good between the two looks.
        earlier = [before["level_mm"], *judge.readings.get((reach, before["epoch"]), {})]
        most = max(off_mm(judge, reach, epoch, it) for it in earlier)
        judge.check(114, off <= most, "a bracketed level moved away from the gauges", evidence)
    if shown["bracket_epoch"]:
        ends = shown["low_mm"], shown["high_mm"]
        is_true = meets_the_gauges(judge, reach, shown["bracket_epoch"], *ends)
        judge.check(115, is_true, "a dam's bracket misses the honest range", evidence)

    now = world.epoch_at(reach, shown["t"])
    epochs = range(min(world.epoch_at(reach, shown["sent"]), now) - 1, now + 1)
    since = world.tick(reach, epochs[0] - GRACE_EPOCHS)
    is_served = any(
        judge.is_fit(it, reach, world.tick(reach, epochs[0]), shown["t"]) for it in sources
    )
    has_run = since > judge.lines["dam-start"][-1]["t"]
    if not is_served or not has_run or world.was("dam", (*ABSENT, "clock"), since, shown["t"]):
        return
    if now >= world.closed_from[reach]:
        return
    standings = [world.standing(reach, it) for it in epochs]
    can_report = all(
        len(it.honest) - it.out > it.most_faulty and it.witnesses_up > len(it.witnesses) // 2
        for it in standings
    )
    if can_report and quality != CONFLICT:
        is_fresh = shown["bracket_epoch"] >= epochs[0]
        excuse = world.excuse_final(reach, now)
        judge.check(115, is_fresh, "a dam has no bracket at a deadline", evidence, excuse)
    is_healthy = all(
        not it.liars and not it.out and it.witnesses_up == len(it.witnesses) for it in standings
    )
    if is_healthy:
        judge.check(114, quality != BRACKETED, "a healthy reach is bracketed", evidence)


def parameters(alert: str) -> dict[str, str]:
    return dict(re.findall(r"basin:(\w+)</valueName><value>([^<]*)", alert))


def unsigned(alert: str) -> str:
    return re.sub(r"(basin:signature</valueName><value>)[^<]*", r"\1", alert)


def judge_alert(judge: Judge, alert: str, evidence: Callable[[], str]) -> None:
    said = parameters(alert)
    if "low_mm" not in said:
        return
    reach, (epoch, low, high) = (
        said["reach"],
        (int(said[it]) for it in ("epoch", "low_mm", "high_mm")),
    )
    is_true = meets_the_gauges(judge, reach, epoch, low, high)
    judge.check(116, is_true, "an alert's bracket misses the honest range", evidence)
    rank = sum(it for it, stage in enumerate(STAGES, 1) if f"<severity>{stage[2]}" in alert)
    zero_mm = DATUM_MM if judge.world.scale(reach, epoch) else 0
    least, most = (
        sum(end >= zero_mm + mm for _, mm, _ in STAGES) for end in (low, high + HYSTERESIS_MM)
    )
    fits = least <= (0 if "AllClear" in alert else rank) <= most
    judge.check(116, fits, "an alert's stage does not fit its bracket", evidence)
