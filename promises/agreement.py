"""Scenarios that strike while the witnesses agree, and while relays gather reports."""

import asyncio
import os
import signal

from rig import Rig
from scenes import (
    DISKS,
    REAL,
    STOPS,
    check_standing_alert,
    end,
    gang,
    scenario,
    sign_alone,
    upset,
)


def in_mid_epoch(name: str, strategy: str, is_real: bool, has_lying_witness: bool) -> None:
    """Among as many liars as may be, honest witnesses and stations are killed, paused or lose
    their disks at any step of the agreement. They are back within that epoch, and so could vote or
    sign in it again."""

    async def play(rig: Rig) -> None:
        liars = gang(strategy, 14 if is_real else 4, has_lying_witness)
        await rig.up(**(REAL if is_real else {}), liars=liars)
        dice = rig.random
        for _ in range(12 if is_real else 20):
            rig.back_up(*rig.witnesses(), *rig.stations())
            await rig.epochs(1, into=dice.uniform(0, dice.choice([0.06, 0.2, 0.7])))
            some = dice.sample(rig.witnesses(), dice.choice([0, 1, 1, 1, 2, 3]))
            some += dice.sample(rig.stations(), dice.choice([0, 0, 2, 4]) if some else 3)
            how = dice.choice(("kill", "kill", "pause", *DISKS))
            if how in DISKS:
                rig.lose_disk(how, *some)
            else:
                getattr(rig, how)(*some)
            await asyncio.sleep(dice.choice([0, 0.05, 0.25]) * rig.period_s)
            await rig.heal()
            await rig.epochs(4)
        await sign_alone(rig)
        await end(rig)

    play.__name__ = name
    scenario(play)


in_mid_epoch("mid_epoch_equivocate", "equivocate", is_real=False, has_lying_witness=True)
in_mid_epoch("mid_epoch_late_reveal", "late-reveal", is_real=False, has_lying_witness=True)
in_mid_epoch("mid_epoch_patient", "patient", is_real=False, has_lying_witness=False)
in_mid_epoch("real_mid_epoch", "mixed", is_real=True, has_lying_witness=True)


@scenario
async def real_patient(rig: Rig) -> None:
    """Fourteen stations and a witness are `patient`, across swaps of both kinds, an erasure and a
    lost share."""
    await rig.up(**REAL, liars=gang("patient", 14))
    await rig.epochs(12)
    await rig.swap(rig.stations()[0])
    await rig.epochs(4)
    leaver = rig.witnesses()[0]
    if await rig.swap(leaver):
        rig.switch_off(leaver)
    await upset(rig, rig.stations()[:1], 0.05, kinds=("emptied",))
    await rig.epochs(6)
    await rig.swap(rig.stations()[0])
    await rig.epochs(6)
    await sign_alone(rig)
    await end(rig)


@scenario
async def three_lying_witnesses(rig: Rig) -> None:
    """Three witnesses equivocate with the liars. Nobody is out, so the fourth must keep each
    reading unique, and each bound true."""
    await rig.up(witnesses=4, liars=gang("equivocate") | {"w2": "equivocate", "w3": "equivocate"})
    await rig.epochs(30)
    await end(rig, "too many witnesses faulty")


@scenario
async def relays_reload_in_a_flood(rig: Rig) -> None:
    """The river floods again and again, beside a witness that lies to relays. Every running relay
    and witness is told to reload all the while, and the relays are stopped in turn."""

    async def reload() -> None:
        while True:
            await asyncio.sleep(rig.random.uniform(0.1, 1.5))
            node = rig.random.choice(rig.relays() * 3 + rig.witnesses())
            pid = node.pid
            is_serving = not node.faults and (await rig.clients.get(node, "/healthz"))[0]
            if is_serving and node.pid == pid:
                os.kill(pid, signal.SIGHUP)

    await rig.up(
        liars=gang("false-history"),
        river=lambda reach, epochs: (2800, 3300, 3800, 3300)[int(epochs // 7) % 4],
    )
    reloads = rig.spawn(reload())
    for relay in rig.relays() * 5:
        await upset(rig, [relay], rig.random.choice([0, 0.5, 3]), kinds=(*STOPS, "emptied"))
        await rig.epochs(4, into=0.1)
        await asyncio.gather(*(check_standing_alert(rig, it) for it in rig.relays()))
    reloads.cancel()
    await end(rig)
