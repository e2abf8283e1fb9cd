"""Every scenario: a script, the basin that it runs on, and the tier that it belongs to.

The `ci` tier shares a machine with other tests, so its Δ is longer than the default, and its
period longer still. Only its last scenario has one reach at the defaults. The `full` tier runs the
default basin, which needs 32 cores to itself.
"""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from ..cluster import Quorum
from ..judge.verdict import Rule
from ..rig.basin import Plan
from ..rig.links import Link
from . import (
    crashes,
    crowds,
    days,
    five_witnesses,
    liars,
    nat,
    ordeal,
    pages,
    partitions,
    settings,
    storage,
    storm,
    swaps,
)
from .stage import Stage

CI, FULL, LONG = TIERS = "ci", "full", "long"
STRATEGIES = tuple(liars.HALLMARKS)
MIXED_STRATEGIES = tuple(it for it in STRATEGIES if it not in ("mixed", "worst", "patient"))
"""Those from which `mixed` draws by the authority's key and the epoch, which no seed fixes."""
LEADING_STRATEGIES = "late-reveal", "bad-leader", "stall-signing", "hoard", "mixed"
"""Those that gain most from a witness."""
PULLING_STRATEGIES = "stall-signing", "equivocate", "mixed"
"""Those of a calibrated day. The first reports its wrong gauge in every epoch."""
LYING_WITNESS = {"w1": "equivocate"}
TWO_LYING_WITNESSES = {"w1": "equivocate", "w2": "equivocate"}
LYING_RELAY = {"relay2": "false-history"}

SMALL = Plan(reaches=1, stations=8, period_ms=5000, delta_ms=250)
"""Even, like 30, so that two sets of signers share two stations and the reach can be halved."""
THIRTY = Plan(reaches=1, period_ms=9000, delta_ms=270)
THIRTY_AND_FOUR = replace(THIRTY, witnesses=4)
"""With four witnesses, one liar is all that a reach bears, and two can deceive it."""
ONE_REACH = Plan(reaches=1)
BASIN = Plan()
ROUND_EPOCHS = SMALL.witnesses + 1
"""In so many epochs every witness leads, and the one that leads first does so again."""


@dataclass(frozen=True)
class Scenario:
    name: str
    script: Callable[[Stage], None]
    plan: Plan
    tier: str = CI
    needs: tuple[str, ...] = ()
    """Programs that it runs, which it may do only inside a sandbox."""
    absent: int = 0
    """So many stations, and the first witness, are killed before the key can be made."""
    link: Link | None = None
    is_always_in_range: bool = False
    """Whether every level must be in the honest range, even past the limit of faults."""
    is_behind_nat: bool = False
    is_calibrated: bool = False
    """Whether its gauges need the tables that its script orders."""
    ends_healed: bool = True
    """Whether the reach is left with what it needs to sign."""
    range_rule: Rule = Rule.IN_RANGE
    """What some level must have been judged by."""


def lying(plan: Plan, strategy: str, count: int | None = None, **others: str) -> Plan:
    """The first stations of each reach lie."""
    count = Quorum(plan.stations).max_faulty if count is None else count
    names = (name for reach in plan.reach_names() for name in plan.station_names(reach)[:count])
    return replace(plan, liars=dict.fromkeys(names, strategy) | others)


def dealt(plan: Plan, strategies: tuple[str, ...], **others: str) -> Plan:
    """The lying stations take turns with the strategies, and each keeps its own."""
    names = lying(plan, strategies[0]).liars
    return replace(plan, liars=dict(zip(names, itertools.cycle(strategies))) | others)


def led(plan: Plan, strategy: str, count: int | None = None) -> Plan:
    """The witness that is first to lead lies with them."""
    return lying(plan, strategy, count, w1=strategy)


def _led_by(strategy: str, tier: str) -> Scenario:
    attack = partial(liars.cannot_block, epochs=ROUND_EPOCHS)
    return Scenario(f"led-by-{strategy}", attack, led(SMALL, strategy), tier)


def _calibrated_day(name: str, plan: Plan, strategies: tuple[str, ...], tier: str) -> Scenario:
    """The reaches take turns with the strategies."""
    names = {
        station: strategy
        for reach, strategy in zip(plan.reach_names(), itertools.cycle(strategies))
        for station in plan.station_names(reach)[: Quorum(plan.stations).max_faulty]
    }
    plan = replace(plan, liars=names)
    return Scenario(name, days.calibrated, plan, tier, is_always_in_range=True, is_calibrated=True)


