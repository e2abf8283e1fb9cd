"""Scenarios in which witnesses have more reaches than they can serve, or over 256."""

import asyncio
import contextlib
import os
import re
import signal
import threading
import time
from collections.abc import Iterator

from agency import Agency
from changes import TURN_EPOCHS
from floods import floods, up_calibrated
from record import now
from resizes import resize
from rig import Node, Rig
from scenes import STOPS, check_alerts, churn, end, gang, scenario, upset

LATE_FLOOD_EPOCH = 50
CROWDED_REACHES = 258
RECOVERED_S = 120


def rivers(reach: str, epochs: float) -> float:
    """r01 floods again and again, r03 once and for good, and the others are still."""
    has_risen = reach == "r03" and epochs > LATE_FLOOD_EPOCH
    return floods(reach, epochs) if reach == "r01" else 2800 + 400 * has_risen


async def parked_at(rig: Rig, witness: Node) -> set[str]:
    """If the witness gives no answer, all reaches may be."""
    status, metrics, _ = await rig.clients.get(witness, "/metrics")
    parked = re.findall(r'(?m)^basin_parked\{reach="(\w+)".*\} 1$', str(metrics))
    return set(parked if status == 200 else rig.reaches)


def may_park(rig: Rig, is_on: bool, *reaches: str) -> None:
    """Every witness then counts as out in those reaches, and in no other."""
    for witness in rig.witnesses():
        for reach in reaches:
            rig.fault(witness, f"parking {reach}", is_on, reach=reach)


async def limit_places(rig: Rig, is_on: bool) -> None:
    for witness in rig.witnesses():
        rig.configure('max_served_reaches = 4\nreaches_feeding_dams = ["r02"]\n', is_on, witness)
        await rig.epochs(3)


def among_too_few_places(name: str, liars: dict[str, str], has_faults: bool) -> None:
    """The witnesses have four places for six reaches. r01 is calibrated and in flood, r02 feeds a
    dam, and r03 floods while it is parked. Meanwhile r01 is swapped and grown, or else there are
    random faults and a blackout."""

    async def play(rig: Rig) -> None:
        more = {"river": rivers, "before_the_start": [Agency().open]}
        await up_calibrated(rig, liars, stations=4, reaches=6, **more)
        await rig.until(15)  # The first rise can fall on the calibration, which then hides it.
        may_park(rig, True, *rig.reaches[2:])
        await limit_places(rig, True)
        since = now()
        parked = await parked_at(rig, rig.witnesses()[0])
        rig.check(108, parked, "a witness serves more reaches than it has places")
        if has_faults:
            await churn(rig, 16, stations=1, rest=6)
            await rig.at_next_reading(lambda: rig.kill(*rig.nodes.values()))
            await rig.heal()
        else:
            await rig.swap(rig.stations("r01")[0])
            await resize(rig, more=2)
        await rig.until(LATE_FLOOD_EPOCH + TURN_EPOCHS)
        may_park(rig, False, "r03")
        flooded = now()
        await (churn(rig, 12, stations=1, rest=6) if has_faults else rig.epochs(12))
        rig.record.add("parking", since=since, served=["r01", "r02"], in_turns=rig.reaches[3:])
        rig.record.add("parking", since=flooded, served=["r03"], in_turns=[])
        await limit_places(rig, False)
        may_park(rig, False, *rig.reaches[3:])
        rig.tests(130)
        await end(rig)
        await check_alerts(rig, rig.relays()[0])

    play.__name__ = name
    scenario(play)


among_too_few_places("parked_during_swaps", gang("trace", 1, witness=False), has_faults=False)
among_too_few_places("parked_in_a_storm", {}, has_faults=True)


def cpu_s(pid: int) -> float:
    return time.clock_gettime(~pid << 3 | 2)


@contextlib.contextmanager
def starved(node: Node, cores: float) -> Iterator[None]:
    """Stops the process whenever it has used more than that. It must not be killed meanwhile."""
    pid, is_over = node.pid, threading.Event()

    def ration() -> None:
        began, used_s = time.monotonic(), cpu_s(pid)
        while not is_over.wait(0.002):
            owed_s = (cpu_s(pid) - used_s) / cores - (time.monotonic() - began)
            if owed_s > 0:
                os.kill(pid, signal.SIGSTOP)
                is_over.wait(owed_s)
                os.kill(pid, signal.SIGCONT)

    thread = threading.Thread(target=ration)
    thread.start()
    try:
        yield
    finally:
        is_over.set()
        thread.join()


