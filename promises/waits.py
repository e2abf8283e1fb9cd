"""Scenarios in which something waits: for history, for a station, for a date or for a disk. The numbers are the journal's."""

import asyncio

from record import Past, now
from scenes import check_standing_alert, end, export_and_audit, scenario

PATIENCE_S = 15


async def check_new_share(rig, node):
    until = now() + 60_000
    while not (await rig.keys(node)).get("holds_share") and now() < until:
        await asyncio.sleep(1)
    rig.check(43, now() < until, "a share that was never held did not come in 60 s", node.name)


@scenario
async def witness_swaps_past_old_history(rig):
    """Only the first witnesses hold the oldest readings, and all five are swapped in a row, each switched off at once.
    Each newcomer then loses its disk, and copies no old history until a swap has waited for that (114)."""
    Past.seconds = 2 * 720
    await rig.up(stations=5, per_s=10)
    await rig.epochs(3)
    oldest = sorted(epoch for _, epoch in rig.clients.seen)
    rig.kill(rig.dam, *rig.nodes.values())
    await asyncio.sleep(8)
    Past.seconds = 0
    rig.start(rig.dam, *rig.nodes.values())
    await rig.epochs(10)

    async def forget(node):
        rig.lose_disk("emptied", node)
        rig.meter(True, node)
        await rig.epochs(3)

    for station in rig.stations():
        await forget(station)
    metered = []
    for leaver in rig.witnesses():
        swap = rig.spawn(rig.swap(leaver))
        await asyncio.wait([swap], timeout=PATIENCE_S)
        while metered and not swap.done():
            rig.meter(False, metered.pop())
            await rig.epochs(3)
        if newcomer := await swap:
            rig.switch_off(leaver)
            await forget(newcomer)
            metered.append(newcomer)
    for node in metered:
        rig.meter(False, node)
        await rig.epochs(3)
    for node in rig.witnesses() + rig.stations():
        for epoch in oldest:
            status, _, _ = await rig.clients.get(node, f"/v1/reaches/r01/epochs/{epoch}")
            rig.check(40, status == 200, "swaps of witnesses lost a reading", f"{node.name}: {status} for epoch {epoch}")
    rig.meter(False, *rig.stations())
    await rig.finish()
    await export_and_audit(rig)


@scenario
async def witness_swaps_past_lost_disks(rig):
    """Two stations wait for new disks while two witnesses are swapped, and nobody names them. They come back
    as a third dies, so the reach needs their shares (116)."""
    async def replace(leavers):
        for leaver in leavers:
            if await rig.swap(leaver, names_absent=False):
                rig.switch_off(leaver)

    await rig.up(stations=5)
    *_, third, one, other = rig.stations()
    await rig.epochs(3)
    rig.lose_disk("emptied", one, other)
    swaps = rig.spawn(replace(rig.witnesses()[:2]))
    await asyncio.wait([swaps], timeout=2 * PATIENCE_S + 5)
    await rig.epochs(2)
    rig.kill(third)
    rig.start(one, other)
    rig.tests(32, 40)
    await asyncio.gather(check_new_share(rig, one), check_new_share(rig, other), rig.epochs(8), swaps)
    await end(rig)


def dated_swap(name, leaver):
    """A swap is ordered, and its newcomer is not on. Then a station comes back that never held
    the newest share, and the reach must sign with none to spare (105)."""
    async def play(rig):
        async def run(*arguments):
            status, output, errors = await rig.basin(*arguments)
            assert status == 0, errors
            return output

        await rig.up(stations=5)
        stations, charter = rig.stations(), ("--charter", rig.dir / "charters" / "r01.toml")
        late, (entry, order) = stations[-1], (rig.scratch / it for it in ("entry.toml", "order"))
        rig.lose_disk("emptied", late)
        await run("set", rig.dir, "--delta-ms", 65)
        await run("retire", rig.dir, "--reach", "r01", "--without", late.name)
        entry.write_text(await run("keygen", rig.scratch / "new.key", "--name", "r01-s06", "--http", "127.0.0.1:7999"))
        await run("order", "swap", order, *charter, "--authority", rig.dir / "authority.key",
                  "--out", stations[leaver].name, "--in", entry)
        await rig.basin("order", "send", order, *charter, limit_s=5)
        assert (await rig.keys(rig.witnesses()[0]))["orders"]["steps"], "the order did not arrive"
        rig.start(late)
        await check_new_share(rig, late)
        await rig.epochs(3)
        rig.kill(*stations[1:3])
        await rig.epochs(8)
        await end(rig)

    play.__name__ = name
    return scenario(play)


dated_swap("dated_swap_of_another", leaver=0)
dated_swap("dated_swap_of_the_shareless", leaver=-1)


@scenario
async def stalled_disks(rig):
    """No sync returns at four stations, a witness and a relay, while the river floods. The second time they are
    killed in that wait. Then every disk stalls (109, 121)."""
    await rig.up(river=lambda reach, epochs: (2800, 3800)[int(epochs // 9) % 2])
    nodes = list(rig.nodes.values())
    rig.give_stalling_disk(*nodes)
    for relay, is_killed in zip(rig.relays(), (False, True)):
        some = [*rig.random.sample(rig.stations(), 4), rig.random.choice(rig.witnesses()), relay]
        await rig.epochs(5, into=rig.random.random())
        rig.stall_disk(True, *some)
        await rig.epochs(9)
        for node in some:
            health, _, _ = await rig.clients.get(node, "/healthz")
            _, latest, _ = await rig.clients.get(node, "/v1/reaches/r01/latest")
            is_current = (latest or {}).get("epoch", 0) >= rig.epoch() - 3
            rig.check(29, health != 200 or is_current, "a server that is stuck on its disk is healthy", f"{node.name}: {latest}")
        if is_killed:
            rig.kill(*some)
        rig.stall_disk(False, *some)
        rig.start(*some)
        await rig.epochs(4, into=0.1)
        await check_standing_alert(rig, relay)
    rig.stall_disk(True, *nodes)
    await rig.epochs(4)
    rig.stall_disk(False, *nodes)
    await end(rig)
