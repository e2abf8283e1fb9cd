"""The part of the judge that holds `basin fleet` against the faults that were injected."""

from conditions import ABSENT, GRACE_EPOCHS, most_faulty, witness_quorum
from evidence import Judge

STATES = {"ok", "offline", "no-gauge", "late", "no-share", "flagged"}
SHOWN_EPOCHS = 4
# Gaps within so many epochs may make a station `late`.
LATE_EPOCHS = 12
SAFE_MARGIN = 3


def judge_fleet(judge: Judge, line: dict) -> None:
    shown = line["reaches"]
    margins = [it["margin"] for it in shown]
    evidence = f"at {judge.when(line['t'])}: status {line['status']}, margins {margins}"
    names = [it["reach"] for it in shown]
    ends = {it: judge.world.tick(it, judge.world.closed_from[it]) for it in judge.reaches}
    is_whole = all(names.count(it) == 1 for it, end in ends.items() if line["t"] < end)
    is_whole = is_whole and set(names) <= set(ends)
    judge.check(102, is_whole, "fleet leaves out a reach", f"{evidence}: {line['errors']}")
    # The contract does not weigh stations against witnesses, so only a reach that is worse in
    # one way and better in none must come first.
    ranks = [(it["signing"], it["margin"], it["witnesses_up"]) for it in shown]
    for one, later in zip(ranks, ranks[1:], strict=False):
        is_worse = later != one and all(a <= b for a, b in zip(later, one, strict=True))
        judge.check(102, not is_worse, "the worst reach is not first", evidence)
    is_safe = is_whole and all(
        it["signing"]
        and it["margin"] >= min(SAFE_MARGIN, most_faulty(len(it["stations"])))
        and it["relays_up"]
        and it["witnesses_up"] > witness_quorum(len(it["witnesses"]))
        for it in shown
    )
    judge.check(103, (line["status"] == 0) == is_safe, "--check has the wrong status", evidence)
    for it in shown:
        if line["t"] < ends[it["reach"]]:  # P128 judges a reach that has closed.
            judge_reach(judge, line, it)


def judge_reach(judge: Judge, line: dict, shown: dict) -> None:
    world, reach = judge.world, shown["reach"]
    states = [it["state"] for it in shown["stations"]]
    figures = {it: shown[it] for it in ("reach", "signing", "margin", "witnesses_up", "notes")}
    figures["relays_up"] = shown["relays_up"]
    evidence = f"at {judge.when(line['t'])}: {figures}"
    span = line["sent"] - SHOWN_EPOCHS * judge.period, line["t"]
    epochs = range(world.epoch_at(reach, span[0]), world.epoch_at(reach, span[1]) + 1)
    quorum = len(states) - most_faulty(len(states))
    is_formed = set(states) <= STATES and shown["margin"] == states.count("ok") - quorum
    sizes = {len(world.members(reach, it)[0]) for it in [*epochs, epochs[-1] + GRACE_EPOCHS]}
    is_formed = is_formed and len(states) in sizes
    judge.check(102, is_formed, "the margin is not that of the states", evidence)
    doubt = world.excuse_final(reach, epochs[-1])
    if shown["signing"]:
        has_signed = any((reach, it) in judge.saved for it in epochs)
        judge.check(103, has_signed, "a reach that has stopped is signing", evidence, doubt)
    witnesses = {name for it in epochs for name in world.standing(reach, it).witnesses}
    most = sum(not world.was_all_along(it, ABSENT, *span, wholly=True) for it in witnesses)
    judge.check(102, shown["witnesses_up"] <= most, "an absent witness is up", evidence, doubt)
    # The rule that cuts off the relays cuts off the command too.
    relays = [name for name, it in judge.nodes.items() if it.role == "relay"]
    can_see = world.has_witnesses(reach, *span) and not any(
        world.was(it, ("cut",), line["sent"], line["t"]) for it in relays
    )
    serving = sum(not world.was_all_along(it, ABSENT, *span) for it in relays)
    judge.check(103, shown["relays_up"] <= serving, "an absent relay is up", evidence)
    serving = sum(not judge.nodes[it].liar and judge.is_fit(it, reach, *span) for it in relays)
    if can_see and all(world.standing(reach, it).is_within for it in epochs):
        judge.check(103, shown["relays_up"] >= serving, "a sound relay is down", evidence, doubt)
    if can_see and all(world.standing(reach, it).is_within for it in epochs):
        least = sum(not judge.nodes[it].liar and judge.is_fit(it, reach, *span) for it in witnesses)
        down = [(it["name"], it["why"]) for it in shown["witnesses"] if not it["up"]]
        is_counted = shown["witnesses_up"] >= least
        judge.check(102, is_counted, "a sound witness is down", f"{evidence} {down}", doubt)
    for it in shown["stations"]:
        if it["name"] in judge.nodes and all(world.is_member(it["name"], reach, e) for e in epochs):
            judge_station(judge, reach, it, span, can_see)


def judge_station(
    judge: Judge,
    reach: str,
    shown: dict,
    span: tuple[float, float],
    can_see: bool,
) -> None:
    world, name, state = judge.world, shown["name"], shown["state"]
    excuse = world.excuse_signing(reach, world.epoch_at(reach, span[1]))

    def evidence() -> str:
        return f"at {judge.when(span[1])}: {name} is {state}: {shown['why']}"

    if world.was_all_along(name, ABSENT, *span, wholly=True):
        judge.check(102, state == "offline", "an absent station is not offline", evidence, excuse)
    if not can_see or judge.nodes[name].liar:
        return
    if world.was_all_along(name, ("sensorless",), *span) and not world.was(name, ABSENT, *span):
        judge.check(102, state == "no-gauge", "a dead gauge is not shown", evidence, excuse)
    since = span[0] - LATE_EPOCHS * judge.period
    is_founded = world.epoch_at(reach, since) >= judge.reaches[reach]["first_epoch"]
    if is_founded and judge.is_fit(name, reach, since, span[1]):
        is_right = state in ("ok", "no-share", "flagged")
        excuse = excuse or (
            None if world.has_witnesses(reach, since, span[1]) else "too few witnesses up"
        )
        judge.check(102, is_right, "a station that reports is shown as out", evidence, excuse)
        has_no_past = not world.was(name, ABSENT, judge.nodes[name].t + 1, span[1])
        if has_no_past and any(it["t"] < span[1] for it in judge.lines["sweep"]):
            judge.check(102, state == "ok", "a sound station is not ok", evidence, excuse)
