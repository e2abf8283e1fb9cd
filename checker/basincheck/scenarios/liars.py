"""Stations that lie together. Their gauges read a metre high, so any pull on the level shows."""

import re
from collections import Counter
from contextlib import ExitStack

from ..client.survey import read_metrics
from ..cluster import RELAY, WITNESS
from ..history import now_ms, sleep_until
from ..reading import MISSED, SIGNED
from ..rig.usage import memory_bytes
from .outnumbered import DOUBT_MM, error_mm
from .splits import cut_off, note_views, note_waits, read_views
from .stage import Stage, require

MEMORY_GROWTH_ALLOWED = 2

FLOOD = ["garbage_sent", "replays_sent", "oversized_sent", "share_requests_sent", "greetings_sent"]

HALLMARKS = {
    "silent": ["messages_withheld"],
    "equivocate": ["reports_equivocated", "false_echoes"],
    "selective": ["messages_sent_selectively"],
    "late-reveal": ["reports_revealed_late"],
    "bad-leader": ["false_echoes"],
    "stall-signing": ["attempts_spoiled"],
    "hoard": ["attempts_spoiled"],
    "false-history": ["http_lies", "false_missed_marks"],
    "flood": FLOOD,
    "bad-dealer": ["bad_pieces|second_dealings|false_accusations", "false_confirmations"],
    "mixed": [".*"],
    "worst": ["reports_skipped", "attempts_spoiled"],
    "plead": ["false_pleas", "false_confirmations", "confirmations_withheld"],
    "patient": ["reports_delayed", "attempts_spoiled"],
}
"""Patterns for the counters that stations must have moved, or the strategy was not really tried."""

OTHER_HALLMARKS = {
    WITNESS: {
        "silent": ["messages_withheld"],
        "equivocate": ["views_equivocated", "double_bids", "double_prevotes", "permits_hidden"],
        "selective": ["messages_sent_selectively"],
        "late-reveal": ["views_equivocated", "last_round_reveals", "last_moment_proposals"],
        "bad-leader": [
            "honest_reports_omitted|levels_misstated",
            "double_bids|double_proposals",
            "proposals_withheld|proposals_thinned",
            "stale_records",
        ],
        "stall-signing": ["shares_wasted"],
        "hoard": ["signatures_hoarded", "signatures_hidden"],
        "false-history": ["http_lies", "false_missed_marks"],
        "flood": [*FLOOD, "shares_wasted"],
        "bad-dealer": ["posts_withheld", "double_records|stale_records", "false_erasures"],
        "mixed": [".*"],
        "worst": ["views_equivocated", "last_round_reveals", "shares_wasted"],
        "plead": ["double_records|stale_records", "false_erasures"],
        "patient": ["views_equivocated", "steps_withheld"],
    },
    RELAY: {"false-history": ["http_lies"]},
}
"""The same for relays, and for witnesses."""

FURTHER_ROUNDS = 4

SPLIT_EPOCHS = 3
MOST_SPLIT_EPOCHS = 40
"""Selective liars get about one epoch in three signed, since they starve signers too."""
CUT_AT = 0.6
"""Of a period: long after the reports, and long before the next."""
LOOKED_AT = 0.7


def hallmarks(stage: Stage, liar: str) -> list[str]:
    process = stage.process(liar)
    if process.role in OTHER_HALLMARKS:
        return OTHER_HALLMARKS[process.role][process.liar]
    witnesses = stage.basin.cluster.with_role(WITNESS)
    if process.liar == "hoard" and any(witness.liar == "hoard" for witness in witnesses):
        # Only a hoarding coordinator gives a station something to hide, and nothing to spoil.
        return ["signatures_hidden"]
    return HALLMARKS[process.liar]


def count_attacks(stage: Stage, liars: list[str]) -> Counter[str]:
    counts: Counter[str] = Counter()
    for liar in liars:
        for sample, count in read_metrics(stage.process(liar)).items():
            if count and (match := re.match(r"basin_liar_(\w+)_total", sample)):
                counts[match[1]] += int(count)
    return counts


def untried(stage: Stage, liars: list[str], counts: Counter[str]) -> list[str]:
    patterns = sorted({pattern for liar in liars for pattern in hallmarks(stage, liar)})
    return [it for it in patterns if not any(re.fullmatch(it, attack) for attack in counts)]


def require_attacks(stage: Stage, liars: list[str]) -> None:
    counts = count_attacks(stage, liars)
    print(f"attacks by {liars[0]} and its fellows: {dict(counts)}")
    lacking = untried(stage, liars, counts)
    require(not lacking, f"{liars[0]} and its fellows counted no {', '.join(lacking)}")


def cannot_block(stage: Stage, epochs: int) -> None:
    stage.hold(epochs)
    # A witness loses its turn to coordinate if its view is left out, so it may need further turns.
    witnesses = stage.lying_witnesses()
    for _ in range(FURTHER_ROUNDS):
        if not any(untried(stage, [it], count_attacks(stage, [it])) for it in witnesses):
            break
        stage.hold(epochs)
    stage.expect_all_signed()
    for reach in stage.reaches:
        require_attacks(stage, stage.liars(reach))
    for process in stage.basin.cluster.processes.values():
        if process.liar and process.role in OTHER_HALLMARKS:
            require_attacks(stage, [process.name])


