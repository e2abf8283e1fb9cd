"""The part of the judge that reads bounds, reports and history by date."""

import base64
import csv
import re
from collections.abc import Callable
from datetime import datetime
from typing import Any
from urllib.parse import parse_qsl, urlsplit

from record import is_genuine, verifies, voucher_text

# The judge imports this module, so its class cannot be named here.
Judge = Any
COLUMNS = {"epoch", "time_ms", "status", "level_mm", "signature"}


def bound_of(level: int, reported: list[int], most_faulty: int) -> int | None:
    if len(reported) <= most_faulty:
        return None
    levels = sorted(reported)
    return max(0, level - levels[-1 - most_faulty], levels[most_faulty] - level)


def has_heard(judge: Judge, relay: str, reach: str, epoch: int, until: float) -> bool:
    """Whether a relay and an honest witness were both in from the epoch's tick until then."""
    span = judge.world.tick(reach, epoch), until
    witnesses = judge.world.standing(reach, epoch).witnesses
    return judge.is_fit(relay, reach, *span) and any(
        not judge.nodes[it].liar and judge.is_fit(it, reach, *span) for it in witnesses
    )


def judge_bound(judge: Judge, name: str, reach: str, outcome: dict, t: float) -> None:
    if outcome["status"] != "signed" or judge.nodes[name].role != "relay":
        return
    epoch, level, bound = outcome["epoch"], outcome["level_mm"], outcome.get("bound_mm")
    low, high = judge.honest_range(reach, epoch)

    def evidence() -> str:
        said = f"{level} mm with a bound of {bound}, honest {low} to {high}"
        return f"{name} at {judge.when(t)}: {reach} epoch {epoch}: {said}"

    if bound is not None:
        is_true = bound >= max(0, low - level, level - high)
        judge.check(99, is_true, "a level is further out than its bound", evidence)
    if epoch >= judge.world.epoch_at(reach, t) - 1 and has_heard(judge, name, reach, epoch, t):
        judge.check(99, bound is not None, "a new reading has no bound", evidence)


def judge_reports(judge: Judge, answer: dict, reach: str, epoch: int) -> None:
    world, name, body = judge.world, answer["node"], answer["body"]
    evidence = judge.describe(answer)
    tick, later = world.tick(reach, epoch), world.tick(reach, epoch + 2)
    served = judge.served.get((name, reach, epoch), [answer["t"]])[0]
    is_owed = (
        (reach, epoch) in judge.published
        and served < min(answer["sent"], later)
        and has_heard(judge, name, reach, epoch, min(answer["t"], later))
        and judge.is_fit(name, reach, answer["sent"], answer["t"])
        and not any(tick < it < answer["t"] for it in world.disks[name])
    )
    if answer["status"] != 200:
        may_wait = answer["status"] == 503 and judge.met_starting(answer, reach)
        is_right = may_wait or answer["status"] == 404 and not is_owed
        excuse = world.excuse_final(reach, epoch)
        judge.check(100, is_right, "a reading's reports are not kept", evidence, excuse)
        return
    level, voucher = body.get("level_mm"), body.get("voucher")
    # The API's description makes the voucher optional. Nobody can check the answer without one.
    excuse = "the relay was still catching up" if judge.met_starting(answer, reach) else None
    judge.check(100, voucher, "reports come without a voucher", evidence, excuse)
    if not voucher:
        return
    levels = {it["station"]: it["level_mm"] for it in body["reports"]}
    keys = {it["name"]: bytes.fromhex(it["key"]) for it in voucher["stations"]}
    is_vouched = verifies(
        judge.reaches[reach]["public_key"], voucher_text(voucher), voucher["signature"]
    )
    is_of_reading = (body["reach"], body["epoch"]) == (reach, epoch) and (
        not is_owed if level is None else level in judge.readings.get((reach, epoch), {})
    )
    is_whole = is_vouched and voucher["from_epoch"] <= epoch and is_of_reading
    judge.check(100, is_whole, "reports come with a wrong reading or voucher", evidence)
    most_faulty = world.standing(reach, epoch).most_faulty
    bound = None if level is None else bound_of(level, list(levels.values()), most_faulty)
    is_exact = len(levels) == len(body["reports"]) and body.get("bound_mm") == bound
    judge.check(100, is_exact, "the bound is not that of the reports", evidence)
    for it in body["reports"]:
        station, shown = it["station"], judge.describe(answer, f"with {it}")
        text = f"basin report v1\ncharter {voucher['charter']}\nepoch {epoch}\n"
        text += f"level_mm {it['level_mm']}\n"
        text += f"scale {it['scale']}\n" if "scale" in it else ""
        key = base64.b64encode(keys.get(station, b""))
        is_signed = verifies(key, text.encode(), it["signature"])
        is_signed = is_signed and world.is_member(station, reach, epoch)
        judge.check(100, is_signed, "a report is forged, or not a member's", shown)
        if is_signed and not judge.nodes[station].liar:
            is_true = it["level_mm"] == judge.traced(station, reach, epoch)
            judge.check(79, is_true, "a report is not of its tick's row", shown)
    if is_owed and answer["sent"] > world.tick(reach, epoch + 1):
        honest = world.standing(reach, epoch).honest
        honest = [it for it in honest if judge.traced(it, reach, epoch)]
        lacking = [it for it in honest if it not in levels and not world.is_out(it, reach, epoch)]
        shown = judge.describe(answer, f"without {lacking}")
        excuse = world.excuse_live(reach, epoch)
        judge.check(100, not lacking, "an honest report is left out", shown, excuse)


