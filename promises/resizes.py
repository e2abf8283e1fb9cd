"""Scenarios in which a reach grows, shrinks or closes."""

import asyncio
from collections.abc import Sequence

from agency import Agency
from changes import REST_EPOCHS
from floods import floods, up_calibrated
from orders import run_adopting
from record import now
from rig import Node, Rig
from scenes import (
    STOPS,
    check_alerts,
    check_erasure,
    check_standing_alert,
    churn,
    end,
    export_and_audit,
    gang,
    scenario,
)


async def resize(rig: Rig, more: int = 0, leavers: Sequence[Node] = (), tries: int = 1) -> None:
    """Adds so many stations to r01, and drops the leavers."""
    names = [f"r01-s{rig.next_station + place:02}" for place in range(more)]
    rig.next_station += more
    rows = [f"swap,,{it},,\n" for it in names] + [f"swap,{it.name},,,\n" for it in leavers]
    rows += [f"calibrate,,,{it},{rig.write_table(it)}\n" for it in names if it in rig.zeros_mm]
    path = rig.scratch / "resize.csv"
    path.write_text("action,out,in,name,value\n" + "".join(rows))
    command = ["swap", rig.dir, "--list", path, "--timeout-s", 70, "--despite-old-shares"]
    if len(leavers) > more:
        status, _, errors = await rig.basin(*command)
        is_refused = status != 0 and "--lower-threshold" in errors
        rig.check(126, is_refused, "a lower threshold was not refused", errors)
        command.append("--lower-threshold")
    sent = now()
    for _ in range(tries):
        status, errors = await run_adopting(rig, *command)
        if status == 0:
            break
    dropped = [it.name for it in leavers]
    rig.record.add(
        "resize", sent=sent, reach="r01", added=names, dropped=dropped, status=status, errors=errors
    )
    for name in names + dropped if status == 0 else []:
        rig.nodes[name].is_member = name in names
    for name in names if status == 0 and tries == 1 else []:
        keys = await rig.keys(rig.nodes[name])
        rig.check(124, keys.get("holds_share"), "a resize returned before a share was held", name)


async def leave_only(rig: Rig, count: int, epochs: int) -> None:
    """The stations that have been there longest go on, and the others are dead meanwhile."""
    rig.kill(*rig.stations()[count:])
    await rig.epochs(epochs)
    await rig.heal()
    await rig.epochs(3)


@scenario
async def resized_thresholds(rig: Rig) -> None:
    """Four stations become nine, and then five. One too few for each size signs nothing, and just
    enough sign every epoch. The agency hears of the floods, and of one silence."""
    await rig.up(stations=4, river=floods, before_the_start=[Agency().open])
    await resize(rig, more=5)
    rig.tests(125)
    await rig.epochs(3)
    await leave_only(rig, 4, 16)
    await leave_only(rig, 5, 6)
    leavers = rig.stations()[:4]
    await resize(rig, leavers=leavers)
    await check_erasure(rig, leavers[0])
    await leave_only(rig, 2, 4)
    await leave_only(rig, 3, 6)
    await rig.until(76)
    await end(rig)
    for relay in rig.relays():
        await check_alerts(rig, relay)


@scenario
async def resizes_among_false_gauges(rig: Rig) -> None:
    """A calibrated reach in flood goes from 6 stations to 10, 7 and 9, with swaps between. At each
    size as many gauges as may be are 450 mm high, so a count by another size gives a false level.
    The dam and a relay sleep through one resize."""
    false = {f"r01-s{it:02}": "trace" for it in (1, 2, 7, 8, 13)}
    agency = Agency()
    await up_calibrated(rig, false, stations=6, before_the_start=[agency.open])
    failures = rig.spawn(agency.fail_now_and_then())
    rig.tests(125)
    await resize(rig, more=4)
    await rig.epochs(4)
    await rig.swap(rig.stations()[0])
    await rig.epochs(4)
    await resize(rig, leavers=[rig.liars()[0], *rig.stations()[:2]])
    await check_standing_alert(rig, rig.relays()[0])
    await rig.epochs(8)
    sleepers = rig.dam, rig.relays()[1]
    rig.pause(*sleepers)
    await resize(rig, more=2)
    rig.wake(*sleepers)
    await rig.epochs(8)
    rig.tests()
    await churn(rig, 20, stations=2)
    failures.cancel()
    await end(rig)
    await check_alerts(rig, rig.relays()[0])