def cannot_deceive(stage: Stage, epochs: int) -> None:
    """Most witnesses lie too. They may stop the reach, but get no second reading."""
    for _ in range(epochs):
        stage.hold(1)
        stage.sweep()
    require_attacks(stage, stage.liars())
    require_attacks(stage, stage.lying_witnesses())


def honest_stations_split(stage: Stage, few: int) -> None:
    """The liars reach both sides; so at first do the witnesses, and then those are split too."""
    stations, witnesses = stage.honest(), stage.witnesses()
    stage.hold(1, expect=SIGNED)
    # Stations send each other nothing, so this cut can have no effect.
    with stage.faults.cut(stations[:few], stations[few:], must_bite=False):
        stage.hold(2, expect=SIGNED)
    with stage.faults.cut(stations[:few] + witnesses[:2], stations[few:] + witnesses[2:]):
        stage.hold(2)
    require_attacks(stage, stage.liars())


def outnumber_in_a_split(stage: Stage, must_pull: bool) -> None:
    """A lying witness makes up a quorum on one side, which hears only half of the honest.

    With `must_pull` the split lasts until the liars have got a level signed that is out of range.
    """
    stations, witnesses, reach = stage.honest(), stage.witnesses(), stage.reach
    near, far = stations[::2] + witnesses[::2], stations[1::2] + witnesses[1::2]
    stage.hold(1, expect=SIGNED)
    stage.until(CUT_AT * reach.period_ms)
    heard = reach.epoch_at(now_ms())
    note_waits(stage, heard)
    with ExitStack() as pause:
        with cut_off(stage, far, near):
            is_pulled = False
            for last in range(heard + SPLIT_EPOCHS, heard + MOST_SPLIT_EPOCHS):
                sleep_until(reach.tick_ms(last) + LOOKED_AT * reach.period_ms)
                is_pulled = _is_pulled(stage, near, range(heard + 1, last + 1))
                if is_pulled or not must_pull:
                    break
            # Just after the cut, chance decides which reports come in time. So nobody lies then.
            pause.enter_context(stage.faults.paused(stage.liars() + stage.lying_witnesses()))
            end = reach.epoch_at(now_ms()) + 1
            sleep_until(reach.tick_ms(end))
            note_views(stage, near, range(heard + 1, end))
        sleep_until(stage.faults.last_ms + stage.limits.recovery_ms)
    views = (view for views in stage.views.values() for view in views)
    require(any(view.is_outnumbered(stage.quorum) for view in views), "lies never outnumbered")
    require(is_pulled or not must_pull, "no level left the honest range: the liars are too weak")


def _is_pulled(stage: Stage, near: list[str], epochs: range) -> bool:
    station, witness = near[0], near[-1]
    return any(
        view.honest_mm and error_mm(level_mm, view.honest_mm) > DOUBT_MM
        for epoch, view in read_views(stage, witness, epochs, can_vote=True).items()
        if (level_mm := stage.level_mm(station, epoch)) is not None
    )


def doubled_by_a_split(stage: Stage, epochs: int) -> list[list[int | None]]:
    """Splits the honest, and returns the levels of each epoch in which the two sides differ."""
    stations, witnesses = stage.honest(), stage.witnesses()
    half = len(stations) // 2
    stage.hold(3)
    stage.between_epochs()
    with stage.faults.cut(stations[:half] + witnesses[:1], stations[half:] + witnesses[1:]):
        held = stage.hold(epochs)
        sides = [
            [stage.level_mm(name, epoch) for name in (stations[0], stations[-1])] for epoch in held
        ]
    doubled = [levels_mm for levels_mm in sides if len(set(levels_mm) - {None}) == 2]
    print(f"two readings in {len(doubled)} of {epochs} epochs")
    return doubled


def two_readings_beyond_the_bound(stage: Stage, epochs: int) -> None:
    """The control for the splits: where nothing is promised, the same attack must succeed."""
    doubled = doubled_by_a_split(stage, epochs)
    require(doubled, "the liars got no second reading with two witnesses: they are too weak")


def too_few_honest(stage: Stage, expect: str | None = MISSED) -> None:
    """With 3 honest stations dead the liars hold the median, a metre high: missed, not guessed.

    Liars who instead co-sign a level near the truth may get it signed, and the judge bounds that.
    """
    stage.hold(1, expect=SIGNED)
    with stage.faults.killed(stage.honest()[:3]):
        stage.hold(3, expect=expect)


def hoarded_then_forgotten(stage: Stage) -> None:
    """Every honest process crashes while the liars sit on signatures; then the liars go too."""
    stage.hold(2)
    stage.until(stage.draw.uniform(0.5, 1) * stage.time_signing_ms())
    with stage.faults.killed(stage.honest() + stage.witnesses() + stage.relays()):
        stage.hold(1)
        stage.sweep()
        liars = stage.liars() + stage.lying_witnesses()
        require_attacks(stage, liars)
        stage.faults.kill(liars)


def flood_memory(stage: Stage, epochs: int) -> None:
    """The second reach has no liars, and shows what a station's usual size is."""
    stage.hold(epochs)
    stage.expect_all_signed()
    require_attacks(stage, stage.liars())
    flooded, usual = (
        [memory_bytes(pid, "VmHWM") for pid in stage.basin.pids(stage.honest(reach))]
        for reach in stage.reaches
    )
    sizes = f"peak memory {max(flooded)} bytes under flood, {max(usual)} without"
    print(sizes)
    require(max(flooded) <= MEMORY_GROWTH_ALLOWED * max(usual), sizes)