def _ci() -> list[Scenario]:
    four, seven = (replace(SMALL, witnesses=count) for count in (4, 7))
    cutting = partial(Scenario, needs=("nft",))

    def pestered(name: str, connections: dict[str, int]) -> Scenario:
        script = partial(swaps.despite_a_stranger, connections=connections)
        return Scenario(name, script, SMALL, needs=("ip",))

    return [
        Scenario("kill-14-then-15", crashes.to_the_limit_and_past_it, THIRTY),
        cutting(
            "split-8-8",
            partial(liars.honest_stations_split, few=8),
            lying(THIRTY_AND_FOUR, "equivocate", **LYING_WITNESS),
        ),
        cutting(
            "split-2-14", partial(liars.honest_stations_split, few=2), lying(THIRTY, "equivocate")
        ),
        Scenario("metre-high-3-dead", liars.too_few_honest, lying(THIRTY, "false-history")),
        Scenario(
            "metre-high-3-dead-equivocate",
            partial(liars.too_few_honest, expect=None),
            lying(THIRTY, "equivocate"),
        ),
        Scenario("14-mixed", partial(liars.cannot_block, epochs=8), lying(THIRTY, "mixed")),
        Scenario("swap-living-then-dead", swaps.living_then_dead, SMALL),
        cutting("storm", partial(storm.storm, gusts=3), SMALL),
        Scenario("signer-killed", crashes.signer_between_commitment_and_share, SMALL),
        cutting("cut-minority", partitions.minority_cut_off, SMALL),
        Scenario("kill-all", partial(crashes.all_at_once, times=2), SMALL),
        Scenario("kill-at-random", partial(crashes.at_random_moments, times=6), SMALL),
        Scenario("pauses", crashes.pauses, SMALL),
        Scenario("witnesses-lost", crashes.witnesses_lost, SMALL),
        Scenario("relays-lost", crashes.relays_lost, SMALL),
        Scenario("http-flood", crowds.flood_a_needed_station, SMALL, needs=("wrk",)),
        # A station has 128 places. The first leaves some free, and takes the bytes instead.
        pestered("swap-stranger-asks", {"/metrics": 115}),
        pestered("swap-stranger-squats", {"/v1/reaches/r01/stream": 96, "": 300}),
        Scenario("disk-emptied", storage.emptied, SMALL),
        Scenario("disk-torn-corrupted", storage.torn_then_corrupted, SMALL),
        Scenario("disk-rolled-back", storage.rolled_back, SMALL),
        Scenario("disk-full", storage.full, SMALL, needs=("mount",)),
        Scenario("disk-writes-fail", storage.writes_fail, SMALL),
        Scenario("disk-every-witness-emptied", storage.every_witness_emptied, SMALL),
        Scenario("shares-lost", storage.shares_lost_then_needed, SMALL),
        Scenario("absent-at-first", swaps.absent_from_the_first_ceremony, SMALL, absent=3),
        cutting("cut-in-half", partitions.even_split, SMALL),
        cutting("cut-witnesses", partitions.witnesses_cut_off, SMALL),
        Scenario("seven-witnesses-kill", crashes.to_the_limit_and_past_it, seven),
        Scenario("seven-witnesses-kill-all", partial(crashes.all_at_once, times=2), seven),
        cutting("seven-witnesses-cut-in-half", partitions.even_split, seven),
        Scenario(
            "seven-witnesses-mixed", partial(liars.cannot_block, epochs=8), lying(seven, "mixed")
        ),
        Scenario(
            "seven-witnesses-equivocate",
            partial(liars.cannot_block, epochs=6),
            lying(seven, "equivocate"),
        ),
        Scenario("hoard-then-crash", liars.hoarded_then_forgotten, led(SMALL, "hoard")),
        Scenario(
            "flood-memory",
            partial(liars.flood_memory, epochs=6),
            replace(lying(SMALL, "flood"), reaches=2),
        ),
        *(
            Scenario(
                f"liars-{strategy}",
                partial(liars.cannot_block, epochs=ROUND_EPOCHS),
                lying(SMALL, strategy, **LYING_WITNESS, **LYING_RELAY),
            )
            for strategy in STRATEGIES
        ),
        *(_led_by(strategy, CI) for strategy in LEADING_STRATEGIES),
        Scenario("leaders-killed", partial(crashes.leaders_in_turn, times=2), SMALL),
        Scenario("http-flood-witness", crowds.flood_the_leading_witness, SMALL, needs=("wrk",)),
        Scenario("three-witnesses", crashes.three_witnesses, replace(SMALL, witnesses=3)),
        Scenario(
            "three-witnesses-lie",
            partial(liars.cannot_deceive, epochs=6),
            lying(THIRTY_AND_FOUR, "equivocate", **TWO_LYING_WITNESSES, w3="equivocate"),
            range_rule=Rule.IN_TOLERANCE,
            ends_healed=False,
        ),
        Scenario("share-lost-14-silent", storage.share_lost_among_refusers, led(THIRTY, "silent")),
        Scenario("swap-witnesses", swaps.witnesses_leader_then_dead, SMALL),
        Scenario("seven-witnesses-swap", swaps.living_then_dead, seven),
        Scenario("day-dead-leavers", days.dead_leavers, replace(SMALL, reaches=2)),
        Scenario("day-lying-leavers", days.lying_leavers, lying(replace(SMALL, reaches=2), "silent")),
        Scenario("settings", settings.each_in_turn, SMALL),
        Scenario("nat", nat.no_way_in, SMALL, needs=("ip", "nft", "nsenter"), is_behind_nat=True),
        Scenario("starved", partial(crashes.starved, epochs=4), replace(SMALL, reaches=2)),
        cutting(
            "two-witnesses-lie-split",
            partial(five_witnesses.two_lie_in_a_split, epochs=5),
            lying(THIRTY, "equivocate", **TWO_LYING_WITNESSES),
            ends_healed=False,
        ),
        cutting(
            "two-witnesses-lie-swap",
            five_witnesses.two_lie_in_a_swap,
            replace(SMALL, liars=TWO_LYING_WITNESSES),
        ),
        cutting("two-witnesses-put-back", five_witnesses.two_put_back, SMALL),
        cutting("two-witnesses-put-back-swap", five_witnesses.two_put_back_past_a_swap, SMALL),
        cutting(
            "four-witnesses-outnumbered",
            partial(liars.outnumber_in_a_split, must_pull=True),
            lying(THIRTY_AND_FOUR, "selective", **LYING_WITNESS),
            is_always_in_range=True,
        ),
        Scenario("four-witnesses-lost", crashes.witnesses_lost, four),
        Scenario("four-witnesses-kill-all", partial(crashes.all_at_once, times=2), four),
        Scenario("four-witnesses-swap", swaps.witnesses_leader_then_dead, four),
        Scenario("four-witnesses-mixed", partial(liars.cannot_block, epochs=5), led(four, "mixed")),
    ]