@scenario
async def resizes_in_a_storm(rig: Rig) -> None:
    """Two stations and a witness of a calibrated reach lie. It is resized under random faults, and
    through a blackout. Then nodes of each kind come back on disks of the first size."""
    await up_calibrated(rig, gang("mixed", stations=2), stations=8)
    rig.back_up(*rig.nodes.values())
    faults = rig.spawn(churn(rig, 1000, stations=1, witnesses=0, rest=6))
    await resize(rig, more=4, tries=3)
    await rig.epochs(5)
    await resize(rig, more=1, leavers=rig.stations()[:4], tries=3)
    faults.cancel()
    await rig.heal()
    await rig.epochs(4)
    growing = rig.spawn(resize(rig, more=3, tries=3))
    await asyncio.sleep(rig.random.uniform(1, 4) * rig.period_s)
    rig.kill(*rig.nodes.values())
    await rig.heal()
    await growing
    old = [*rig.stations()[:2], rig.witnesses()[0], rig.relays()[0]]
    rig.lose_disk("rolled back", *old)
    rig.start(*old)
    await rig.epochs(8)
    await rig.until(76)
    await end(rig)


async def close(rig: Rig) -> None:
    path = rig.scratch / "close.csv"
    path.write_text("action,reach,value\nclose,r01,for-good\n")
    sent = now()
    status, _, errors = await rig.basin("swap", rig.dir, "--list", path)
    rig.record.add("closing", sent=sent, reach="r01", status=status, errors=errors[-400:])


async def end_closed(rig: Rig) -> None:
    await rig.finish()
    for station in rig.stations("r01"):
        has_identity = "PRIVATE KEY" in (station.home / "identity.key").read_text()
        is_erased = not has_identity and not (await rig.keys(station)).get("holds_share")
        rig.check(128, is_erased, "a closed reach's station kept its secrets", station.name)
    await check_alerts(rig, rig.relays()[0])
    await export_and_audit(rig)


@scenario
async def closing_in_a_flood(rig: Rig) -> None:
    """A calibrated reach is swapped, grown and closed, while its neighbour goes on. A node of each
    kind is dead from before the order until the others have come to rest."""
    await up_calibrated(rig, {}, stations=6, reaches=2, before_the_start=[Agency().open])
    await rig.swap(rig.stations()[0])
    await resize(rig, more=1)
    await rig.until(50)
    absent = rig.stations()[0], rig.witnesses()[0], rig.relays()[1]
    rig.kill(*absent)
    await close(rig)
    await rig.epochs(REST_EPOCHS + 2)
    await rig.heal()
    await rig.epochs(5)
    await end_closed(rig)


@scenario
async def closing_in_a_storm(rig: Rig) -> None:
    """A calibrated reach closes among two hoarders and random faults, and the power fails as its
    last reading arrives. Then a relay and a witness lose their disks, and a witness is swapped."""
    liars = gang("hoard", stations=2, witness=False)
    await up_calibrated(rig, liars, stations=8, reaches=2, before_the_start=[Agency().open])
    closing = rig.spawn(close(rig))
    last = rig.clients.reaches["r01"]["first_epoch"] + 71
    await churn(rig, last - rig.epoch() - 14, stations=1, kinds=STOPS)
    await rig.epochs(last - 1 - rig.epoch(), into=0.9)
    await rig.at_next_reading(lambda: rig.kill(*rig.nodes.values()), 2)
    await rig.heal()
    await closing
    await rig.epochs(last + REST_EPOCHS + 3 - rig.epoch())
    emptied = rig.relays()[1], rig.witnesses()[1]
    rig.lose_disk("emptied", *emptied)
    rig.start(*emptied)
    await rig.epochs(4)
    await rig.swap(rig.witnesses()[0])
    await end_closed(rig)