@scenario
async def starved_witnesses(rig: Rig) -> None:
    """Every witness gets half of the CPU that it has been using for six reaches, and then a little
    more than all, beside a hoarder. Stations and relays fail meanwhile, and a swap is ordered. The
    witnesses are out until none has a reach parked."""
    liars = gang("hoard", 1, witness=False)
    more = {"river": rivers, "before_the_start": [Agency().open]}
    await up_calibrated(rig, liars, stations=4, reaches=6, per_s=20, **more)
    witnesses, began = rig.witnesses(), time.monotonic()
    before = {it: cpu_s(it.pid) for it in witnesses}
    await rig.epochs(6)
    needs = {it: (cpu_s(it.pid) - before[it]) / (time.monotonic() - began) for it in witnesses}

    async def swap_soon() -> None:
        await rig.epochs(10)
        await rig.swap(rig.stations("r01")[0], tries=3)

    swap = rig.spawn(swap_soon())
    for share, epochs in (0.5, 40), (1.3, 20):
        with contextlib.ExitStack() as rations:
            for witness, cores in needs.items():
                rig.fault(witness, "starved", True)
                rations.enter_context(starved(witness, cores * share))
            await churn(rig, epochs, stations=3, witnesses=0)
            parked = [sorted(await parked_at(rig, it)) for it in witnesses]
            rig.record.add("starving", share=share, parked=parked)
    until = now() + RECOVERED_S * 1000
    while any(left := [await parked_at(rig, it) for it in witnesses]) and now() < until:
        await asyncio.sleep(1)
    rig.check(108, not any(left), "reaches stay parked though the CPU is back", left)
    for witness in witnesses:
        rig.fault(witness, "starved", False)
    rig.tests(130)
    await swap
    await rig.until(76)
    await end(rig)


async def crowd(rig: Rig) -> None:
    """Gives each witness and relay so many more charters, of reaches whose stations never start."""
    idle, charter = rig.scratch / "idle", (rig.dir / "charters" / "r01.toml").read_text()
    stations, witnesses = charter.split("[[founding_witnesses]]", 1)
    charter = stations.replace("127.0.0.1", "127.0.2.1") + "[[founding_witnesses]]" + witnesses
    idle.mkdir()
    for reach in (f"r{it:02}" for it in range(len(rig.reaches) + 1, CROWDED_REACHES + 1)):
        (idle / f"{reach}.toml").write_text(charter.replace('"r01', f'"{reach}'))
    for role in ("w", "relay"):
        for config in rig.dir.glob(f"nodes/{role}*/config.toml"):
            config.write_text(config.read_text().replace("charters = [", f'charters = ["{idle}", '))
    rig.record.add("crowd")


@scenario
async def crowded_servers(rig: Rig) -> None:
    """Witnesses and relays have 258 reaches, of which two run, so new outcomes are only in memory
    and in the shared logs. The power fails as readings arrive, and only the relays or the witnesses
    come back at first. Then there are a swap and random faults."""
    await up_calibrated(rig, {}, stations=6, reaches=2, before_the_start=[crowd])
    nodes = list(rig.nodes.values())
    for first in rig.relays(), rig.witnesses():
        await rig.epochs(9)
        await rig.at_next_reading(lambda: rig.kill(*reversed(nodes)))
        rig.start(*first)
        await rig.epochs(4)
        for reach in rig.reaches:
            span = f"from={rig.epoch(reach) - 99}&to={rig.epoch(reach)}"
            for node in first:
                await rig.clients.get(node, f"/v1/reaches/{reach}/epochs?{span}")
        await rig.heal()
    await rig.epochs(4)
    await asyncio.gather(
        rig.swap(rig.stations()[0], tries=2), upset(rig, rig.witnesses()[:1], 2, kinds=STOPS)
    )
    await churn(rig, 35, stations=2, rest=6)
    await end(rig)
