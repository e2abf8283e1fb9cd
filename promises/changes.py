"""The part of the judge for reaches that change their size, close, or are parked."""

import math

from answers import HEALED_MS, PAGE_EPOCHS
from brackets import BRACKETED, GOOD
from conditions import GRACE_EPOCHS
from evidence import Judge
from record import outcomes_in

# Three epochs in every 22 are a parked reach's turn. A fault may spoil one turn.
TURN_EPOCHS = 22
REST_EPOCHS = 24


def judge_resizes(judge: Judge) -> None:
    world = judge.world
    for it in judge.lines["resize"]:
        reach = it["reach"]
        before, after = (
            set(world.members(reach, world.epoch_at(reach, it[when]))[0]) for when in ("sent", "t")
        )
        evidence = f"at {judge.when(it['sent'])}, from {sorted(before)} to {sorted(after)}"
        judge.check(
            124, it["status"] == 0, "a resize never finished", f"{evidence}: {it['errors']}"
        )
        if it["status"] == 0:
            is_done = after == before - set(it["dropped"]) | set(it["added"])
            judge.check(124, is_done, "a resize returned with other stations in force", evidence)


def judge_closings(judge: Judge) -> None:
    world = judge.world
    ordered = {it["reach"]: it for it in judge.lines["closing"]}
    for reach in judge.reaches:
        end, order = world.closed_from[reach], ordered.get(reach)
        if order or end < math.inf:
            is_wanted = order and end < math.inf and order["status"] == 0
            judge.check(127, is_wanted, "a closing failed, or was not ordered", f"{reach}: {order}")
        if order and end < math.inf:
            judge_closing(judge, reach, end, order)


def judge_closing(judge: Judge, reach: str, end: int, order: dict) -> None:
    world = judge.world
    is_dated = (end - judge.reaches[reach]["first_epoch"]) % PAGE_EPOCHS == 0
    is_dated = is_dated and order["sent"] < world.tick(reach, end - 1) < order["t"]
    judge.check(127, is_dated, "a reach closed at the wrong epoch", f"{reach} from {end}: {order}")
    for (of, epoch), seen in (judge.missed | judge.saved).items():
        if of == reach:
            shown = f"{seen.node} at {judge.when(seen.t)}: {seen.outcome}"
            judge.check(127, epoch < end, "a closed reach has an outcome", shown)
    rested = world.tick(reach, end + REST_EPOCHS)
    for it in judge.lines["answer"]:
        name = it["node"]
        if judge.nodes[name].liar or it["t"] > world.end:
            continue
        is_told = it["sent"] > order["t"] and world.quiet_for(it["sent"]) > HEALED_MS
        is_told = is_told and judge.is_fit(name, reach, it["sent"], it["t"])
        for listed in it["body"] if it["path"] == "/v1/reaches" and it["status"] == 200 else []:
            if listed["reach"] == reach and (is_told or "closed_from" in listed):
                is_right = listed.get("closed_from") == end
                judge.check(127, is_right, "a server has another closed_from", judge.describe(it))
        if it.get("is_sweep") and judge.nodes[name].role == "relay" and f"/{reach}/" in it["path"]:
            judge_kept(judge, reach, it)
    for it in judge.lines["dam"]:
        if it["reach"] == reach and it["sent"] > world.tick(reach, end - 1 + GRACE_EPOCHS) + 5:
            has_level = it["quality"] in (GOOD, BRACKETED)
            shown = f"at {judge.when(it['t'])}: quality {it['quality']}"
            judge.check(128, not has_level, "a dam has a level of a closed reach", shown)
    for it in judge.lines["fleet"]:
        if it["sent"] > rested and world.quiet_for(it["sent"]) > HEALED_MS:
            is_listed = any(of["reach"] == reach for of in it["reaches"])
            judge.check(128, not is_listed, "fleet lists a closed reach", judge.when(it["t"]))


def judge_kept(judge: Judge, reach: str, answer: dict) -> None:
    """A relay's last answers about a closed reach have all of its history."""
    evidence, epochs = judge.describe(answer), judge.epochs(reach)
    body = answer["body"] if answer["status"] == 200 else []
    if "/epochs?" in answer["path"]:
        kept = {it["epoch"] for it in outcomes_in(body) if it["status"] == "signed"}
        is_whole = kept == {it for it in epochs if (reach, it) in judge.saved}
        judge.check(128, is_whole, "a relay lacks a closed reach's readings", evidence)
    elif "/pages?" in answer["path"]:
        is_paged = body and body[-1]["page"]["last_epoch"] == epochs[-1]
        judge.check(128, is_paged, "a closed reach's last page is missing", evidence)


def judge_turns(judge: Judge) -> None:
    world = judge.world
    for it in judge.lines["parking"]:
        for reach in it["in_turns"]:
            first, last = (world.epoch_at(reach, it[when]) for when in ("since", "t"))
            signed = [epoch for epoch in range(first, last) if (reach, epoch) in judge.published]
            for one, later in zip([first, *signed], [*signed, last], strict=True):
                shown = f"{reach} had no reading between epochs {one} and {later}"
                judge.check(129, later - one <= 2 * TURN_EPOCHS, "a reach got no turn", shown)
