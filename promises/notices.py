"""The part of the judge that holds the agency's notices against the feed and the gauges."""

import itertools
import re
from collections.abc import Callable, Iterator
from datetime import datetime

from agency import DUTY_STAGE, SILENT_AFTER_S
from brackets import judge_alert, parameters, unsigned
from evidence import Judge
from record import is_genuine
from rig import DATUM_MM, HYSTERESIS_MM

# A relay tries again within 15 s, and a warning may first wait 4 s for an epoch.
DELIVERED_MS = 25_000
SILENT_MS = SILENT_AFTER_S * 1000
# An event that lasts this long cannot fall between a relay's looks.
LASTING_EPOCHS = 4


def time_of(notice: dict) -> float:
    return datetime.fromisoformat(notice["time"]).timestamp() * 1000


def judge_notices(judge: Judge) -> None:
    if not judge.lines["agency"]:
        return
    firsts: dict[str, dict] = {}
    for line in judge.lines["notice"]:
        if not judge.nodes[line["node"]].liar:
            judge_notice(judge, line, firsts.setdefault(line["notice"]["id"], line["notice"]))
    for name, node in judge.nodes.items():
        if node.role != "relay" or node.liar:
            continue
        lines = [it for it in judge.lines["notice"] if it["node"] == name and it["status"] == 204]
        taken = list({it["notice"]["id"]: it["notice"] for it in lines}.values())
        judge_feed(judge, name, taken)
        judge_owed(judge, name, [it for it in taken if it["reach"] == "r01"])


def judge_notice(judge: Judge, line: dict, first: dict) -> None:
    world, notice, relay = judge.world, line["notice"], line["node"]
    reach, t = notice["reach"], time_of(notice)
    epoch = world.epoch_at(reach, t)

    def evidence() -> str:
        return f"{relay} at {judge.when(line['t'])}: {notice['id']} of {judge.when(t)}"

    def matter_of(it: dict) -> list:
        cap = unsigned(it["cap"] or "")
        return [cap, *(it[name] for name in ("kind", "reach", "stage", "severity", "status"))]

    is_same = matter_of(notice) == matter_of(first)
    judge.check(131, is_same, "two notices share an id", evidence)
    if notice["kind"] == "alert":
        cap = notice["cap"]
        said = parameters(cap)
        key = judge.reaches[reach]["public_key"]
        is_proved = "low_mm" in said or is_genuine(key, said | {"status": "signed"})
        is_whole = is_proved and f"<identifier>{notice['id']}<" in cap
        judge.check(131, is_whole, "a notice carries a false alert", evidence)
        judge.check(131, DUTY_STAGE[2] not in cap, "a stage for the officer is public", evidence)
        judge_alert(judge, cap, evidence)
    elif notice["kind"] == "stage":
        low, high = above_the_zero(judge, reach, epoch)
        is_true = high >= DUTY_STAGE[1] if notice["stage"] else low < DUTY_STAGE[1] - HYSTERESIS_MM
        excuse = world.excuse_range(reach, epoch)
        judge.check(131, is_true, "a stage's notice does not fit the river", evidence, excuse)
    elif notice["kind"] == "silent":
        heard = [
            times[0]
            for it in range(world.epoch_at(reach, t - SILENT_MS) + 1, epoch)
            if (reach, it) in judge.saved and (times := judge.served.get((relay, reach, it)))
            if times[0] < min(world.tick(reach, it + 1), t - 1000)
        ]
        judge.check(132, not heard, "a reach that was heard is called silent", evidence)
        is_closed = world.epoch_at(reach, t - SILENT_MS) >= world.closed_from[reach] - 1
        judge.check(132, not is_closed, "a closed reach is called silent", evidence)


def above_the_zero(judge: Judge, reach: str, epoch: int) -> list[float]:
    zero_mm = DATUM_MM if judge.world.scale(reach, epoch) else 0
    return [it - zero_mm for it in judge.honest_range(reach, epoch)]


def judge_feed(judge: Judge, relay: str, taken: list[dict]) -> None:
    ids = {it["id"] for it in taken}
    for answer in judge.lines["answer"]:
        is_alert = answer["path"].startswith("/alerts/") and answer["status"] == 200
        if not is_alert or answer["node"] != relay:
            continue
        said = dict(re.findall(r"<(identifier|sent)>([^<]*)", answer["body"]))
        if time_of({"time": said["sent"]}) < judge.world.end - DELIVERED_MS:
            is_told = said["identifier"] in ids
            judge.check(131, is_told, "an alert was never posted", judge.describe(answer))


def spells(judge: Judge, relay: str, test: Callable[[int], bool]) -> Iterator[list[int]]:
    """Each run of epochs that pass the test while the relay is in, and whose notices are due."""
    world = judge.world

    def counts(epoch: int) -> bool:
        is_due = world.tick("r01", epoch) < world.end - DELIVERED_MS
        return is_due and not world.is_out(relay, "r01", epoch) and test(epoch)

    return (list(run) for passes, run in itertools.groupby(judge.epochs("r01"), counts) if passes)


def judge_owed(judge: Judge, relay: str, taken: list[dict]) -> None:
    """By the end of each lasting crest, silence or run of readings, the last word must be of it."""
    world = judge.world

    def last_word(kinds: tuple[str, ...], epoch: int) -> dict:
        until = world.tick("r01", epoch + 1)
        told = (it for it in taken if it["kind"] in kinds and time_of(it) < until)
        return max(told, key=time_of, default={})

    def is_signed(epoch: int) -> bool:
        return ("r01", epoch) in judge.saved and not world.excuse_live("r01", epoch)

    def is_crest(epoch: int) -> bool:
        return is_signed(epoch) and above_the_zero(judge, "r01", epoch)[0] >= DUTY_STAGE[1]

    def is_dark(epoch: int) -> bool:
        standing = world.standing("r01", epoch)
        return bool(standing.reached <= standing.most_faulty)

    for run in spells(judge, relay, is_crest):
        if len(run) >= LASTING_EPOCHS:
            is_told = last_word(("stage",), run[-1]).get("stage") == DUTY_STAGE[0]
            judge.check(131, is_told, "the officer was not told of a crest", f"{relay}: {run}")
    silent_epochs = SILENT_MS // judge.period + LASTING_EPOCHS
    for test, least, is_owed in (is_dark, silent_epochs, True), (is_signed, LASTING_EPOCHS, False):
        for run in (it for it in spells(judge, relay, test) if len(it) >= least):
            word = last_word(("silent", "resumed"), run[-1])
            is_right = (word.get("kind") == "silent") == is_owed
            shown = f"{relay}: epochs {run[0]} to {run[-1]}, and last {word.get('id')}"
            judge.check(132, is_right, "a silence, or its end, was not told", shown)
