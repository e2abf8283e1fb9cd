"""Every scenario: a script, the basin that it runs on, and the tier that it belongs to.

The `ci` tier shares a machine with other tests, so its Δ is longer than the default, and its
period longer still. The `full` tier runs the default basin, which needs 32 cores to itself.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

from ..cluster import Quorum
from ..rig.basin import Plan
from ..rig.links import Link
from . import crashes, crowds, liars, ordeal, partitions, storage, storm, swaps
from .stage import Stage

CI, FULL, LONG = TIERS = "ci", "full", "long"
STRATEGIES = tuple(liars.HALLMARKS)
LYING_WITNESS = {"w1": "equivocate"}
LYING_RELAY = {"relay2": "false-history"}

SMALL = Plan(reaches=1, stations=8, period_ms=5000, delta_ms=250)
"""Even, like 30, so that two sets of signers share two stations and the reach can be halved."""
THIRTY = Plan(reaches=1, period_ms=9000, delta_ms=270)
ONE_REACH = Plan(reaches=1)
BASIN = Plan()


@dataclass(frozen=True)
class Scenario:
    name: str
    script: Callable[[Stage], None]
    plan: Plan
    tier: str = CI
    needs: tuple[str, ...] = ()
    """Programs that it runs, which it may do only inside a sandbox."""
    absent: int = 0
    """So many stations are killed before the key can be made."""
    link: Link | None = None
    is_audited: bool = False
    """Whether the judge that knows no excuses must be satisfied too."""


def lying(plan: Plan, strategy: str, count: int | None = None, **others: str) -> Plan:
    """The first stations of each reach lie. When it is run, that means the first to lead."""
    count = Quorum(plan.stations).max_faulty if count is None else count
    names = (name for reach in plan.reach_names() for name in plan.station_names(reach)[:count])
    return replace(plan, liars=dict.fromkeys(names, strategy) | others)


def _ci() -> list[Scenario]:
    alone = replace(SMALL, witnesses=0)
    cutting = partial(Scenario, needs=("nft",))

    def pestered(name: str, connections: dict[str, int]) -> Scenario:
        script = partial(swaps.despite_a_stranger, connections=connections)
        return Scenario(name, script, SMALL, needs=("ip",))

    return [
        Scenario("kill-14-then-15", crashes.to_the_limit_and_past_it, THIRTY),
        cutting(
            "split-8-8",
            partial(liars.honest_stations_split, few=8),
            lying(THIRTY, "equivocate", **LYING_WITNESS),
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
        Scenario("no-witnesses-kill", crashes.to_the_limit_and_past_it, alone),
        Scenario("no-witnesses-kill-all", partial(crashes.all_at_once, times=2), alone),
        cutting("no-witnesses-cut-in-half", partitions.even_split, alone),
        Scenario(
            "no-witnesses-mixed", partial(liars.cannot_block, epochs=8), lying(alone, "mixed")
        ),
        Scenario(
            "no-witnesses-equivocate",
            partial(liars.cannot_block, epochs=6),
            lying(alone, "equivocate"),
        ),
        Scenario("hoard-then-crash", liars.hoarded_then_forgotten, lying(SMALL, "hoard")),
        Scenario(
            "flood-memory",
            partial(liars.flood_memory, epochs=6),
            replace(lying(SMALL, "flood"), reaches=2),
        ),
        *(
            Scenario(
                f"liars-{strategy}",
                partial(liars.cannot_block, epochs=5),
                lying(SMALL, strategy, **LYING_WITNESS, **LYING_RELAY),
            )
            for strategy in STRATEGIES
        ),
    ]


def _full() -> list[Scenario]:
    full = partial(Scenario, tier=FULL)
    attack = partial(liars.cannot_block, epochs=20)
    return [
        full("basin-60-epochs", partial(crashes.healthy, epochs=60), BASIN),
        full("basin-kill-14-then-15", crashes.to_the_limit_and_past_it, BASIN),
        full("basin-kill-all", partial(crashes.all_at_once, times=2), BASIN),
        *(full(f"basin-{name}", attack, lying(BASIN, name)) for name in STRATEGIES),
    ]


def _long() -> list[Scenario]:
    long = partial(Scenario, tier=LONG)
    tempest = partial(long, script=partial(storm.storm, gusts=20), needs=("nft",))
    return [
        tempest("long-storm", plan=ONE_REACH),
        tempest("long-storm-no-witnesses", plan=replace(ONE_REACH, witnesses=0)),
        tempest("long-storm-7-mixed", plan=lying(ONE_REACH, "mixed", 7, **LYING_WITNESS)),
        tempest("long-storm-14-mixed", plan=lying(ONE_REACH, "mixed")),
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
            partial(liars.two_readings_without_witnesses, epochs=8),
            lying(replace(THIRTY, witnesses=0), "equivocate"),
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
    ]


def _ordeals() -> list[Scenario]:
    """They keep the default period, and so the time limits. Their ticks are 200 ms apart."""
    one = replace(ONE_REACH, relays=1)
    plans = {
        "hoard": lying(one, "hoard"),
        "mixed": lying(one, "mixed", **LYING_WITNESS),
        "no-witnesses": lying(replace(one, witnesses=0), "equivocate", 1),
        "13-bad-dealers": lying(one, "bad-dealer", Quorum(one.stations).max_faulty - 1),
        "14-bad-dealers": lying(one, "bad-dealer"),
    }
    harsh = partial(Scenario, tier=LONG, needs=("nft", "ip"), link=ordeal.USUAL, is_audited=True)
    return [
        harsh(f"ordeal-{name}", ordeal.ordeal, replace(plan, phase_ms=200 * index))
        for index, (name, plan) in enumerate(plans.items())
    ]


def _off_the_beat(scenarios: list[Scenario]) -> list[Scenario]:
    """With equal periods, basins that run side by side would all want the cores at one moment."""
    return [
        replace(each, plan=replace(each.plan, period_ms=each.plan.period_ms + 7 * index))
        for index, each in enumerate(scenarios)
    ]


SCENARIOS = {
    each.name: each for each in _off_the_beat(_ci()) + _full() + _off_the_beat(_long()) + _ordeals()
}
