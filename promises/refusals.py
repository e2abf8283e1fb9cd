"""Scenarios in which a node cannot know the time, the roster or its own past, and must wait or
refuse."""

import asyncio

from record import Past
from rig import Node, Rig
from scenes import RENEWAL_S, check_standing_alert, end, export_and_audit, gang, scenario


async def set_clocks(rig: Rig, nodes: list[Node], by_s: int) -> None:
    await asyncio.gather(*(rig.step_clock(it, by_s) for it in nodes))


async def check_stopped(rig: Rig, promise: int, what: str, epochs: int = 5) -> None:
    await rig.epochs(2)
    before = set(rig.clients.seen)
    await rig.epochs(epochs)
    rig.check(promise, rig.clients.seen == before, what, sorted(rig.clients.seen - before))


# Clocks


@scenario
async def all_clocks_jump(rig: Rig) -> None:
    """A time server steps every clock ahead, and back. The second time, everything is restarted
    meanwhile."""
    await rig.up()
    nodes = list(rig.nodes.values())
    rig.give_own_clock(*nodes)
    for by_s, restarted in ((30, []), (3600, nodes)):
        await rig.epochs(6, into=rig.random.random())
        await set_clocks(rig, nodes, by_s)
        await rig.epochs(3)
        rig.kill(*restarted)
        rig.start(*restarted)
        await rig.epochs(6)
        _, said, _ = await rig.basin("status", rig.dir)
        rig.check(93, "confirm-clock" in said, "status does not name the command for a jump", said)
        await set_clocks(rig, nodes, 0)
        rig.tests(73, 93)
    await rig.until(76)
    await end(rig)


@scenario
async def all_clocks_jump_in_an_outage(rig: Rig) -> None:
    """Everything restarts without a quorum of witnesses, so every clock jumps before its node has
    seen an epoch settled."""
    await rig.up()
    nodes = list(rig.nodes.values())
    rig.cut(*rig.witnesses()[:2])
    rig.give_own_clock(*nodes)
    await rig.epochs(8)
    await set_clocks(rig, nodes, 120)
    await rig.epochs(3)
    rig.join(*nodes)
    await rig.epochs(10)
    await set_clocks(rig, nodes, 0)
    await end(rig)


@scenario
async def all_clocks_corrected(rig: Rig) -> None:
    """Every clock is a minute slow, and is put right. The reach waits for the operator's word."""
    Past.seconds = 60
    await rig.up()
    nodes = list(rig.nodes.values())
    rig.give_own_clock(*nodes)
    await rig.epochs(6)
    rig.kill(rig.dam)
    for node in nodes:
        rig.fault(node, "jumped", True)
    Past.seconds = 0
    await set_clocks(rig, nodes, 0)
    rig.start(rig.dam)
    await check_stopped(rig, 93, "a reach signed though all its clocks had jumped")
    for witness in rig.witnesses()[:4]:
        status, _, errors = await rig.basin("confirm-clock", witness.home / "config.toml")
        rig.check(93, status == 0, "confirm-clock failed", errors)
    for node in nodes:
        rig.fault(node, "jumped", False)
    rig.tests(93)
    await rig.until(76)
    await end(rig)


# Witnesses


@scenario
async def reinstalled_witnesses(rig: Rig) -> None:
    """A witness loses its mark with its disk, and is then needed. Another does so beside a dead
    one, until its keeper vouches for the roster."""
    await rig.up(witnesses=4, liars=gang("hoard", stations=2, witness=False))
    w1, w2, _, w4 = rig.witnesses()
    await rig.epochs(4)
    await rig.at_next_reading(lambda: rig.reinstall(w1))
    rig.start(w1)
    await rig.epochs(3)
    rig.tests(94)
    rig.kill(w4)
    await rig.epochs(5)
    await rig.at_next_reading(lambda: rig.reinstall(w2))
    rig.fault(w2, "abstaining", True)
    rig.start(w2)
    await check_stopped(
        rig, 94, "a witness without its mark voted though another had not answered", 8
    )
    status, _, errors = await rig.basin(
        "vouch", w2.home / "config.toml", "--reach", "r01", "--roster", 0
    )
    rig.check(94, status == 0, "vouch failed", errors)
    rig.fault(w2, "abstaining", False)
    await rig.epochs(8)
    await rig.heal()
    await rig.until(76)
    await end(rig)


@scenario
async def witness_disks_as_they_lock(rig: Rig) -> None:
    """Again and again, every witness is emptied just after a tick, when only the witnesses may hold
    locks on its level. They keep what lies beside their identities, so no operator is needed."""
    await rig.up()
    for _ in range(16):
        await rig.epochs(4, into=rig.random.uniform(0.003, 0.016))
        rig.lose_disk("emptied", *rig.witnesses())
        await rig.heal()
    await rig.until(76)
    await end(rig)


# Servers


@scenario
async def rosters_out_of_touch(rig: Rig) -> None:
    """Beside a lying witness, servers of each kind are cut off, paused or on a wrong clock across a
    swap, and are asked all the while for the roster and for the epochs around the present."""

    async def pester(node: Node) -> None:
        while True:
            for path in ("roster", f"epochs/{rig.epoch() + rig.clients.random.randint(-1, 2)}"):
                if rig.clients.asking[node.name] < 20:
                    rig.spawn(rig.clients.get(node, f"/v1/reaches/r01/{path}"))
            await asyncio.sleep(0.2)

    await rig.up(liars={"w1": "false-history"})
    servers = [*rig.stations()[-2:], *rig.relays()]
    rig.give_own_clock(*servers)
    pests = [rig.spawn(pester(it)) for it in servers + rig.witnesses()[:1]]
    for fault, by_s in ((rig.cut, -60), (rig.pause, 0), (None, 600), (None, -600)):
        await rig.epochs(4)
        await set_clocks(rig, servers[1::2], by_s)
        swap = rig.spawn(rig.swap(rig.stations()[0]))
        await asyncio.sleep(1)  # The rule that cuts off the relays cuts off the command too.
        if fault:
            fault(*servers)
        await rig.epochs(10)
        await rig.heal()
        await swap
    for pest in pests:
        pest.cancel()
    await end(rig)


@scenario
async def outage_in_a_flood(rig: Rig) -> None:
    """The power fails in a flood for longer than a renewal, and one relay loses all that it had."""
    Past.seconds = RENEWAL_S + 120
    await rig.up(river=lambda reach, epochs: 2800 if epochs < 8 else 3800)
    await rig.until(14)
    rig.kill(rig.dam, *rig.nodes.values())
    rig.lose_disk("emptied", rig.relays()[1])
    for path in rig.relays()[1].home.glob("pins/*"):
        path.unlink()
    await asyncio.sleep(8)
    Past.seconds = 0
    rig.start(rig.dam)
    await rig.finish()
    await asyncio.gather(*(check_standing_alert(rig, it) for it in rig.relays()))
    await export_and_audit(rig)