def judge_history(judge: Judge, answer: dict, reach: str) -> None:
    world, name, evidence = judge.world, answer["node"], judge.describe(answer)
    judge.check(28, answer["cache"] == "no-store", "history by date may be cached", evidence)
    asked = dict(parse_qsl(urlsplit(answer["path"]).query))
    has_only_readings = "step" in asked and "unknown" not in asked
    lack = re.search(r"lacks outcomes of that span, as at (\S+Z)", str(answer["body"]))
    if answer["status"] == 503 and has_only_readings and lack:
        # It says `unknown` of that epoch, and is judged so.
        start, at, end = map(datetime.fromisoformat, [asked["from"], lack[1], asked["to"]])
        judge.check(101, start <= at <= end, "history is refused for another span's gap", evidence)
        epoch = world.epoch_at(reach, round(at.timestamp() * 1000))
        judge.judge_saved(answer, reach, epoch, "unknown")
        row = {"reach": reach, "epoch": epoch, "time_ms": world.tick(reach, epoch)}
        judge.judge_outcome(name, reach, row | {"status": "unknown"}, evidence, answer["t"])
        return
    if answer["status"] != 200:
        may_wait = answer["status"] == 503 and judge.met_starting(answer, reach)
        excuse = world.excuse_signing(reach, world.epoch_at(reach, answer["t"]))
        judge.check(101, may_wait, "history by date was refused", evidence, excuse)
        return
    table = csv.DictReader(answer["body"].splitlines())
    if not set(table.fieldnames or ()) >= COLUMNS:
        judge.check(101, False, "history by date lacks a column", evidence)
        return
    rows: list[dict] = [
        {"reach": reach}
        | {of: int(it) if of.endswith(("epoch", "_ms", "_mm")) else it for of, it in cells if it}
        for cells in (row.items() for row in table)
    ]
    for row in rows:
        judge.judge_outcome(name, reach, row, evidence, answer["t"])
        judge.judge_saved(answer, reach, row["epoch"], row["status"])
    since, until = (
        round(datetime.fromisoformat(asked[it]).timestamp() * 1000) for it in ("from", "to")
    )
    first = max(world.epoch_at(reach, since - 1) + 1, judge.reaches[reach]["first_epoch"])
    span = range(first, min(world.epoch_at(reach, until) + 1, world.closed_from[reach]))
    epochs = [it["epoch"] for it in rows]
    ended = [it for it in span if world.tick(reach, it + 1) < answer["sent"] - 5]
    if "step" not in asked:
        is_whole = epochs == list(span[: len(epochs)]) and len(epochs) >= len(ended)
        judge.check(101, is_whole, "history by date has the wrong epochs", evidence)
        return

    def step_of(epoch: int) -> int:
        return world.tick(reach, epoch) // (1000 * int(asked["step"]))

    for row in rows if "pick" in asked else []:
        start_s = datetime.fromisoformat(row.get("step_start", "1970-01-01T00:00:00Z")).timestamp()
        is_start = start_s == step_of(row["epoch"]) * int(asked["step"])
        judge.check(133, is_start, "a row has the wrong step_start", evidence)
    if asked.get("pick") == "max":
        judge_crests(judge, answer, reach, rows, span, step_of)
        return

    # If asked, a step may have one `unknown` row, before its reading. Whether the server may lack
    # that epoch has been judged above.
    places = [(step_of(it["epoch"]), it["status"] != "unknown") for it in rows]
    is_in_order = epochs == sorted(set(epochs)) and places == sorted(set(places))
    is_placed = is_in_order and all(it in span for it in epochs)
    rows = [it for it in rows if has_only_readings or it["status"] != "unknown"]
    epochs = [it["epoch"] for it in rows]
    lost = max((it for it in world.disks[name] if it < answer["t"]), default=0)
    held = [
        it
        for it in ended
        if (reach, it) not in judge.missed
        and any(lost < t < answer["sent"] for t in judge.served.get((name, reach, it), []))
    ]
    firsts = {step_of(it): it for it in sorted(held + epochs, reverse=True) if it in span}
    are_signed = all(is_genuine(judge.reaches[reach]["public_key"], it) for it in rows)
    is_right = is_placed and are_signed and epochs == sorted(firsts.values())
    judge.check(101, is_right, "a step does not have just its first reading", evidence)


def judge_crests(
    judge: Judge,
    answer: dict,
    reach: str,
    rows: list[dict],
    span: range,
    step_of: Callable[[int], int],
) -> None:
    """An answer to `pick=max`. Each reading that was saved by then counts, whoever held it."""
    world = judge.world

    def place_of(epoch: int) -> tuple[int, bool]:
        return step_of(epoch), bool(world.scale(reach, epoch))

    crests = {place_of(it["epoch"]): it for it in rows if it["status"] == "signed"}
    doubted = {step_of(it["epoch"]) for it in rows if it["status"] == "unknown"}
    is_formed = len(crests) + len(doubted) == len(rows) and all(it["epoch"] in span for it in rows)
    is_formed = is_formed and (not doubted or "unknown=yes" in answer["path"])
    judge.check(133, is_formed, "the crests have a row too many", judge.describe(answer))
    for epoch in span:
        saved = judge.saved.get((reach, epoch))
        if not saved or max(saved.t, world.tick(reach, epoch + 1) + 5) > answer["sent"]:
            continue
        level, crest = saved.outcome["level_mm"], crests.get(place_of(epoch))
        is_covered = crest and (crest["level_mm"], -crest["epoch"]) >= (level, -epoch)
        judge.check(
            133,
            is_covered or step_of(epoch) in doubted,
            "a step's crest is lost",
            judge.describe(answer, f"without {level} mm of epoch {epoch}"),
            "a page lists the epoch as undecided"
            if (reach, epoch) in judge.undecided
            else world.excuse_unique(reach, epoch) or world.excuse_final(reach, epoch),
        )
