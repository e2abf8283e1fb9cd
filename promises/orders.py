"""Scenarios of the authority's lists, and of `basin recover`."""

import asyncio

from record import now
from rig import Node, Rig
from scenes import STOPS, check_erasure, churn, end, gang, scenario, sign_alone


async def run_adopting(rig: Rig, *arguments: object) -> tuple[int, str]:
    """Takes over the newcomers that the command starts. Returns its status and errors."""
    command = asyncio.ensure_future(rig.basin(*arguments))
    while not command.done():
        await asyncio.wait([command], timeout=0.1)
        for node in rig.adopt():
            node.is_member = False
            rig.clients.watch(node)
    status, _, errors = command.result()
    return status, errors


async def order(rig: Rig, promise: int, *arguments: object) -> bool:
    """Runs a command that must succeed."""
    status, errors = await run_adopting(rig, *arguments)
    rig.check(promise, status == 0, f"{arguments[0]} failed", errors)
    return status == 0


async def roster(rig: Rig, reach: str = "r01") -> dict:
    return (await rig.clients.get(rig.relays()[0], f"/v1/reaches/{reach}/roster"))[1]


async def check_seats(rig: Rig, sent: float, swaps: dict[Node, str]) -> None:
    for leaver, name in swaps.items():
        newcomer, seated = (
            rig.nodes[name],
            (await roster(rig, leaver.reaches[0])).get("stations", []),
        )
        rig.check(
            95,
            name in seated and leaver.name not in seated,
            "a list returned before its swap was in force",
            name,
        )
        rig.check(
            95,
            (await rig.keys(newcomer)).get("holds_share"),
            "a list returned before a newcomer had a share",
            name,
        )
        rig.record.add(
            "swap",
            sent=sent,
            leaver=leaver.name,
            newcomer=name,
            status=0,
            was_killed=False,
            errors="",
        )
        leaver.is_member, newcomer.is_member = False, True


@scenario
async def listed_swaps(rig: Rig) -> None:
    """One list swaps two dead stations in each of two reaches. Another swaps two living ones, with
    no disk guarded."""
    await rig.up(reaches=2)
    path = rig.scratch / "today.csv"
    for first, is_dead in ((11, True), (13, False)):
        swaps = {
            it: f"{reach}-s{first + place}"
            for reach in rig.reaches
            for place, it in enumerate(rig.stations(reach)[:2])
        }
        rig.switch_off(*swaps if is_dead else ())
        path.write_text(
            "out,in\n" + "".join(f"{leaver.name},{name}\n" for leaver, name in swaps.items())
        )
        sent = now()
        if await order(
            rig, 95, "swap", rig.dir, "--list", path, *["--despite-old-shares"] * is_dead
        ):
            await check_seats(rig, sent, swaps)
    await check_erasure(rig, next(iter(swaps)))
    await rig.until(76)
    await end(rig)


@scenario
async def second_swap_refused(rig: Rig) -> None:
    """A dead station keeps the first leaver's sharing alive, so a second swap is refused until
    `retire`."""
    await rig.up()
    first, second, dead, *_ = rig.stations()
    rig.kill(dead)
    sent = now()
    await order(rig, 95, "swap", rig.dir, "--out", first.name, "--in", "r01-s11")
    await check_seats(rig, sent, {first: "r01-s11"})
    swap = "swap", rig.dir, "--out", second.name, "--in", "r01-s12"
    before = await roster(rig)
    status, _, errors = await rig.basin(*swap, limit_s=60)
    rig.check(
        95,
        status > 0 and "retire" in errors,
        "a second swap was not refused in 60 s, with the word retire",
        errors,
    )
    await order(rig, 42, "retire", rig.dir, "--reach", "r01", "--without", dead.name)
    await rig.epochs(8)
    rig.check(95, await roster(rig) == before, "a refused swap changed the roster")
    sent = now()
    if await order(rig, 95, *swap):
        await check_seats(rig, sent, {second: "r01-s12"})
    await end(rig)


@scenario
async def planned_day_among_liars(rig: Rig) -> None:
    """Plan, sign and send swap two of the liars, which confirm nothing. Then the orders are sent
    again."""
    await rig.up(liars=gang("silent"))
    liars = [it for it in rig.liars() if it.role == "station"]
    swaps = dict(zip(liars, ("r01-s11", "r01-s12"), strict=False))
    rows, plan, orders = (rig.scratch / f"today.{it}" for it in ("csv", "plan", "orders"))
    rows.write_text(
        "action,out,in,guarded,without\n"
        + "".join(f"swap,{it.name},{name},yes,\n" for it, name in swaps.items())
        + f"retire,,,,{' '.join(it.name for it in liars[2:])}\n"
    )
    await order(rig, 95, "plan", rig.dir, rows, "-o", plan)
    await order(
        rig,
        83,
        "order",
        "sign",
        plan,
        "-o",
        orders,
        "--authority",
        rig.dir / "authority.key",
        "--yes",
    )
    sent = now()
    if await order(rig, 95, "order", "send", orders, "--dir", rig.dir):
        await check_seats(rig, sent, swaps)
    before = await roster(rig)
    await order(rig, 39, "order", "send", orders, "--dir", rig.dir)
    await rig.epochs(5)
    rig.check(46, await roster(rig) == before, "orders that were sent again changed the roster")
    await sign_alone(rig)
    await end(rig)


@scenario
async def two_witnesses_destroyed(rig: Rig) -> None:
    """Among hoarders, two witnesses are destroyed as a client gets a reading. The reach is
    recovered, and then bears faults and a swap."""
    await rig.up(liars=gang("hoard", stations=2, witness=False))
    await rig.swap(rig.stations()[0])
    lost = rig.witnesses()[:2]
    await rig.at_next_reading(lambda: rig.switch_off(*lost))
    await rig.epochs(5)
    kept = rig.witnesses()[2:]
    for witness in kept:
        rig.fault(witness, "recovering", True)
    sent = now()
    if await order(rig, 96, "recover", rig.dir, "--out", "w1,w2", "--in", "w6,w7", "--yes"):
        rig.record.add("recovery", sent=sent)
        for witness in (it for it in rig.nodes.values() if it.role == "witness"):
            witness.is_member = witness not in lost
    for witness in kept:
        rig.fault(witness, "recovering", False)
    rig.tests(96)
    await rig.epochs(4)
    await churn(rig, 25, stations=2, kinds=STOPS)
    await rig.swap(rig.stations()[0])
    await rig.until(76)
    await end(rig)