def _full() -> list[Scenario]:
    full = partial(Scenario, tier=FULL)
    attack = partial(liars.cannot_block, epochs=20)
    return [
        full("basin-60-epochs", partial(crashes.healthy, epochs=60), BASIN),
        full("basin-kill-14-then-15", crashes.to_the_limit_and_past_it, BASIN),
        full("basin-kill-all", partial(crashes.all_at_once, times=2), BASIN),
        *(full(f"basin-{name}", attack, led(BASIN, name)) for name in STRATEGIES),
        full("basin-day-64-swaps", days.dead_leavers, BASIN),
        full("basin-day-14-liars", days.lying_leavers, lying(replace(BASIN, reaches=3), "silent")),
        _calibrated_day("basin-day-calibrated", BASIN, PULLING_STRATEGIES, FULL),
        full("basin-starved", partial(crashes.starved, epochs=12), BASIN),
    ]


def _long() -> list[Scenario]:
    long = partial(Scenario, tier=LONG)
    tempest = partial(long, script=partial(storm.storm, gusts=20), needs=("nft",))
    return [
        tempest("long-storm", plan=ONE_REACH),
        tempest("long-storm-seven-witnesses", plan=replace(ONE_REACH, witnesses=7)),
        tempest("long-storm-7-mixed", plan=lying(ONE_REACH, "mixed", 7, **LYING_WITNESS)),
        tempest("long-storm-14-mixed", plan=lying(ONE_REACH, "mixed")),
        long(
            "long-outnumbered-by-every-strategy",
            partial(liars.outnumber_in_a_split, must_pull=False),
            dealt(THIRTY_AND_FOUR, MIXED_STRATEGIES, **LYING_WITNESS),
            needs=("nft",),
            is_always_in_range=True,
        ),
        long("long-kill-at-random", partial(crashes.at_random_moments, times=40), ONE_REACH),
        long("long-kill-all", partial(crashes.all_at_once, times=12), ONE_REACH),
        long(
            "long-flood-memory",
            partial(liars.flood_memory, epochs=60),
            replace(lying(ONE_REACH, "flood"), reaches=2),
        ),
        *(long(f"swap-under-{name}", swaps.twice, lying(ONE_REACH, name)) for name in STRATEGIES),
        long(
            "control-two-readings",
            partial(liars.two_readings_beyond_the_bound, epochs=8),
            lying(THIRTY_AND_FOUR, "equivocate", **TWO_LYING_WITNESSES),
            ends_healed=False,
            needs=("nft",),
        ),
        long("replace-all-bad-dealer", swaps.every_station, lying(ONE_REACH, "bad-dealer")),
        long("replace-all-mixed", swaps.every_station, lying(ONE_REACH, "mixed")),
        long("swap-dead-under-hoard", swaps.dead_among_liars, lying(ONE_REACH, "hoard")),
        long("swap-then-old-disks", swaps.then_old_disks, SMALL),
        long("replace-all-then-empty-disks", swaps.every_station_then_empty_disks, SMALL),
        long("swap-while-all-killed", partial(swaps.all_killed_meanwhile, times=4), SMALL),
        *(
            long(
                f"share-lost-under-{name}",
                storage.share_lost_among_liars,
                lying(ONE_REACH, name, Quorum(ONE_REACH.stations).max_faulty - 1),
            )
            for name in ("bad-dealer", "false-history", "mixed")
        ),
        *(_led_by(strategy, LONG) for strategy in STRATEGIES if strategy not in LEADING_STRATEGIES),
        long("long-leaders-killed", partial(crashes.leaders_in_turn, times=12), ONE_REACH),
        tempest("long-storm-led-by-mixed", plan=led(ONE_REACH, "mixed")),
        tempest("long-storm-three-witnesses", plan=replace(ONE_REACH, witnesses=3)),
        long("swap-three-witnesses", swaps.living_then_dead, replace(ONE_REACH, witnesses=3)),
        long(
            "share-lost-seven-witnesses",
            storage.share_lost_among_refusers,
            lying(replace(ONE_REACH, witnesses=7), "silent"),
        ),
        *(long(f"swap-led-by-{name}", swaps.twice, led(ONE_REACH, name)) for name in STRATEGIES),
        long("swap-dead-led-by-hoard", swaps.dead_among_liars, led(ONE_REACH, "hoard")),
        *(
            _calibrated_day(f"day-calibrated-{name}", ONE_REACH, (name,), LONG)
            for name in PULLING_STRATEGIES
        ),
    ]


def _with_their_own_beat() -> list[Scenario]:
    """A page takes 72 epochs, so they are short. And two reaches that tick together, whose
    delays mean something only on a machine that runs nothing else."""
    brisk = replace(SMALL, period_ms=1500, delta_ms=100)
    twins = replace(ONE_REACH, reaches=2, phase_ms=ONE_REACH.period_ms // 2)
    return [
        Scenario("export-and-audit", pages.export_and_audit, brisk, LONG),
        *(
            Scenario(
                f"reaches-apart-{name}",
                partial(swaps.beside_another_reach, times=3),
                replace(twins, liars=lying(ONE_REACH, name).liars),
                FULL,
            )
            for name in ("flood", "plead")
        ),
    ]


def _ordeals() -> list[Scenario]:
    """They keep the default period, and so the time limits. Their ticks are 200 ms apart."""
    one = replace(ONE_REACH, relays=1)
    # Among four witnesses, a liar can make up a quorum on one side of an even partition.
    four = replace(one, witnesses=4)
    plans = {
        "hoard": lying(one, "hoard"),
        "mixed": lying(four, "mixed", **LYING_WITNESS),
        "seven-witnesses": lying(replace(one, witnesses=7), "equivocate", 1),
        "13-bad-dealers": lying(one, "bad-dealer", Quorum(one.stations).max_faulty - 1),
        "14-bad-dealers": lying(one, "bad-dealer"),
    }
    aimed_at_leaders = {
        "led-by-hoard": led(one, "hoard"),
        "leaders-hit": lying(one, "bad-dealer"),
    }
    harsh = partial(
        Scenario, tier=LONG, needs=("nft", "ip"), link=ordeal.USUAL, is_always_in_range=True
    )
    return [
        harsh(
            f"ordeal-{name}",
            partial(ordeal.ordeal, hits_leading_witness=name in aimed_at_leaders),
            replace(plan, phase_ms=200 * index),
        )
        for index, (name, plan) in enumerate((plans | aimed_at_leaders).items())
    ]


def _off_the_beat(scenarios: list[Scenario]) -> list[Scenario]:
    """With equal periods, basins that run side by side would all want the cores at one moment."""
    return [
        replace(each, plan=replace(each.plan, period_ms=each.plan.period_ms + 7 * index))
        for index, each in enumerate(scenarios)
    ]


SCENARIOS = {
    each.name: each
    for tier in (
        _off_the_beat(_ci()),
        [Scenario("defaults-kill-14-then-15", crashes.to_the_limit_and_past_it, ONE_REACH)],
        _full(),
        _off_the_beat(_long()),
        _with_their_own_beat(),
        _ordeals(),
    )
    for each in tier
}
